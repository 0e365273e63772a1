package phone_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

func under(rung plan.Rung) func(phone.Part) bool {
	return func(p phone.Part) bool { return p.Rung < rung }
}

func TestWithoutAControllerTheLowestRungPlays(t *testing.T) {
	t.Parallel()
	h := newSeat(t)
	h.runUntil(5 * time.Second)
	h.epoch = 0
	h.playsToTheEnd()
	for _, p := range h.segments() {
		if p.Requested >= h.tapped+5*time.Second+plan.GrantLife && (p.Rung != 0 || p.Plan != plan.ID{}) {
			t.Errorf("%v was asked for at %v under plan %v", p.Ref, p.Requested, p.Plan)
		}
	}
}

func TestADelayedGrantIsNotFresh(t *testing.T) {
	t.Parallel()
	h := newHall(t, 1, replay(1, 10))
	h.run(time.Second)
	for age, want := range map[time.Duration]plan.Rung{plan.GrantLife: 0, plan.GrantLife - ms: 2} {
		h.phone.Receive(h.now, phone.OwnRoute(0), &proto.Status{Planned: true, Granted: proto.Granted{Plan: plan.ID{Epoch: 1, Slot: 1}, Born: h.now - age, Grant: h.grant}})
		if got := h.status().Grant; got.Rung != want {
			t.Errorf("at an age of %v it holds %+v", age, got)
		}
	}
}

func TestGrantsCountAfterTheEpochsStartAgain(t *testing.T) {
	t.Parallel()
	h := newHall(t, 1, live(1, 0, 0))
	h.tap("main")
	h.run(10 * time.Second)
	h.epoch, h.grant.Rung = 1, 3
	h.start(h.links[0], h.takes...)
	if h.run(10 * time.Second); h.last().Rung != 3 || h.last().Plan.Epoch != 1 {
		t.Errorf("it last played on plan %v, after %s", h.last().Plan, h.story())
	}
}

func TestALowerGrantIsFollowedBeforeTheHigherOneExpires(t *testing.T) {
	t.Parallel()
	for at := 10 * time.Second; at < 12*time.Second; at += 130 * ms {
		h := newHall(t, 3, live(1, 0, 0))
		h.tap("main")
		h.run(at)
		h.grant.Rung = 1
		if h.run(1100 * ms); h.status().Grant.Rung != 1 {
			t.Errorf("after a change at %v it holds %+v", at, h.status().Grant)
		}
	}
}

// Only a late segment may throw bytes away.
func TestALowerGrantDoesNotRestartASegmentThatIsOnTime(t *testing.T) {
	t.Parallel()
	straddled := false
	for at := 6 * time.Second; at < 8*time.Second; at += 100 * ms {
		h := newSeat(t)
		h.run(at)
		h.grant.Rung, h.grant.Base = 1, 1
		for h.status().Grant.Rung != 1 {
			h.run(ms)
		}
		fell := h.now
		h.run(8 * time.Second)
		for _, p := range h.played {
			straddled = straddled || p.Requested < fell && fell < p.Done
			if p.Wasted > 0 || p.Requested > fell && p.Rung != 1 {
				t.Fatalf("the grant fell at %v, and %v played after %d wasted bytes", fell, p.Ref, p.Wasted)
			}
		}
	}
	if !straddled {
		t.Error("the grant never fell while a segment was coming")
	}
}

func TestTheGrantSurvivesALink(t *testing.T) {
	t.Parallel()
	grantSurvives(t, plan.Slot, 1) // the tap lands on a key frame
	grantSurvives(t, 0, 2)         // its second segment plays one slot later, and so is asked for before any plan can name the fan
}

