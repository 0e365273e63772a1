package link_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/relay/relaytest"
)

func radioBench(t *testing.T, takes ...*relaytest.Take) *bench {
	b, s := newBench(t, takes...), settings(1_000_000)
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

func TestARadioGathersSmallPartsUnlessTheyAreSoonDue(t *testing.T) {
	t.Parallel()
	for ahead, most := range map[time.Duration]int{liveDelay: media.Parts / 2, time.Second: media.Parts} {
		b := radioBench(t, relaytest.Live(take, 0, 0))
		b.govern(1, 0)
		e := b.open(0).ask(1, 0, plan.SegmentTime+ahead-b.now)
		e.path.TellSolo(500_000)
		b.wait(3 * plan.SegmentTime)
		writes := len(slices.CompactFunc(slices.Clone(e.pieces), func(a, b piece) bool { return a.at == b.at }))
		if e.video != bytesOf(0) || writes > most || writes < most-1 {
			t.Errorf("%v behind the camera, %d bytes came in %d writes", ahead, e.video, writes)
		}
	}
}

// The phone hears nothing for a second, as in a roam of which the locator has yet to tell.
func TestBugAPhoneThatRunsDryWhileItIsSilentIsToldTheLowestRung(t *testing.T) {
	t.Parallel()
	for lead, want := range map[time.Duration]plan.Rung{time.Second: 0, 4 * time.Second: 4} {
		b := radioBench(t)
		b.govern(1, 5)
		e := b.open(0)
		b.wait(100 * ms)
		e.manual = true
		e.ask(1, 5, lead)
		b.wait(1200 * ms)
		if s := e.status(); s.Granted.Grant.Floor() != want || (s.Ceiling == 0) != (want == 0) {
			t.Errorf("with %v in hand, its ceiling is %v and its grant %+v", lead, s.Ceiling, s.Granted.Grant)
		}
	}
}

// The phone keeps that grant until the next sender's comes.
func TestBugPhonesAreToldTheTrueDateOfAFinalPlan(t *testing.T) {
	t.Parallel()
	b, s := newBench(t), settings(benchKbps)
	s.Shared = true
	b.Set(s)
	_ = b.Control(0, &proto.Fence{Epoch: 1})
	b.wait(5 * time.Second)
	born := b.now
	_ = b.Control(born, &proto.Orders{
		ID: plan.ID{Epoch: 1, Slot: 1}, Born: born, Senders: plan.Senders{{Backup: 1, Stage: plan.Final}}, Tables: []proto.Table{{Grants: grantsOf(1, 2)}},
	})
	e := b.open(0)
	if b.wait(20 * ms); e.status().Granted.Born < born-10*ms {
		t.Errorf("a plan of %v is told as %+v", born, e.status().Granted)
	}
}
