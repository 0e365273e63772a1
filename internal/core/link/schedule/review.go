package schedule

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// Most paths need nothing between two visits, and to read one costs several cache misses. So each has a time for its next review, and
// whatever could make that too late calls Wake.

const (
	// ReviewEvery is how often a link reviews itself, and the paths whose time has come.
	ReviewEvery = 50 * time.Millisecond
	// lackingAfter is longer than a camera takes over a part. A path that has waited so long is reviewed each time.
	lackingAfter = proto.MostQuiet / 2
	never        = time.Duration(1 << 62)
)

// wheel has the paths by the beat in which they are next due, from that of the last review on. None is further off than the wheel is round.
type wheel struct {
	spokes [32][]*Path
	from   int
	due    []*Path
}

// beat is never 0.
func beat(at time.Duration) int { return 1 + int(at/ReviewEvery) }

func (w *wheel) spoke(at int) *[]*Path { return &w.spokes[at%len(w.spokes)] }

func (w *wheel) remove(p *Path) {
	if p.beat != 0 {
		spoke := w.spoke(p.beat)
		i := slices.Index(*spoke, p)
		*spoke, p.beat = slices.Delete(*spoke, i, i+1), 0
	}
}

// Wake has a path reviewed at some time, unless it will be sooner.
func (s *Scheduler) Wake(p *Path, due time.Duration) {
	w := &s.wheel
	if at := w.from + min(max(beat(due)-w.from, 0), len(w.spokes)-1); p.beat == 0 || at < p.beat {
		w.remove(p)
		p.beat, *w.spoke(at) = at, append(*w.spoke(at), p)
	}
}

// Due takes the paths whose time has come off the wheel. The caller gives each to Review. The list is good until the next call.
func (s *Scheduler) Due(now time.Duration) []*Path {
	w, last := &s.wheel, beat(now)
	clear(w.due)
	w.due = w.due[:0]
	for at := w.from; at <= last && at < w.from+len(w.spokes); at++ {
		spoke := w.spoke(at)
		w.due, *spoke = append(w.due, *spoke...), slices.Delete(*spoke, 0, len(*spoke))
	}
	for _, p := range w.due {
		p.beat = 0
	}
	slices.SortStableFunc(w.due, func(a, b *Path) int { return cmp.Compare(a.Viewer.Seat.ID(), b.Viewer.Seat.ID()) }) // a plan wakes them in any order
	w.from = max(w.from, last)
	return w.due
}

// NextReview is how long after one review the next is due.
func (s *Scheduler) NextReview() time.Duration {
	if s.Link.Governor().Thrifty() {
		return 2 * ReviewEvery
	}
	return ReviewEvery
}

// Review tries a path again that no event would bring into the queue, and tells whether it must be written to now.
func (s *Scheduler) Review(now time.Duration, p *Path) (silent bool) {
	until := s.silentUntil(p)
	if silent = now > until; p.blocked || p.gatheredUntil != 0 && now >= p.gatheredUntil || silent && !p.Queued() { // the store may have dropped the segment that it awaits
		s.Requeue(now, p)
	}
	if !silent && now+ReviewEvery > until {
		s.promote(now, p)
	}
	if !silent {
		s.Watch(p)
	}
	return silent
}

// Watch has a path reviewed as soon as that could find anything to do, if nothing happens to the path or its link.
func (s *Scheduler) Watch(p *Path) {
	at := s.silentUntil(p) - ReviewEvery
	if p.blocked {
		at = 0
	}
	if p.gatheredUntil != 0 {
		at = min(at, p.gatheredUntil)
	}
	if since := p.Subscription.lackingSince; since != 0 && !p.Queued() {
		at = min(at, since+lackingAfter)
	}
	s.Wake(p, at)
}

// Sparing tells whether the link is thrifty, and a path's phone has been told so.
func (s *Scheduler) Sparing(p *Path) bool { return p.ToldOverloaded && s.Link.Governor().Thrifty() }

// silentUntil is the last review at which a path need not be written to. A link that crawls cannot keep its paths from seeming down, and to
// try would leave it no time for batches and plans. It writes as to those that rest, and a phone that has heard of the overload stays connected.
func (s *Scheduler) silentUntil(p *Path) time.Duration {
	g, by := s.Link.Governor(), p.Told.Until(p.wroteAt, p.neededAt)
	switch {
	case p.Subscription.Feed == "" || !p.IsPhone():
		return never
	case s.Sparing(p) && !p.blocked && (g.Crawling() || by == p.wroteAt+proto.RestingQuiet):
		return p.RestsUntil()
	case s.Sparing(p) && !p.blocked:
		by -= g.Lateness()
	case p.Stale || p.blocked || p.ToldOverloaded:
		by = p.wroteAt + proto.MostQuiet
		fallthrough
	default:
		by -= min(s.Estimator.Wait(), proto.MostQuiet/2) // or a phone behind a long queue would leave for an edge that has no grant for it
	}
	return by - s.NextReview() - g.NextTick()
}

// unplaced tells whether a path is sent no video. At a thrifty link, an idle wire is no idle capacity.
func (s *Scheduler) unplaced(p *Path) bool {
	return s.Link.Governor().Thrifty() && p.Viewer.account.share == 0
}

// Rests tells whether its phone is to keep quiet and expect silence. A fan who waits would otherwise cost as many writes as one who plays.
func (s *Scheduler) Rests(p *Path) bool {
	return s.unplaced(p) && p.IsPhone() && p.Subscription.Feed != ""
}

// RestsUntil is when a path that rests is next written to. Fans are turned away together, and their statuses would fill one long tick. So
// each viewer has a beat of its own, which the golden ratio spreads evenly.
func (p *Path) RestsUntil() time.Duration {
	beat := time.Duration(p.Viewer.Seat.ID()%1000) * proto.RestingQuiet * 618 / 1000
	return p.wroteAt + proto.RestingQuiet - (p.wroteAt+beat)%proto.RestingQuiet
}
