package link_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

func radioBench(t *testing.T) *bench {
	b, s := newBench(t), settings(1_000_000)
	s.Air = plan.AirFrom(0.88)
	b.Set(s)
	_ = b.Control(0, &proto.Fence{Epoch: 1})
	b.wait(ms) // to hear the origin
	return b
}

// The plan grants nothing on a drained link, so it has every viewer there waiting.
func TestBugADrainedRadioServesThoseWhoHaveNoOtherLink(t *testing.T) {
	t.Parallel()
	for _, drained := range []bool{true, false} {
		b := radioBench(t)
		table := proto.Table{Drain: drained, Grants: []plan.Grant{{Waiting: true}}}
		_ = b.Control(0, &proto.Orders{ID: plan.ID{Epoch: 1, Slot: 1}, Tables: []proto.Table{table}})
		e := b.open(0).ask(1, 0, 0)
		if b.wait(time.Second); (e.video == bytesOf(0)) != drained {
			t.Errorf("if drained is %v, it sends %d bytes", drained, e.video)
		}
	}
}
