package phone_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// stop has the links do nothing for a while. What the phone sends them meanwhile waits.
func (s *seat) stop(span time.Duration) {
	for end := s.now + span; s.now < end; {
		s.step()
	}
	for _, l := range s.links {
		l.slack = -300 * milli // they have fallen behind
	}
	s.run(time.Second)
	for _, l := range s.links {
		l.slack = time.Hour
	}
}

func TestASettledFanKeepsAFairRungThroughAStop(t *testing.T) {
	for at := 10 * time.Second; at < 12*time.Second; at += 130 * milli {
		s := newSeat(t)
		s.tap()
		s.run(at)
		s.stop(800 * milli)
		if s.run(23*time.Second - s.now); len(s.played) != 10 || s.stalled() > 0 {
			t.Fatalf("after a stop at %v, %d segments played, with %v of stalls", at, len(s.played), s.stalled())
		}
		for _, g := range s.played[1:] {
			if g.Ref.Rung < 2 {
				t.Errorf("after a stop at %v it played %v on a grant of rung 3", at, g.Ref)
			}
		}
	}
}

func TestAFanWhoHasJustLostTheOddRungGivesUpNoMore(t *testing.T) {
	s := newSeat(t)
	s.tap()
	s.run(10 * time.Second)
	s.grant = &plan.Grant{Rung: 2, Base: 2, Split: []plan.Share{{Link: 0, Kbps: 240}}}
	s.links[0].slack, s.links[1].slack = 100*milli, 100*milli
	if s.playsToTheEnd(); s.played[9].Ref.Rung != 2 {
		t.Errorf("it played %v", s.played[9].Ref)
	}
}

func TestASettledFanFallsWhenTheTroubleLasts(t *testing.T) {
	for at := 10 * time.Second; at < 12*time.Second; at += 130 * milli {
		s := newSeat(t)
		s.links[1].kbps, s.grant.Split = 130, []plan.Share{{Link: 0, Kbps: 400}} // enough for the lowest rung alone
		s.phone.Move(s.now, []phone.Reach{{Link: 0, SignalKbps: 2000}, {Link: 1, SignalKbps: 137}})
		s.tap()
		s.run(at)
		s.links[0].dead = true
		if s.run(23*time.Second - s.now); len(s.played) != 10 || s.stalled() > 600*milli {
			t.Errorf("from %v: %d segments played, with %v of stalls", at, len(s.played), s.stalled())
		}
	}
}
