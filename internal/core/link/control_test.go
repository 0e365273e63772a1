package link_test

import (
	"errors"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/ledger"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

func TestBatchesFallIntoStepWithTheLeader(t *testing.T) {
	t.Parallel()
	const lead = plan.Slot / 10
	for phase := time.Duration(0); phase < plan.Slot; phase += 7 * ms {
		b, born := newBench(t), phase-time.Hour
		_ = b.Control(0, &proto.Fence{Epoch: 1})
		_ = b.Control(0, &proto.Orders{ID: plan.ID{Epoch: 1, Slot: 1}, Born: born, Tables: []proto.Table{{}}})
		next := b.Session.BatchDue()
		if next < lead || next >= plan.Slot+lead || (next+lead-born)%plan.Slot != 0 {
			t.Errorf("with solves at %v, the next batch is at %v", phase, next)
		}
		if b.Batch(next + ms); b.Session.BatchDue()-next != plan.Slot {
			t.Errorf("once in step, batches are %v apart", b.Session.BatchDue()-next)
		}
	}
}

func TestWhatALinkRepeatsToTheControllers(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.wait(time.Second)
	for _, m := range []proto.Message{
		&proto.Orders{ID: plan.ID{Epoch: 4, Slot: 1}, Tables: []proto.Table{{}}}, // before the fence
		&proto.Fence{Epoch: 3},
		&proto.Fence{Epoch: 3}, // from another controller
		&proto.Orders{ID: plan.ID{Epoch: 3, Slot: 2}, Signature: "of 3.2", Born: 900 * ms, Tables: []proto.Table{{Drain: true}}},
		&proto.Orders{ID: plan.ID{Epoch: 2, Slot: 9}, Born: time.Hour, Tables: []proto.Table{{}}}, // its wish is stale
	} {
		_ = b.Control(b.now, m)
	}
	want := plan.ID{Epoch: 3, Slot: 2}
	if got := b.Batch(b.now); got.Starved || got.Epoch != 3 || got.Slot != 2 || got.Signature != "of 3.2" ||
		got.Status.Accepted != want || !got.Status.Draining || b.Session.Join(b.now).WantsFence {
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

// The link may die before the slot ends, and that slot is then in no record.
func TestALinkOffersMoreOnlyOnceASlotThatDeclaresItHasEnded(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.wait(plan.SegmentTime + 10*ms)
	declared := b.State(b.now).DeclaredKbps
	b.Set(settings(4 * benchKbps))
	if b.wait(plan.Slot / 2); b.Batch(b.now).Status.BookableKbps > declared {
		t.Errorf("it offers %+v, having recorded %d", b.Batch(b.now).Status, declared)
	}
	if b.wait(plan.Slot / 2); b.Batch(b.now).Status.BookableKbps < 3*declared {
		t.Errorf("a slot later it still offers %+v", b.Batch(b.now).Status)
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
	if kbps, listed := b.Roster()[0]; !listed || kbps != (plan.Rates{}) {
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

// A link that has just started honours nothing until a majority has told it the epoch. The leader then changes twice in one slot.
func TestALinkNeverHonoursTwoLeadersAtOnce(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	part := func(epoch plan.Epoch, slot uint64, age time.Duration, grants []plan.Grant) *proto.Orders {
		return &proto.Orders{ID: plan.ID{Epoch: epoch, Slot: slot}, Born: -age, Tables: []proto.Table{{Grants: grants}}}
	}
	for _, step := range []struct {
		name    string
		message proto.Message
		err     error
		granted plan.Kbps
	}{
		{"a plan before the fence", part(1, 7, 0, grantsOf(4, 3)), ledger.ErrUnfenced, 0},
		{"the fence", &proto.Fence{Epoch: 1}, nil, 0},
		{"the first leader's plan", part(1, 8, 0, grantsOf(4, 3)), nil, 16_000},
		{"the second leader's", part(2, 9, 0, grantsOf(2, 4)), nil, 14_000},
		{"the first leader's again", part(1, 9, 0, grantsOf(4, 3)), ledger.ErrOld, 14_000},
		{"a third's that lay in a socket", part(3, 10, plan.GrantLife, grantsOf(2, 4)), ledger.ErrExpired, 0},
	} {
		err := b.Control(b.now, step.message)
		if state := b.State(b.now); !errors.Is(err, step.err) || state.GrantedKbps != step.granted || state.Fresh != (step.granted > 0) {
			t.Errorf("after %s (%v) it is %+v", step.name, err, state)
		}
	}
	e := b.open(0).ask(1, 4, time.Second)
	if b.wait(time.Second); e.video > 0 || e.status().Planned {
		t.Errorf("with no plan it sent %d bytes of rung 4, and says %+v", e.video, e.status())
	}
}

// Promise 1: "no link is granted more than its declared capacity in any slot, even across failover". A link lowers what it declares
// just as the leader fails. This adds up the grants that it goes on telling its phones, as the witness does.
func TestALinkThatLowersItsDeclarationTellsNoGrantsAboveIt(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	var phones []*ear
	for id := range plan.ViewerID(4) {
		phones = append(phones, b.open(id))
		phones[id].subscribe()
	}
	b.govern(len(phones), 3)
	b.grants = nil
	b.Set(settings(benchKbps / 4))
	lowered := b.now
	b.wait(plan.Slot) // the slot in which it was lowered has both figures

	var overUntil time.Duration
	var told, declared plan.Kbps
	for b.now < lowered+2*plan.GrantLife {
		b.wait(10 * ms)
		var sum plan.Kbps
		for _, e := range phones {
			if g := e.status().Granted; g.Plan.Epoch != 0 && b.now < g.Born+plan.GrantLife {
				sum += g.Grant.On(0)
			}
		}
		if state := b.State(b.now); sum > state.DeclaredKbps {
			overUntil, told, declared = b.now, sum, state.DeclaredKbps
		}
	}
	if overUntil > 0 {
		t.Errorf("the link declares %d kbit/s, and its phones hold grants of %d on it until %v after it lowered that", declared, told, overUntil-lowered)
	}
}

func TestAShrunkShareIsToldAsTheNextSlotBegins(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.govern(1, 4)
	b.wait(plan.Slot - 150*ms)
	e := b.open(0)
	e.subscribe()
	b.wait(60 * ms)
	b.grants = nil
	b.Set(settings(benchKbps / 4))
	b.wait(150 * ms)
	if told, declared := e.status().Granted.Grant.On(0), b.State(b.now).DeclaredKbps; told != declared {
		t.Errorf("the link declares %d kbit/s, and its only phone holds %d", declared, told)
	}
}

func TestAShareThatIsWholeAgainIsNotToldOverAndOver(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.govern(1, 4)
	e := b.open(0)
	e.subscribe()
	b.grants = nil
	b.Set(settings(benchKbps / 4))
	b.wait(plan.Slot + 10*ms)
	b.Set(settings(benchKbps))
	b.wait(100 * ms)
	e.wants.Viewing++
	e.subscribe()
	before := len(e.statuses)
	if b.wait(300 * ms); len(e.statuses)-before > 2 {
		t.Errorf("%d statuses in 300 ms, the last of %+v", len(e.statuses)-before, e.status().Granted)
	}
}

// The phone's last report, by another link, still calls the path up. With no measurement the plan would take it for 20 Mbit/s.
func TestAPathsMeasurementOutlastsAHangUpByAReport(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.govern(1, 3)
	e := b.open(0)
	e.manual, e.wants.SignalKbps = true, 10_000
	e.ask(1, 3, 0).ask(2, 3, 0).ask(3, 3, 0).ask(4, 3, 0)
	row{e}.carry(benchKbps, 11*time.Second)
	measured := b.Roster()[0].Kbps
	e.leave()
	if b.wait(plan.Slot); measured == 0 || b.Roster()[0].Kbps != measured {
		t.Errorf("a slot after a path of %d kbit/s hung up, the roster is %v", measured, b.Roster())
	}
	if b.wait(2 * plan.Slot); len(b.Roster()) != 0 {
		t.Errorf("later the roster is %v", b.Roster())
	}
}
