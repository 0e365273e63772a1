package link_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/link/pathrate"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/relay/relaytest"
)

func radioBench(t testing.TB, takes ...*relaytest.Take) *bench {
	b, s := newBench(t, takes...), settings(1_000_000)
	s.Air = plan.AirFrom(0.88)
	b.Set(s)
	_ = b.Control(0, &proto.Fence{Epoch: 1})
	b.wait(ms) // to hear the origin
	return b
}

// A plan that grants nothing on a drained link has every viewer there waiting.
func TestADrainedRadioServesThoseWhoHaveNoOtherLink(t *testing.T) {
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
func TestAPhoneThatRunsDryWhileItIsSilentIsToldTheLowestRung(t *testing.T) {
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
func TestPhonesAreToldTheTrueDateOfAFinalPlan(t *testing.T) {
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

// The weak phone needs a twelfth of the radio, and its parts are due 0.4 s after the other's.
func TestARadioServesAWeakPhoneEarlyUnlessAnotherIsAboutToWait(t *testing.T) {
	t.Parallel()
	for due, early := range map[time.Duration]bool{600 * ms: true, 0: false} {
		b := radioBench(t)
		b.govern(2, 0)
		strong, weak := b.open(0), b.open(1)
		weak.path.TellSolo(10_000)
		b.wait(100 * ms)
		strong.ask(1, 0, due)
		weak.ask(1, 0, due+400*ms)
		for _, ref := range b.origin.Supply(b.now) {
			b.Grown(b.now, ref)
		}
		if first := b.Advance(b.now + link.TickEvery).Sends[0]; (first.Path == weak.path) != early || first.Bytes < 1000 {
			t.Errorf("with the strong phone due in %v, viewer %d is first, and gets %d bytes", due, first.Path.Viewer(), first.Bytes)
		}
	}
}

// trickle acknowledges a little of what a phone has been sent, for some time.
func (e *ear) trickle(d time.Duration) {
	e.manual = true
	for range d / (20 * ms) {
		e.unacked = max(0, e.unacked-1000)
		e.bench.wait(20 * ms)
	}
}

// A weak phone gets 400 kbit/s. Then six others wish for more than the window holds, with time to spare.
func TestARadioQueuesLessWhileAPhoneThatUsesEveryTurnFallsBehind(t *testing.T) {
	t.Parallel()
	queued := func(weakDue time.Duration) int {
		b := radioBench(t)
		b.govern(7, 4)
		weak := b.open(0)
		weak.path.TellSolo(14_000)
		weak.ask(1, 1, weakDue).trickle(3 * time.Second)
		var others []*ear
		for id := range plan.ViewerID(6) {
			others = append(others, b.open(1+id).ask(1, 0, 2*time.Second))
			others[id].manual = true
		}
		weak.trickle(40 * ms)
		return videoOf(others)
	}
	if behind, ahead := queued(3*time.Second), queued(5*time.Second); behind == 0 || behind > ahead*3/4 {
		t.Errorf("the others are sent %d bytes while it is behind, and %d while it is not", behind, ahead)
	}
}

// A segment that begins again at a lower rung is due at once, though the phone has the rest of the last one in hand.
func TestOneLatePathIsToldNoLessThanItsFloor(t *testing.T) {
	t.Parallel()
	b := radioBench(t)
	b.govern(1, 3)
	e := b.open(0).ask(1, 3, 2*time.Second)
	if e.trickle(3 * time.Second); e.status().Ceiling < proto.CeilingAt(2) || e.status().Granted.Grant.Floor() != 2 {
		t.Errorf("its ceiling is %v, and its grant %+v", e.status().Ceiling, e.status().Granted.Grant)
	}
}

// Ten phones have become so slow that even their floors take more time than the radio has. Their buffers are full, and one then taps.
func TestARadioThatIsShortTellsSettledPhonesTheirFloorsAndNoLess(t *testing.T) {
	t.Parallel()
	b := radioBench(t)
	b.govern(10, 3)
	var ears []*ear
	for id := range plan.ViewerID(10) {
		ears = append(ears, b.open(id))
		ears[id].path.TellSolo(20_000)
		ears[id].subscribe()
	}
	b.wait(4 * time.Second)
	for _, e := range ears {
		if s := e.status(); s.Ceiling != proto.CeilingAt(2) || s.Granted.Grant.Floor() != 2 {
			t.Errorf("a ceiling is %v, with the grant %+v", s.Ceiling, s.Granted.Grant)
		}
	}
	ears[9].tap("main", 0)
	if b.wait(time.Second); ears[9].status().Ceiling >= proto.CeilingAt(2) || ears[8].status().Ceiling != proto.CeilingAt(2) {
		t.Errorf("after the tap its ceiling is %v, and its neighbour's %v", ears[9].status().Ceiling, ears[8].status().Ceiling)
	}
}

// The phone has roamed onto a busy radio, and lost no packet. Its own radio has no queue.
func TestAPhoneWhoseRoundTripLeapsIsToldTheLowestRung(t *testing.T) {
	t.Parallel()
	for rtt, lowest := range map[time.Duration]bool{100 * ms: false, 400 * ms: true} {
		b := radioBench(t)
		b.govern(1, 3)
		e := b.open(0).ask(1, 3, 4*time.Second)
		e.rtt = rtt
		if e.trickle(1200 * ms); (e.status().Ceiling == 0) != lowest {
			t.Errorf("at a round trip of %v, its ceiling is %v", rtt, e.status().Ceiling)
		}
		e.rtt, e.manual, e.unacked = 0, false, 0
		if b.wait(time.Second); e.status().Ceiling < proto.CeilingAt(2) {
			t.Errorf("after a round trip of %v, its ceiling stays at %v", rtt, e.status().Ceiling)
		}
	}
}

// What was measured while a write was late would put the phone under its floor.
func TestAPathThatHasCaughtUpIsNoLongerCalledWeak(t *testing.T) {
	t.Parallel()
	b := radioBench(t)
	b.govern(1, 3)
	e := b.open(0)
	e.path.TellSolo(160_000)
	if e.ask(1, 0, 4*time.Second).trickle(2 * time.Second); e.status().PathKbps > 1000 {
		t.Fatalf("while it is behind, it is told %v kbit/s", e.status().PathKbps)
	}
	for e.unacked > 0 {
		e.trickle(20 * ms)
	}
	if e.trickle(600 * ms); e.status().PathKbps < 160_000/8 {
		t.Errorf("once it has caught up, it is told %v kbit/s", e.status().PathKbps)
	}
}

// Five phones fall silent with time in hand, as when their radio dies and they roam onto its neighbours.
func TestPhonesWhoseRadioFallsSilentAreToldTheLowestRung(t *testing.T) {
	t.Parallel()
	for silent, lowest := range map[int]bool{5: true, 4: false} {
		b := radioBench(t)
		b.govern(5, 1)
		var ears []*ear
		for id := range plan.ViewerID(5) {
			ears = append(ears, b.open(id))
		}
		b.wait(100 * ms)
		for i, e := range ears {
			e.ask(1, 1, 5*time.Second).manual = i < silent
		}
		if b.wait(1500 * ms); (ears[0].status().Ceiling == 0) != lowest {
			t.Errorf("with %d phones silent, the ceiling of one is %v", silent, ears[0].status().Ceiling)
		}
	}
}

// Six phones acknowledge nothing more, so all that they are sent is the radio's queue.
func TestARadioQueuesMoreOnceItsFansRunDry(t *testing.T) {
	t.Parallel()
	queued := func(due time.Duration) int {
		b := radioBench(t)
		b.govern(30, 4)
		var ears []*ear
		for id := range plan.ViewerID(30) {
			ears = append(ears, b.open(id).ask(0, 0, time.Second))
		}
		b.wait(3 * time.Second)
		before := videoOf(ears)
		for _, e := range ears {
			e.wants.Wishes, e.manual = nil, true
			e.ask(1, 4, due)
		}
		b.wait(100 * ms)
		return videoOf(ears) - before
	}
	if dry, full := queued(400*ms), queued(2*time.Second); full == 0 || dry < 2*full {
		t.Errorf("%d bytes are queued for fans who are running dry, and %d for those who are not", dry, full)
	}
}

// The weak phone needs a twentieth of the radio, and its first part is due at once.
func TestAPhoneThatTapsWaitsBehindAFanWhoIsRunningDry(t *testing.T) {
	t.Parallel()
	for due, yields := range map[time.Duration]bool{250 * ms: true, 900 * ms: false} {
		b := radioBench(t)
		b.govern(2, 4)
		seated, weak := b.open(0).ask(0, 0, time.Second), b.open(1)
		weak.path.TellSolo(16_000)
		b.wait(3 * time.Second)
		seated.wants.Wishes, seated.deaf, seated.unacked = nil, true, 1
		seated.ask(1, 4, due+200*ms)
		b.wait(200 * ms)
		seated.deaf, seated.unacked = false, 0
		weak.tap("main", 0)
		for _, p := range b.Polls(b.now + time.Second) {
			b.Polled(b.now, p, pathrate.Reading{})
		}
		sends := b.Advance(b.now + link.TickEvery).Sends
		if first := sends[slices.IndexFunc(sends, func(s link.Send) bool { return s.Bytes > 1000 })]; (first.Path == seated.path) != yields {
			t.Errorf("with the seated fan due in %v, viewer %d is first", due, first.Path.Viewer())
		}
	}
}

// The radio is as short. All ten are playing when they connect, and the last has no grant here yet.
func TestARoamerFromAnotherEdgeHasNoFloorUntilItHasSettled(t *testing.T) {
	t.Parallel()
	b := radioBench(t)
	b.govern(9, 3)
	b.wait(time.Second)
	var ears []*ear
	for id := range plan.ViewerID(10) {
		ears = append(ears, b.open(id))
		ears[id].path.TellSolo(20_000)
		ears[id].subscribe()
		ears[id].report(plan.Playing)
	}
	b.govern(10, 3)
	if b.wait(2 * time.Second); ears[9].status().Ceiling >= proto.CeilingAt(2) || ears[8].status().Ceiling != proto.CeilingAt(2) {
		t.Errorf("its ceiling is %v, and its neighbour's %v", ears[9].status().Ceiling, ears[8].status().Ceiling)
	}
	if b.wait(4 * time.Second); ears[9].status().Ceiling != proto.CeilingAt(2) {
		t.Errorf("once it has settled, its ceiling is %v", ears[9].status().Ceiling)
	}
}
