package controller_test

import (
	"io"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

func TestANewSealKeyEndsNoProof(t *testing.T) {
	h := smallHall(t, 3).open()
	h.kill("c2", "c0")
	h.must(trust.RotateSealKey(h.Path(node.AuthorityFolder)))
	_, err := node.Refresh(h.venue, h.Path())
	h.must(err)
	h.start("c0")
	h.awaitPlans()
}

// An edge that missed the revocation may hear no other controller for as long as they wait.
func TestAControllerThatWaitsTellsEdgesOfItsRevocations(t *testing.T) {
	t.Parallel()
	h := newHall(t, 3, 3, 30, withConsoles(t)).open()
	h.confirmDrainAndRevocation()
	h.stop(h.names()...)
	h.links[0].stop()
	h.start("c0")
	h.awaitWaiting("c0", "no answer from")
	conn := h.dialAs(h.Keys("L0").Identity(), "c0")
	h.must(conn.SetDeadline(time.Now().Add(patience / 3)))
	_, err := conn.Write(proto.AppendFramed(nil, &proto.Join{Version: proto.Version}))
	h.must(err)
	var first proto.Message
	_ = proto.ReadControl(conn, func(m proto.Message) error { first = m; return io.EOF })
	if all, _ := first.(*proto.Revocations); all == nil || len(all.List) != 1 {
		t.Errorf("the edge is first told %+v", first)
	}
}