// grantSurvives taps after some time. Only so many segments may be under the grant.
func grantSurvives(t *testing.T, after time.Duration, ungranted int) {
	for i, at := 0, 10*time.Second; at < 12*time.Second; i, at = i+1, at+130*ms {
		h := newHall(t, 2, live(1, 0, 0))
		h.run(after)
		h.tap("main")
		h.run(at)
		h.links[i%2].dead = true
		for h.now < h.tapped+at+2*time.Second {
			if h.run(ms); h.status().Grant.Rung != 2 {
				t.Fatalf("the link died at %v, and at %v the grant was gone", at, h.now-h.tapped)
			}
		}
		if slices.ContainsFunc(h.segments()[ungranted:], under(2)) || h.segments()[ungranted-1].Requested > h.tapped+plan.Slot {
			t.Errorf("the link died at %v: %s", at, h.story())
		}
	}
}

func TestTheFirstSegmentIsAskedForAtTheTapUnderTheGrantHeldThen(t *testing.T) {
	t.Parallel()
	h := newSeat(t)
	h.run(5 * time.Second)
	held := h.status()
	h.tap("main")
	if h.run(time.Second); h.played[0].Requested != h.tapped || h.played[0].Plan != held.Plan || h.played[0].GrantedRung != held.Grant.Rung {
		t.Errorf("the tap came at %v under plan %v, and the first choice was %+v", h.tapped, held.Plan, h.played[0].Choice)
	}
}

func TestPartsFollowTheGrantsSplit(t *testing.T) {
	t.Parallel()
	h := newSeat(t)
	h.playsToTheEnd()
	by := bytesBy(h.played[20:])
	if share := 100 * by[1] / (by[0] + by[1]); share < 70 || share > 80 {
		t.Errorf("link 1 has three quarters of the grant, and the links brought %v", by)
	}
}

func TestAPhoneKeepsUnderItsLinksCeiling(t *testing.T) {
	t.Parallel()
	for ceiling, want := range map[proto.Ceiling]plan.Rung{proto.NoCeiling: 3, proto.CeilingAt(2): 2, proto.CeilingAt(1): 1} {
		h := newSeat(t)
		for _, n := range h.links {
			n.lie = says(func(m *proto.Status) { m.Ceiling = ceiling })
		}
		if h.playsToTheEnd(); h.segments()[4].Rung != want || h.last().Rung != want {
			t.Errorf("under a ceiling of %d: %s", ceiling, h.story())
		}
	}
}

func TestASettledFanKeepsAFairRungThroughAStop(t *testing.T) {
	t.Parallel()
	for at := 10 * time.Second; at < 12*time.Second; at += 130 * ms {
		h := newSeat(t)
		h.run(at)
		h.links[0].paused, h.links[1].paused = true, true
		h.run(800 * ms)
		h.links[0].paused, h.links[1].paused = false, false
		if h.playsToTheEnd(); slices.ContainsFunc(h.segments()[1:], under(2)) {
			t.Errorf("after a stop at %v, on a grant of rung 3: %s", at, h.story())
		}
	}
}

func TestAFanWhoHasJustLostTheOddRungGivesUpNoMore(t *testing.T) {
	t.Parallel()
	h := newSeat(t)
	h.run(10 * time.Second)
	h.grant = plan.Grant{Rung: 2, Base: 2, Split: []plan.Share{{Link: 0, Kbps: 240}}}
	for _, n := range h.links {
		n.lie = says(func(m *proto.Status) { m.Slack = 100 * ms })
	}
	if h.playsToTheEnd(); h.last().Rung != 2 {
		t.Error(h.story())
	}
}

func TestASettledFanFallsWhenTheTroubleLasts(t *testing.T) {
	t.Parallel()
	for at := 10 * time.Second; at < 12*time.Second; at += 130 * ms {
		h := newSeat(t)
		h.grant.Split = []plan.Share{{Link: 0, Kbps: 400}}
		h.move(2000, 137) // link 1 is enough for the lowest rung alone
		h.run(at)
		h.links[0].dead = true
		h.runUntil(23 * time.Second)
		if _, total := h.stalls(); !h.status().Ended || total > 600*ms {
			t.Errorf("from %v: %s", at, h.story())
		}
	}
}

