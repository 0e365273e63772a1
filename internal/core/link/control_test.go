package link

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

func TestBatchesFallIntoStepWithTheLeader(t *testing.T) {
	for phase := time.Duration(0); phase < plan.Slot; phase += 7 * ms {
		b, born := newBench(t), phase-time.Hour
		_ = b.Control(0, &proto.Fence{Epoch: 1})
		_ = b.Control(0, &proto.Part{ID: plan.ID{Epoch: 1, Slot: 1}, Born: born})
		next := b.BatchDue()
		if next < batchLead || next >= plan.Slot+batchLead || (next+batchLead-born)%plan.Slot != 0 {
			t.Errorf("with solves at %v, the next batch is at %v", phase, next)
		}
		if b.Batch(next + ms); b.BatchDue()-next != plan.Slot {
			t.Errorf("once in step, batches are %v apart", b.BatchDue()-next)
		}
	}
}

func TestWhatALinkRepeatsToTheControllers(t *testing.T) {
	b := newBench(t)
	b.wait(time.Second)
	for _, m := range []proto.Message{
		&proto.Part{ID: plan.ID{Epoch: 4, Slot: 1}}, // before the fence
		&proto.Fence{Epoch: 3},
		&proto.Fence{Epoch: 3}, // from another controller
		&proto.Part{ID: plan.ID{Epoch: 3, Slot: 2}, Signature: "of 3.2", Born: 900 * ms, Drain: true},
		&proto.Part{ID: plan.ID{Epoch: 2, Slot: 9}, Born: time.Hour}, // its wish is stale
	} {
		_ = b.Control(b.now, m)
	}
	want := plan.ID{Epoch: 3, Slot: 2}
	if got := b.Batch(b.now); got.Starved || got.Epoch != 3 || got.Slot != 2 || got.Signature != "of 3.2" ||
		got.Status.Accepted != want || !got.Status.Draining || b.Join(b.now).WantsFence {
		t.Errorf("just after a plan: %+v", got)
	}
	if b.wait(2 * plan.Slot); !b.Batch(b.now).Starved {
		t.Error("two slots without a plan is not starving")
	}
}

func TestALinkThatKnowsOfNoFeedSendsPhonesAndPlanElsewhere(t *testing.T) {
	for _, uninformed := range []bool{true, false} {
		b := newBench(t)
		b.cache.uninformed = uninformed
		status, tick := b.Batch(0).Status, heard[*proto.Tick](b.join(1, ""))[0]
		if (status.BookableKbps == 0) != uninformed || tick.Draining != uninformed {
			t.Errorf("uninformed is %v: the plan is told %+v, and a phone %+v", uninformed, status, tick)
		}
	}
}
