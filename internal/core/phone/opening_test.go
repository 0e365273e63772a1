package phone_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// opens tells whether the phone has just sent an opening to any link.
func (h *hall) opens() bool {
	return slices.ContainsFunc(h.links, func(l *hallLink) bool {
		return slices.ContainsFunc(l.inbox, func(m proto.Message) bool {
			request, ok := m.(*proto.Request)
			return ok && request.Opening
		})
	})
}

func watchingHall(grant plan.Grant) *hall {
	h := newHall(2, filmed{take: rightTake, until: forEver})
	h.grant = grant
	h.run(100 * milli)
	h.tap("main")
	h.run(3 * time.Second)
	return h
}

func TestALinkThatPicksAnotherSegmentIsAskedAgain(t *testing.T) {
	h := newHall(2, filmed{take: rightTake, until: forEver})
	h.links[1].lag, h.links[1].delay = plan.SegmentTime, 15*milli
	h.run(100 * milli)
	h.tap("main")
	h.run(150 * milli)
	if len(h.played) == 0 || h.played[0].Ref.Seq != 29 || h.played[0].Links[1] == 0 || h.disorder() != nil {
		t.Fatalf("it played %v", h.story())
	}
	if state := h.phone.Status().Paths[1].State; state != plan.Up {
		t.Errorf("the link that is behind is in state %v", state)
	}
}

func TestTheFirstSegmentIsAskedForAtTheTapUnderTheGrantHeldThen(t *testing.T) {
	h := watchingHall(plan.Grant{Rung: 2, Base: 2})
	for _, l := range h.links {
		l.kbps = 20_000
	}
	h.phone.Move(h.now, []phone.Reach{{Link: 0, SignalKbps: 20_000}, {Link: 1, SignalKbps: 20_000}})
	if h.take(); h.opens() {
		t.Error("a change of signal sent an opening")
	}
	held := h.phone.Status().Plan
	h.played, h.grant, h.epoch = nil, plan.Grant{}, 3
	h.tap("main")
	h.run(100 * milli)
	if s := h.played[0]; s.Ref.Rung != 2 || s.Requested != h.tapped || s.Plan != held || s.GrantedRung != 2 {
		t.Errorf("%v was asked for %v after the tap, under rung %d of plan %v", s.Ref, s.Requested-h.tapped, s.GrantedRung, s.Plan)
	}
}

func TestAFanWhoMustWaitSendsNoOpening(t *testing.T) {
	h := watchingHall(plan.Grant{Waiting: true})
	if h.tap("main"); h.opens() {
		t.Error("it sent one")
	}
}

func TestAnOpeningThatIsNeverAnsweredLapses(t *testing.T) {
	h := newHall(2, filmed{take: rightTake, from: time.Minute + 5*time.Second, until: forEver})
	h.links[1].lie = func(m proto.Message) []proto.Message { return replaces(withholds[*proto.Refused])(liar{}, m) }
	h.run(100 * milli)
	h.tap("main")
	if h.run(7 * time.Second); len(h.played) == 0 || h.played[0].Requested < h.takes[0].from {
		t.Errorf("it played %v, and asked for the first before the camera came on", h.story())
	}
}