// The link is full of others, at the lowest rung.
func TestANewcomerIsToldToWaitAndStartsOnceThereIsRoom(t *testing.T) {
	t.Parallel()
	h := newHall(t, 1, replay(1, 10))
	room := h.grant
	h.grant, h.others = plan.Grant{Waiting: true}, 100_000
	h.run(time.Second)
	h.tap("main")
	if h.run(6 * time.Second); len(h.segments()) > 1 || !h.status().Waiting {
		t.Fatalf("its status is %+v, after %s", h.status(), h.story())
	}
	h.grant, h.others = room, 0
	if h.run(time.Second); len(h.played) == 0 || h.last().Plays < h.now || h.status().Waiting {
		t.Errorf("with room its status is %+v, after %s", h.status(), h.story())
	}
}

// Room comes at any moment of two segments' time.
func TestAFanWhoHasWaitedStartsWhereATapWould(t *testing.T) {
	t.Parallel()
	for wait := 10 * time.Second; wait < 14*time.Second; wait += plan.Slot {
		h := newHall(t, 1, live(1, 0, 0))
		room := h.grant
		h.grant, h.others = plan.Grant{Waiting: true}, 100_000
		h.run(time.Second)
		h.tap("main")
		h.run(wait)
		h.grant, h.others, h.played = room, 0, nil
		h.tapped = h.now
		h.run(2 * time.Second)
		if behind := h.behind(h.played[0]); behind > liveDelay+plan.SegmentTime+plan.Slot {
			t.Errorf("after a wait of %v it starts %v behind the camera", wait, behind)
		}
	}
}

// A calm phone leaves out every other one, unless it is near the camera.
func TestReportsGoThroughTheLinksInTurnAndEndWithTheViewing(t *testing.T) {
	t.Parallel()
	reportsInTurn(t, time.Second, 55, 75)
	reportsInTurn(t, liveDelay, 28, 38)
}

func TestAPhoneWithADeadPathReportsInEverySlot(t *testing.T) {
	t.Parallel()
	h := newHall(t, 3, live(1, 0, 0))
	h.tap("main")
	h.run(10 * time.Second)
	h.links[2].dead = true
	before := h.links[0].reports + h.links[1].reports
	if h.run(30 * time.Second); h.links[0].reports+h.links[1].reports < before+55 {
		t.Errorf("in 60 slots it sent %d", h.links[0].reports+h.links[1].reports-before)
	}
}

func reportsInTurn(t *testing.T, delay time.Duration, least, most int) {
	h := newHall(t, 3, live(1, 0, 0))
	h.liveDelay = delay
	for _, n := range h.links {
		n.core.Set(h.settings())
	}
	h.tap("main")
	h.run(30 * time.Second)
	all := h.links[0].reports + h.links[1].reports + h.links[2].reports
	if all < least || all > most || slices.ContainsFunc(h.links, func(n *node) bool { return n.reports < all/6 }) {
		t.Errorf("in 60 slots the links were sent %d, %d and %d reports", h.links[0].reports, h.links[1].reports, h.links[2].reports)
	}
	h.tap("")
	if h.run(5 * time.Second); h.reports[len(h.reports)-1].Phase != plan.Idle && h.reports[len(h.reports)-2].Phase != plan.Idle || h.reported > h.tapped+2*plan.Slot {
		t.Errorf("the last report came %v after the fan left, and is %+v", h.reported-h.tapped, h.reports[len(h.reports)-1])
	}
}

// Two links are asked for the same key frame, the second in a rescue. Both then lose their plans, and only the third can send it.
func TestAKeyFrameThatTwoLinksRefuseIsDealtToTheThird(t *testing.T) {
	t.Parallel()
	const last = 7
	h := newHall(t, 3, replay(rightTake, last+1))
	h.tap("main")
	lostAt := h.now + last*plan.SegmentTime + plan.Slot
	for _, n := range h.links[:2] {
		n.lie = func(h *hall, m proto.Message) bool {
			if status, ok := m.(*proto.Status); ok && h.now > lostAt {
				status.Planned = false
			}
			return indexOf(m) != 0 || headerOf(m).Ref.Seq != last
		}
	}
	h.grant.Split = []plan.Share{{Link: 0, Kbps: 240}}
	if h.run(20 * time.Second); !h.status().Ended || h.longestStall() > time.Second {
		t.Error(h.story())
	}
}

