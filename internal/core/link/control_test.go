package link_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

func TestBatchesFallIntoStepWithTheLeader(t *testing.T) {
	t.Parallel()
	const lead = plan.Slot / 10
	for phase := time.Duration(0); phase < plan.Slot; phase += 7 * ms {
		b, born := newBench(t), phase-time.Hour
		_ = b.Control(0, &proto.Fence{Epoch: 1})
		_ = b.Control(0, &proto.Part{ID: plan.ID{Epoch: 1, Slot: 1}, Born: born})
		next := b.BatchDue()
		if next < lead || next >= plan.Slot+lead || (next+lead-born)%plan.Slot != 0 {
			t.Errorf("with solves at %v, the next batch is at %v", phase, next)
		}
		if b.Batch(next + ms); b.BatchDue()-next != plan.Slot {
			t.Errorf("once in step, batches are %v apart", b.BatchDue()-next)
		}
	}
}

func TestWhatALinkRepeatsToTheControllers(t *testing.T) {
	t.Parallel()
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

func TestALinkThatKnowsOfNoFeedOrIsStoppingSendsPhonesAndPlanElsewhere(t *testing.T) {
	t.Parallel()
	for name, befall := range map[string]func(*bench){"well": nil, "uninformed": func(b *bench) { b.origin.Stopped = true }, "stopping": (*bench).Stop} {
		b := newBench(t)
		if befall != nil {
			befall(b)
		}
		e := b.open(1)
		b.wait(ms)
		if status, leaving := b.Batch(b.now).Status, befall != nil; (status.BookableKbps == 0) != leaving || e.status().Draining != leaving {
			t.Errorf("%s: the plan is told %+v, and a phone %+v", name, status, e.status())
		}
	}
}

func TestTwoReportsInOneBatchKeepBothWaits(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	e := b.open(1)
	_ = e.say(&proto.Report{Report: plan.Report{WaitedMs: 450}})
	b.wait(20 * ms)
	_ = e.say(&proto.Report{Report: plan.Report{WaitedMs: 20, BufferMs: 7}})
	if reports := b.Batch(b.now).Reports; len(reports) != 1 || reports[0].WaitedMs != 470 || reports[0].BufferMs != 7 {
		t.Errorf("got %+v, want the newer report with a wait of 470 ms", reports)
	}
}

func TestTheRosterHasAViewerWhileItIsThereWithWhatWasMeasuredAndNoGuess(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.govern(1, 3)
	e := b.open(0)
	e.manual, e.wants.SignalKbps = true, 10_000
	e.subscribe()
	if member, listed := b.Roster()[0]; !listed || member.Kbps != 0 {
		t.Errorf("after a signal the roster is %v", b.Roster())
	}
	e.ask(1, 3, 0).ask(2, 3, 0).ask(3, 3, 0).ask(4, 3, 0)
	row{e}.carry(benchKbps, 11*time.Second)
	if got, want := b.Roster()[0].Kbps, plan.Kbps(rowPathKbps).Payload(); got < want*9/10 || got > want*11/10 {
		t.Errorf("a path of %d kbit/s is listed with %d", want, got)
	}
	e.wants.SignalKbps = 2000
	if e.subscribe(); b.Roster()[0].Kbps != 0 {
		t.Errorf("after another signal the roster is %v", b.Roster())
	}
	if e.leave(); len(b.Roster()) != 0 {
		t.Errorf("once the phone has gone the roster is %v", b.Roster())
	}
}
