package link_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// oneOfThree is an edge that shares its link with two others, and hears neither.
func oneOfThree(t *testing.T) *bench {
	b, shared := newBench(t), settings(benchKbps)
	shared.Shared, shared.Edges = true, 3
	b.Set(shared)
	return b
}

// allWaiting has some fans on an empty wire, and plans that have them all waiting.
func allWaiting(t *testing.T, fans int, phase plan.Phase) (*bench, []*ear) {
	b := oneOfThree(t)
	b.senders = plan.Senders{{Backup: 1}}
	_ = b.Control(b.now, &proto.Fence{Epoch: 1})
	var ears []*ear
	for id := range plan.ViewerID(fans) {
		b.grants, ears = append(b.grants, plan.Grant{Viewer: id, Waiting: true}), append(ears, b.arrive(id, phase))
	}
	return b, ears
}

// servedUnplaced counts those of them who get video.
func servedUnplaced(t *testing.T, fans int, phase plan.Phase) int {
	b, ears := allWaiting(t, fans, phase)
	b.tapFor(4*time.Second, ears)
	had := map[*ear]int{}
	for _, e := range ears {
		had[e] = videoOf([]*ear{e})
	}
	b.tapFor(4*time.Second, ears)
	return len(slices.DeleteFunc(ears, func(e *ear) bool { return videoOf([]*ear{e}) == had[e] }))
}

func TestAWireThatThePlanHasNotFilledServesNoMoreFansThanFit(t *testing.T) {
	t.Parallel()
	places := int(benchKbps / ladder[0])
	for _, phase := range []plan.Phase{plan.Starting, plan.Playing} {
		if served := servedUnplaced(t, 3*places, phase); served < places/3 || served > places*2/3 {
			t.Errorf("phase %v: it serves %d fans, and has %d places", phase, served, places)
		}
		if served := servedUnplaced(t, places*3/4, phase); served != places*3/4 {
			t.Errorf("phase %v: it serves only %d of the %d fans, who all fit", phase, served, places*3/4)
		}
	}
}

func TestAnEdgeThatHearsNoOtherGivesAwayNoPlaceOfAWatcherWhoHasJustMovedOn(t *testing.T) {
	t.Parallel()
	b := oneOfThree(t)
	var ears []*ear
	for id := range plan.ViewerID(2 * benchKbps / ladder[0]) {
		ears = append(ears, b.arrive(id, plan.Starting))
	}
	b.wait(3 * time.Second)
	waiting := slices.DeleteFunc(ears, func(e *ear) bool {
		if !e.waits() {
			e.report(plan.Playing)
			e.leave()
		}
		return !e.waits()
	})
	plays := func(e *ear) bool { return !e.waits() }
	if b.wait(20 * time.Second); slices.ContainsFunc(waiting, plays) {
		t.Error("their places are given away, though another edge may be serving them")
	}
	if b.wait(20 * time.Second); !slices.ContainsFunc(waiting, plays) {
		t.Error("their places are kept for good")
	}
}

func TestWeakPathsThatLeaveAWireIdleCrowdOutNoFan(t *testing.T) {
	t.Parallel()
	b, ears := allWaiting(t, int(2*benchKbps/ladder[0]), plan.Starting)
	healed := ears[len(ears)-1:]
	for _, e := range ears[:len(ears)-1] {
		e.deaf = true
	}
	b.wait(plan.AwaySlots*plan.Slot + 3*plan.Slot)
	had := videoOf(healed)
	if b.tapFor(time.Second, healed); videoOf(healed) == had {
		t.Error("the last to come gets nothing")
	}
}

func TestAnEdgeThatHasLongBeenAloneFreesThePlacesOfKilledAppsAtOnce(t *testing.T) {
	t.Parallel()
	b := oneOfThree(t)
	var ears []*ear
	for id := range plan.ViewerID(2 * benchKbps / ladder[0]) {
		ears = append(ears, b.arrive(id, plan.Starting))
	}
	b.wait(12 * time.Second)
	for _, e := range ears {
		if !e.waits() {
			e.report(plan.Playing)
		}
		e.leave()
	}
	newcomer := b.arrive(1000, plan.Starting)
	if b.wait(time.Second); newcomer.waits() {
		t.Error("a newcomer waits on an idle link")
	}
}