func TestALinksOwnWordOnItsShareHolds(t *testing.T) {
	t.Parallel()
	h := watching(t, live(1, 0, 0))
	h.links[0].lie = says(func(m *proto.Status) {
		m.Granted.Born -= 10 * ms
		m.Granted.Grant.Split[0].Kbps = 30
	})
	if h.run(2400 * ms); h.status().Grant.On(0) != 30 || h.status().Grant.On(1) != 120 {
		t.Errorf("it holds %+v", h.status().Grant)
	}
}

// Its links ask for the lowest rung, but the rung under its base may be two under fair.
func TestAFanKeepsToABaseThatIsTight(t *testing.T) {
	t.Parallel()
	for _, tight := range []bool{false, true} {
		h := newSeat(t)
		h.run(10 * time.Second)
		h.grant = plan.Grant{Rung: 2, Base: 2, Tight: tight, Split: []plan.Share{{Link: 0, Kbps: 240}}}
		for _, n := range h.links {
			n.lie = says(func(m *proto.Status) { m.Ceiling = 0 })
		}
		if h.playsToTheEnd(); (h.last().Rung == 2) != tight {
			t.Errorf("tight is %v: %s", tight, h.story())
		}
	}
}

// The hall fills just after a segment has been chosen. The link then has no room for it, and brings it at the new share.
func TestASegmentThatAFallenGrantCannotBringBeginsAgain(t *testing.T) {
	t.Parallel()
	h := newHall(t, 1, live(1, 0, 0))
	h.grant = plan.Grant{Rung: 3, Base: 3, Split: []plan.Share{{Kbps: ladder[3]}}}
	h.tap("main")
	h.run(12 * time.Second)
	for h.last().Index != media.Parts-1 {
		h.run(ms)
	}
	h.grant = plan.Grant{Rung: 1, Base: 1, Split: []plan.Share{{Kbps: ladder[1]}}}
	h.links[0].kbps, h.links[0].lie = ladder[1]*3/2, says(func(m *proto.Status) { m.Ceiling = proto.CeilingAt(1) })
	if h.run(10 * time.Second); h.longestStall() > 0 {
		t.Error(h.story())
	}
}

// Where places are short, all who have one are at the lowest rung.
func TestAFanWhoseReplayHasEndedGivesUpAPlaceAtTheLowestRung(t *testing.T) {
	t.Parallel()
	for rung, phase := range map[plan.Rung]plan.Phase{0: plan.Idle, 2: plan.Playing} {
		h := newHall(t, 1, replay(1, 4))
		h.grant = plan.Grant{Rung: rung, Base: rung, Split: []plan.Share{{Kbps: ladder[rung]}}}
		h.tap("main")
		if h.run(9 * time.Second); h.reports[len(h.reports)-1].Phase != phase {
			t.Errorf("at rung %d it reports %+v", rung, h.reports[len(h.reports)-1])
		}
	}
}

// One link has yet to hear that the grant has risen by a rung. The links' ceilings are low.
func TestAGrantThatRisesDoesNotLowerTheFloor(t *testing.T) {
	t.Parallel()
	h := newHall(t, 2, live(1, 0, 0))
	h.links[0].lie = says(func(m *proto.Status) { m.Ceiling = 0 })
	h.links[1].lie = says(func(m *proto.Status) {
		m.Ceiling, m.Granted.Born = 0, m.Granted.Born-plan.Slot
		m.Granted.Grant.Rung, m.Granted.Grant.Base, m.Granted.Grant.Tight = 1, 1, true
	})
	h.tap("main")
	if h.run(20 * time.Second); h.last().Rung != 1 {
		t.Error(h.story())
	}
}
