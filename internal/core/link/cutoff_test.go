package link_test

import (
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/edge/edgetest"
	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// The kernel would send what it holds for those phones once the cut healed, beside the link's new sender.
func TestAnEdgeThatIsCutOffHoldsNoVideoForALinkThatItMayHaveLost(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		cut  func(*bench)
		ends bool
	}{
		"it is still the sender": {func(*bench) {}, false},
		"it hears no plans":      {func(b *bench) { b.grants = nil }, true},
		"the link has moved":     {func(b *bench) { b.senders = plan.Senders{{Edge: 1}} }, true},
	} {
		b, shared := newBench(t), settings(benchKbps)
		shared.Shared, shared.Edges = true, 3
		b.Link, b.senders = edgetest.New(0, link.Config{Ladder: ladder, Store: b.origin.Relay}, shared), plan.Senders{{Backup: 1}}
		b.Set(shared)
		b.govern(3, 1)
		silent, unread, well := b.open(0).ask(0, 1, 0), b.open(1).ask(0, 1, 0), b.open(2).ask(0, 1, 0)
		silent.manual, unread.deaf = true, true
		b.wait(100 * ms)
		c.cut(b)
		if b.wait(proto.HangUpAfter + 200*ms); silent.unacked == 0 || silent.closed != c.ends || unread.closed || well.closed {
			t.Errorf("%s: a silent path with %d bytes has ended: %v, one that is unread: %v, and one that works: %v", name, silent.unacked, silent.closed, unread.closed, well.closed)
		}
	}
}
