package paths

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/phone/clock"
)

// An edge that is short of processor time is silent for longer than it has promised, and loses its plans. Each is a reason to dial another, which is
// most likely as short. So dials would bring more dials, long after the fault that began them.
//
// The time that a dial has waited in an edge's queue shows that. A phone waits about as long again before it dials a standby or hangs up. That
// at most doubles a fan's wait for a new connection, most silences end meanwhile, and a hall's dials slow down as its edges do
// (journal/storm-that-feeds-itself.md).

// mostBackoff lets a phone try two edges in the time that it gives one.
const mostBackoff = greetWithin / 2

// backoff is how long the phone's dials have lately been queued.
type backoff struct{ queued, until time.Duration }

func (b *backoff) at(now time.Duration) time.Duration {
	if now >= b.until {
		return 0
	}
	return b.queued
}

// note takes in a dial that has been welcomed, or has waited for that in vain. A path's first has no round trip to go by. A short wait may be a lost
// packet. An edge with a long queue serves the newest first, so one quick dial only halves the back-off.
func (b *backoff) note(now time.Duration, d *dialer) {
	queued := now - d.dialAt - dialRoundTrips*d.roundTrip
	if b.queued = b.at(now) / 2; d.roundTrip > 0 && queued > answerWithin {
		b.queued, b.until = min(max(queued, b.queued), mostBackoff), now+waryFor
	}
}

// giveUp is dialer.giveUp for one of the phone's legs.
func (ps *Set) giveUp(c *clock.Clock, l *leg, dead bool) bool {
	if l.stage == handshaking && c.Reached(l.giveUpAt()) {
		ps.backoff.note(c.Now, &l.dialer)
	}
	return l.giveUp(c, dead)
}
