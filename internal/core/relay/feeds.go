package relay

import (
	"maps"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/directory"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// News is an origin's word that a segment is published up to and including one part, at its base.
type News struct {
	Origin     string
	ID         media.ID
	Seq, Index int
	// Age is how long ago that part reached the origin.
	Age time.Duration
	// Sizes is the segment's length so far, by track.
	Sizes []int
	// Behind is by how many parts each rung trails the base, and negative if it is ahead.
	Behind [plan.MaxRungs]int8
	// Statement is a live take's, as the origin signed it.
	Statement []byte
}

// feeds is what the origins have said. The directory settles what each name stands for.
type feeds struct {
	*directory.Directory
	ladder   plan.Ladder
	delayOf  func(camera string) time.Duration
	edges    map[media.ID]*edge
	informed bool
	// now is the latest time that it has been told.
	now, tidiedAt time.Duration
	heardAt       time.Duration // of the newest news
	lateUntil     time.Duration // until when the last news of a camera shows that news is held up on its way
}

// edge is how far a take has got.
type edge struct {
	media.Cadence
	end     media.PartNumber // after the newest part
	holders holders
	// filmedFrom is when a live take's camera began, as the promptest news has it. It is taken afresh when it is a
	// segment old, since a camera may pause and clocks drift.
	filmedFrom, datedAt time.Duration

	// weights has, for the newest segments of a live take and all of a replay's, their length over the nominal one.
	weights map[int]float64
	// sizes is the length of the newest segment after each of its parts, and shares is that of the last whole one over its total.
	sizes, shares [media.MaxParts]float64
}

// dated is a reading of the link's clock as the directory takes it.
func dated(now time.Duration) time.Time { return time.Unix(0, 0).Add(now) }

// Describe takes in an origin's description of a take, which comes before any news of it.
func (f *feeds) Describe(now time.Duration, origin string, d media.Description) (changed, fits bool) {
	return f.Directory.Describe(dated(now), origin, d)
}

// CaughtUp says that an origin has told all that it holds.
func (f *feeds) CaughtUp() { f.informed = true }

// Informed tells whether any origin has.
func (f *feeds) Informed() bool { return f.informed }

// Hear takes in news, which every origin sends.
func (f *feeds) Hear(now time.Duration, n News) {
	take := f.Take(n.ID)
	if take == nil || len(n.Sizes) == 0 || n.Index < 0 || n.Index >= take.Cadence.Parts() {
		return
	}
	f.heardAt = now
	f.State(take, n.Statement)
	at, end := now-n.Age, take.Cadence.At(n.Seq, n.Index+1)
	f.Published(dated(now), take, dated(at))
	if _, listed := take.Entry(n.Seq); !listed {
		f.Announce(dated(now), media.Announcement{ID: n.ID, Seq: n.Seq, Born: dated(at), Cadence: take.Cadence, Sizes: n.Sizes, Digests: make([]media.Digest, len(n.Sizes))})
	}
	e := f.edges[n.ID]
	if e == nil {
		e = &edge{Cadence: take.Cadence, filmedFrom: at, weights: map[int]float64{}}
		f.edges[n.ID] = e
	}
	e.holders.add(at, n, take, f.ladder)
	if end <= e.end && take.Kind == media.Live {
		if end == e.end { // more of its rungs may have come
			e.weigh(n, f.ladder)
		}
		return
	}
	// Of parts that come together it is the first that dates the camera. So one that sends whole segments is like any other,
	// but a segment further back, and its viewers have as much in hand.
	from := at - e.Time(max(e.end, e.At(n.Seq, 0))+1)
	if from < e.filmedFrom || now > e.datedAt+plan.SegmentTime {
		e.filmedFrom, e.datedAt = from, now
	}
	e.end, f.now = max(e.end, end), now
	e.weigh(n, f.ladder)
	if take.Kind == media.Live {
		delete(e.weights, n.Seq-proto.MaxWishes)
		if f.lateUntil = 0; n.Age > lateNews {
			f.lateUntil = now + lateFor
		}
	}
}

// weigh foretells a segment's length from its first parts, taking its bytes to be spread as the last whole segment's were.
func (e *edge) weigh(n News, ladder plan.Ladder) {
	var bytes, nominal int
	sound := media.OfTrack(n.Sizes, media.FirstSound)
	for rung, size := range n.Sizes[:min(len(n.Sizes), len(ladder))] {
		if n.Behind[rung] == 0 {
			bytes, nominal = bytes+size+sound, nominal+ladder[rung].Bytes(plan.SegmentTime)
		}
	}
	if nominal == 0 {
		return
	}
	e.sizes[n.Index] = float64(bytes) / float64(nominal)
	if n.Index == e.Parts()-1 && bytes > 0 {
		for i, size := range e.sizes {
			e.shares[i] = size / e.sizes[n.Index]
		}
	}
	if share := e.shares[n.Index]; share > 0 {
		e.weights[n.Seq] = e.sizes[n.Index] / share
	}
}

// Weight is a segment's length over its nominal length, as far as can be foretold. One that is not yet filmed is taken to
// be like the newest.
func (f *feeds) Weight(id media.ID, seq int) float64 {
	if e := f.edges[id]; e != nil {
		if weight, known := e.weights[min(seq, e.Seq(e.end-1))]; known {
			return weight
		}
	}
	return 1
}

// Feed describes the take that a short or a full name stands for, but for its Start.
func (f *feeds) Feed(name string) proto.Feed {
	take := f.Find(name)
	if take == nil || f.edges[take.ID()] == nil {
		return proto.Feed{}
	}
	e := f.edges[take.ID()]
	feed := proto.Feed{Take: take.Take, Kind: take.Kind, Cadence: e.Cadence, End: e.end}
	if take.Kind == media.Live {
		feed.End = min(e.end, e.In(f.now-e.filmedFrom))
		feed.EndAt = e.filmedFrom + e.Time(feed.End)
		feed.Oldest = take.Oldest()
		if f.delayOf != nil {
			feed.Delay = proto.Playable(f.delayOf(take.Feed), e.Cadence)
		}
	}
	return feed
}

// Knows tells whether a take has been described, and not removed.
func (f *feeds) Knows(id media.ID) bool { return f.Take(id) != nil }

// Expects tells whether a segment is still held, or is the next to be filmed.
func (f *feeds) Expects(ref media.Ref) bool {
	take, e := f.Take(ref.ID()), f.edges[ref.ID()]
	switch {
	case take == nil || e == nil || ref.Rung > f.ladder.Top() || f.Hides(take):
		return false
	case ref.Side != 0 && !take.Sides().Has(ref.Side) || ref.Rung > 0 && f.Missing(ref.ID(), ref.Seq).Has(ref.Track()):
		return false
	case take.Kind == media.Live:
		return take.Oldest() <= ref.Seq && ref.Seq <= e.Seq(e.end)+1
	}
	return ref.Seq < take.Length
}

// tidy forgets takes that are gone, once a slot.
func (f *feeds) tidy(now time.Duration) (due bool) {
	f.now = now
	if now < f.tidiedAt+plan.Slot {
		return false
	}
	f.tidiedAt = now
	f.Tidy(dated(now))
	maps.DeleteFunc(f.edges, func(id media.ID, _ *edge) bool { return !f.Knows(id) })
	return true
}
