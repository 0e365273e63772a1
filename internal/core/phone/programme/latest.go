package programme

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone/paths"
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

// ReadLatest takes in the statement that a link has sent, if that is worth a check. It may be of a key that has been dropped.
// The check waits for the first picture, unless it could show that picture to be old.
func (p *Programme) ReadLatest(now time.Duration, w Viewing, from *paths.Path) {
	s := media.ReadStatement(from.Latest)
	if s != nil && w.Active && !w.Started && !p.isOffAir(w, s.AsOf) {
		return
	}
	if s != nil && s.AsOf > p.latest.asOf.Add(plan.SegmentTime) {
		if _, err := p.checker.Open(from.Latest); err == nil {
			p.latest.hear(now, s, from.Latest)
		}
	}
	from.Latest = nil
}

// isOffAir tells whether the viewing would show as live a camera that, by its statement, has stopped before some time.
func (p *Programme) isOffAir(w Viewing, at media.Instant) bool {
	s := p.Stated[w.Take]
	return s != nil && s.Kind == media.Live && !w.Chosen && s.AsOf.Add(media.OffAir) <= at
}

// seemsOld tells whether a viewing's take seems too old to play. The phone's own reckoning counts only before the first picture. Either
// time may be wrong, so an origin's word overrules them (challenge.go).
func (p *Programme) seemsOld(now time.Duration, w Viewing) bool {
	return (p.isOffAir(w, p.latest.asOf) || !w.Started && p.isOffAir(w, p.latest.reckon(now))) && !p.confirmed(now, w.Take)
}

// Offer is the message for a link whose take the fan is not being shown, once a segment, or nil. For a camera that seems to be off the
// air it goes at once, so that the buffer lasts until the answer.
func (p *Programme) Offer(now time.Duration, w Viewing, to *paths.Path) *proto.Latest {
	take := to.Status.Feed.Take
	due := p.isOffAir(w, p.latest.asOf) || take != p.Current && w.Stalled >= plan.Slot
	if p.latest.signed == nil || take == 0 || !due || now < to.OfferAt {
		return nil
	}
	to.OfferAt = now + plan.SegmentTime
	return &proto.Latest{Statement: p.latest.signed}
}

// ShowsNewer tells whether one of some statements has the camera on the air, and further on than a path's edge has it, and whether an origin signed that one.
// A take that has stopped with the edge's own, or before it, shows nothing. If the edge has no take at all, a replay will do.
func (p *Programme) ShowsNewer(now time.Duration, a *paths.Path, has proto.Camera, shown [][]byte) (newer, genuine bool) {
	if a.Latest != nil { // there may be no first picture for it to wait for
		p.ReadLatest(now, Viewing{}, a)
	}
	own := p.Stated[has.Take]
	for _, signed := range shown {
		s := media.ReadStatement(signed)
		if s == nil || s.Feed != has.Feed || s.Removal != media.Kept || p.Removed(s.Take) || s.Kind == media.Live && s.AsOf.Add(media.OffAir) <= p.latest.reckon(now) || s.Kind != media.Live && has.Take != 0 {
			continue
		}
		if s.Take == has.Take && s.Front > has.Front || s.Take != has.Take && (p.Name.Take == 0 || p.Name.Take == s.Take) && (own == nil || s.AsOf > own.AsOf.Add(plan.SegmentTime)) {
			_, err := p.checker.Open(signed)
			return true, err == nil
		}
	}
	return false, false
}
