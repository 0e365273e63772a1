package link

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/hold"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A link can send only what it is supplied with, and gives way in two steps.
//
// If video reaches it slower than it plays, it serves only the lowest rung. That is right whether its own backhaul is slow or the
// origins' wires are. If even that comes too slowly, or it hears no origin, it is unsupplied: it asks phones to prefer their other
// links, and tells the controllers. It goes on serving, since every link may be as badly off, and some video is in the caches. Only
// the leader can tell, and if most others are supplied it sets the link aside for the viewers who have no other (package intake).
const (
	// lowestFor is the time that the segments which were begun at higher rungs get to arrive or be abandoned.
	lowestFor = 3 * plan.SegmentTime
	// When the origins are heard again, every link has to catch up at once. It does so at the lowest rung, for as long as it was deaf
	// but at most catchUpFor.
	catchUpFor = 2 * plan.SegmentTime
)

// supply is how far the link has given way.
type supply struct {
	lowestOnly, tooSlow hold.Hold
	allRungsAt          time.Duration // when it last served them
	heardAt, caughtUpAt time.Duration
	deaf, catchingUp    bool
	setAside            bool // by the newest plan
}

func (s *supply) review(now time.Duration, store Store) {
	deaf, slow := store.Trouble()
	if deaf {
		s.caughtUpAt = now + min(now-s.heardAt, catchUpFor)
	} else {
		s.heardAt = now
	}
	s.deaf, s.catchingUp = deaf, !deaf && now < s.caughtUpAt
	s.lowestOnly.Review(now, slow)
	if !s.lowestOnly.On() {
		s.allRungsAt = now
	}
	s.tooSlow.Review(now, slow && now > s.allRungsAt+lowestFor)
}

// unsupplied does not outlast deafness, since a link hears the origins however little it has to fetch.
func (s *supply) unsupplied() bool { return s.deaf || s.tooSlow.On() }

// lowestOnly tells whether the link lacks the processor time or the supply for more than the lowest rung.
func (l *Link) lowestOnly() bool {
	return l.ceiling.LowestOnly() || l.supply.lowestOnly.On() || l.supply.catchingUp
}

// isSound is what phones are told, and they shun a link that is not. One that is only catching up is better than one that is still cut off, so it
// lowers them by its ceiling alone.
func (l *Link) isSound(now time.Duration) bool {
	return l.admission.Planned(now) && !l.ceiling.LowestOnly() && !l.supply.lowestOnly.On()
}
