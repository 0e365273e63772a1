package schedule

import (
	"cmp"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/estimate"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// Client runs on the edge, and subscribes and reports for a viewer that does not speak the protocol. Its path is in the same queue
// and budget as a phone's, but is sent only pieces. It is asked during a tick about what cannot wait.
type Client interface {
	// MayLower tells whether a request of which nothing has been sent may fall to the lowest rung. Lowered says that it has.
	MayLower() bool
	Lowered()
	// Takes tells whether the viewer may be sent a part, which follows those before it in the store. If not, the path is closed.
	Takes(now time.Duration, before []*media.Part, part *media.Part) bool
}

// Gate keeps a phone from the segments that its ticket does not open.
type Gate interface{ Opens(media.Ref) bool }

// Path is what a scheduler keeps of one connection. The caller keeps the exported fields.
type Path struct {
	Viewer *Viewer
	Client Client // nil for a phone
	Gate   Gate   // nil lets all pass
	// Oldest says that it is the first of its viewer's open paths.
	Oldest bool
	// Told is the silence that its phone was last told to expect, and ToldOverloaded whether that is for want of processor time.
	Told           proto.Silence
	ToldOverloaded bool
	// Stale says that it is to be written to within proto.MostQuiet nonetheless.
	Stale        bool
	Rate         estimate.Path
	Subscription Subscription

	// next is the piece that it is owed, and has a part while the path is in the queue. Otherwise awaits names the segment
	// that the store is fetching for it, or blocked says that no fetch could be begun.
	next    owed
	awaits  media.Ref
	blocked bool
	// gatheredUntil, unless it is 0, is when a piece that waits for the next write can wait no longer.
	gatheredUntil time.Duration
	// caughtUp says that it has been sent all that was at hand, and nothing since.
	caughtUp bool

	frame   int // 1 + its place among this tick's frames, or 0
	wroteAt time.Duration
	// owedAt is when the first part that it is owed plays, and neededAt the earliest of those since wroteAt.
	owedAt, neededAt time.Duration
	beat             int // its place on the wheel, or 0
}

// IsPhone tells whether it has no Client.
func (p *Path) IsPhone() bool { return p.Client == nil }

// Queued tells whether its next piece is at hand.
func (p *Path) Queued() bool { return p.next.part != nil }

// Due is that piece's deadline.
func (p *Path) Due() time.Duration { return p.next.due }

// Starting tells whether its fan has just tapped, and so had nothing in hand.
func (p *Path) Starting(now time.Duration) bool {
	return now <= p.Subscription.TappedAt+plan.SegmentTime
}

// RunsDry tells whether the link has yet to send it a piece that is about to play, and no tap explains that.
func (p *Path) RunsDry(now time.Duration) bool {
	return p.Queued() && p.next.due <= now+mostDoubt && !p.Starting(now)
}

// Requeue finds the piece that a path is owed next, and puts the path where that says. Call it when its subscription has changed.
func (s *Scheduler) Requeue(now time.Duration, p *Path) {
	s.findNext(now, p)
	if p.owedAt = p.Subscription.firstPlays(); p.wroteAt == now || p.owedAt < p.neededAt {
		p.neededAt = p.owedAt
	}
	s.Watch(p)
}

func (s *Scheduler) findNext(now time.Duration, p *Path) {
	sub, store, before := &p.Subscription, s.Link.Store(), p.next
	s.queue.remove(p)
	lackingSince := cmp.Or(sub.lackingSince, now)
	p.blocked, p.gatheredUntil, sub.lackingSince = !sub.resolve(now, store, s.LiveDelay), 0, 0
	if p.blocked || s.unplaced(p) {
		return
	}
	var awaits media.Ref
	for i := range sub.requests {
		r := &sub.requests[i]
		if !sub.owes(r) {
			continue
		}
		if s.lacksPlanFor(now, p, r) {
			if p.IsPhone() {
				p.blocked = true
				continue
			}
			r.Rung = 0
			p.Client.Lowered()
		}
		ref := sub.ref(r)
		if p.Gate != nil && !p.Gate.Opens(ref) {
			p.blocked = true
			continue
		}
		parts, fetched := store.Parts(now, ref)
		if len(parts) > 0 {
			sub.recount(parts[0].Cadence)
		}
		index := sub.firstPart(r)
		if index >= len(parts) && r.Rung > 0 {
			sub.lackingSince = lackingSince
		}
		switch {
		case !fetched && !s.fetch(now, p.Viewer, ref):
			p.blocked = true
		case p.Queued(): // the store has begun on this segment, which is all that it needs for now
		case index < len(parts) && s.gathers(now, p, sub.plays(r, index), len(parts) == sub.cadence.Parts()):
			if len(parts) < sub.cadence.Parts() && !s.Link.Governor().Thrifty() {
				s.await(p, ref)
			}
			return
		case index < len(parts):
			sides, lacking := s.sidesOf(now, p, parts[index], r.Slices[index])
			if lacking != (media.Ref{}) {
				awaits = cmp.Or(awaits, lacking)
				continue
			}
			due := max(sub.plays(r, index), p.Viewer.account.earliest(now)) + s.yield(now, p, r.Rung)
			p.next = owed{request: r, part: parts[index], before: parts[:index], sides: sides, slices: r.Slices[index], due: due, lead: s.lead(now, p, r.Rung)}
			p.next.inherit(before)
			s.queue.add(p)
		case awaits == media.Ref{}:
			awaits = ref
		}
	}
	p.caughtUp = !p.Queued()
	s.await(p, awaits)
}

// sidesOf finds the parts of side tracks that must go with some slices of a part, or else a segment that has yet to bring one. The viewer's
// fetch of the rung pays for theirs.
func (s *Scheduler) sidesOf(now time.Duration, p *Path, part *media.Part, some media.Slices) (sides []proto.Side, lacking media.Ref) {
	if part.Sides == 0 || some&1 == 0 || part.Bytes == 0 {
		return nil, lacking
	}
	store := s.Link.Store()
	for track := range part.Sides.Pick(p.Subscription.sides).All() {
		ref := part.Ref.ID().TrackRef(part.Ref.Seq, track)
		parts, fetched := store.Parts(now, ref)
		if !fetched && !store.Fetch(now, ref) {
			p.blocked = true
		}
		if part.Index < len(parts) {
			sides = append(sides, proto.Side{Signed: parts[part.Index].Signed, Bytes: parts[part.Index].Video})
		} else {
			lacking = cmp.Or(lacking, ref)
		}
	}
	return sides, lacking
}

// lacksPlanFor tells whether a request would begin a segment above the lowest rung with no plan in force. A phone is then sent none of
// it, and asks again at the lowest. A client's request is lowered if it allows that. Otherwise the segment counts as begun when it was
// accepted, and is finished.
func (s *Scheduler) lacksPlanFor(now time.Duration, p *Path, r *request) bool {
	if r.Rung == 0 || r.Slices[0] == 0 || s.Ledger.Fresh(now) {
		return false
	}
	return p.IsPhone() || p.Client.MayLower() && r.Slices[0] == media.AllSlices
}

// fetch has the store fetch a segment, if the viewer may cause that. Rungs above their grants cost all viewers together no more
// than one screen at the top rung.
func (s *Scheduler) fetch(now time.Duration, v *Viewer, ref media.Ref) bool {
	store := s.Link.Store()
	if !store.Expects(ref) {
		return false
	}
	bitrate, above := s.Ladder[ref.Rung], 0
	if bitrate > v.Seat.Bitrate.Kbps {
		above = bitrate.Bytes(plan.SegmentTime)
	}
	return s.aboveGrants.TokensAt(Date(now)) >= float64(above) && v.mayFetch(now, ref, bitrate) &&
		s.aboveGrants.AllowN(Date(now), above) && store.Fetch(now, ref)
}
