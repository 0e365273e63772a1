package phone

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// A tap starts on the first answer, which may be a thief's, with old footage. Only another statement can show that it is old. So a phone
// keeps the latest that it has seen, of any feed, and each link brings one when it connects, and when it cannot answer a tap.
//
// An honest camera seems old too, if its origin's time is behind another's which it has never heard of. So the phone
// then shows the links that statement, and they have their origins put the time forward.

// latest is the statement with the latest time that the phone has checked.
type latest struct {
	signed []byte
	asOf   media.Instant
	// The origins' time was at least reckoned when the phone's clock read at.
	reckoned media.Instant
	at       time.Duration
}

// reckon is the least that the origins' time can be by now, if the phone's clock is fast by no more than one in a thousand.
func (l *latest) reckon(now time.Duration) media.Instant {
	passed := media.Instant((now - l.at).Milliseconds())
	return l.reckoned + passed - passed/1000
}

func (l *latest) hear(now time.Duration, s *media.Statement, signed []byte) {
	if s.AsOf > l.asOf {
		*l = latest{signed, s.AsOf, max(s.AsOf, l.reckon(now)), now}
	}
}

// read takes in the statement that a link has sent, if that is worth a check. It may be of a key that has been dropped.
// The check waits for the first picture, unless it could show that picture to be old.
func (l *latest) read(now time.Duration, v *viewing, from *path, checker media.Checker) {
	s := media.ReadStatement(from.latest)
	if s != nil && v.active() && !v.started && !v.isOffAir(s.AsOf) {
		return
	}
	if s != nil && s.AsOf > l.asOf.Add(plan.SegmentTime) {
		if _, err := checker.Open(from.latest); err == nil {
			l.hear(now, s, from.latest)
		}
	}
	from.latest = nil
}

// isOffAir tells whether the viewing would show as live a camera that, by its statement, has stopped before some time.
func (v *viewing) isOffAir(at media.Instant) bool {
	s := v.takes.stated[v.feed.Take]
	return s != nil && s.Kind == media.Live && !v.rewound && !v.cued && s.AsOf.Add(media.OffAir) <= at
}

// doubts tells whether a viewing's take seems too old to play. The phone's own reckoning counts only before the first picture. Either
// time may be wrong, so an origin's word overrules them (challenge.go).
func (l *latest) doubts(now time.Duration, v *viewing) bool {
	return (v.isOffAir(l.asOf) || !v.started && v.isOffAir(l.reckon(now))) && !v.takes.confirmed(now, v.feed.Take)
}

// offer is the message for a link whose take the fan is not being shown, once a segment, or nil. For a camera that seems to be off the
// air it goes at once, so that the buffer lasts until the answer.
func (l *latest) offer(now time.Duration, v *viewing, to *path) *proto.Latest {
	take := to.status.Feed.Take
	due := v.isOffAir(l.asOf) || take != v.takes.current && v.stalled(now) >= leaveAfter
	if l.signed == nil || take == 0 || !due || now < to.offerAt {
		return nil
	}
	to.offerAt = now + plan.SegmentTime
	return &proto.Latest{Statement: l.signed}
}
