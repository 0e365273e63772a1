package controller_test

import (
	"errors"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/operator"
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
	h.wantEdgeTold(1)
}

// wantEdgeTold has an edge join c0, and counts the revocations of its first message.
func (h *hall) wantEdgeTold(revocations int) {
	h.t.Helper()
	conn := h.dialAs(h.Keys("L0").Identity(), "c0")
	h.must(conn.SetDeadline(time.Now().Add(patience / 3)))
	_, err := conn.Write(proto.AppendFramed(nil, &proto.Join{Version: proto.Version}))
	h.must(err)
	defer conn.Close()
	var first proto.Message
	_ = proto.ReadControl(conn, func(m proto.Message) error { first = m; return io.EOF })
	if all, _ := first.(*proto.Revocations); all == nil || len(all.List)+len(all.Unstored) != revocations {
		h.t.Errorf("the edge is first told %+v", first)
	}
}

func TestARevocationWithNoMajorityActsAtOnceAndIsConfirmedLater(t *testing.T) {
	t.Parallel()
	h := newHall(t, 3, 3, 30, withConsoles(t)).open()
	h.confirmDrainAndRevocation()
	h.links[0].stop()
	h.kill("c1", "c2")
	client := newOperator(h)
	var kept *operator.Unconfirmed
	if err := client.Revoke(t.Context(), 8, true); !errors.As(err, &kept) || !kept.Alone {
		t.Fatalf("it ends with %v", err)
	}
	h.wantEdgeTold(2)
	if err := client.Revoke(t.Context(), 7, false); err == nil || errors.As(err, new(*operator.Unconfirmed)) {
		t.Errorf("an undo ends with %v", err)
	}
	if status, _ := newConsoleAPI(h).dial("c0").send(toggle("9").set(true, "")); status != http.StatusServiceUnavailable {
		t.Errorf("a revocation with no id is answered with %d", status)
	}
	h.kill("c0")
	h.start("c0")
	h.awaitWaiting("c0", "no answer from")
	h.wantEdgeTold(2)

	h.start("c1", "c2")
	h.await("the store has it", func() bool { on, _, _ := toggle("8").read(newConsoleAPI(h).dial("c1")); return on })
	h.await("it is undone", func() bool { return client.Revoke(t.Context(), 8, false) == nil })
	h.awaitReady(h.names()...)
	h.wantDrainAndRevocation()
}
