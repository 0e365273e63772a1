package relay

import (
	"maps"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/directory"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A part is owed only while an origin that has announced it is still connected. Any other may never come, as when it died with its
// origin, or is of a rung that its encoder has yet to send. A fan may wait for that, but the wait says nothing of the sources or of the link's supply.
//
// A rung is missing from a seq while no such origin has it, or is getting it. Phones are told so, and take a lower one.

// trailsFor is how long a camera's rung may owe a part that the base has, before it counts as missing. A phone then still has the time to
// begin the segment again.
const trailsFor = plan.Slot

// holder is what one origin has announced of a take, on its present connection.
type holder struct {
	origin string
	end    media.PartNumber // of a camera. The origin refuses at once what it lacks before that.
	seqs   []int            // of a replay, sorted
	// uneven has the seqs in which some of the take's rungs trail the base.
	uneven map[int]*trail
}

// trail has, by rung, how many parts a seq has, and since when it has owed the next, if it does.
type trail struct {
	trailing media.Tracks
	parts    [plan.MaxRungs]int8
	since    [plan.MaxRungs]time.Duration
}

type holders []holder

// add takes in news whose base was published at some time.
func (hs *holders) add(at time.Duration, n News, take *directory.Take, ladder plan.Ladder) {
	i := slices.IndexFunc(*hs, func(h holder) bool { return h.origin == n.Origin })
	if i < 0 {
		i, *hs = len(*hs), append(*hs, holder{origin: n.Origin})
	}
	h := &(*hs)[i]
	if take.Kind == media.Live {
		h.end = max(h.end, take.Cadence.At(n.Seq, n.Index+1))
	} else if at, known := slices.BinarySearch(h.seqs, n.Seq); !known {
		h.seqs = slices.Insert(h.seqs, at, n.Seq)
	}
	var t trail
	for rung := range (take.Tracks(ladder) & media.RungsOf(ladder)).All() {
		if t.parts[rung], t.since[rung] = int8(n.Index+1)-n.Behind[rung], at; n.Behind[rung] > 0 {
			t.trailing |= 1 << rung
		}
		if n.Behind[rung] > 1 { // a rung that trickles in has owed its next part since the base had that
			t.since[rung] -= take.Cadence.Time(media.PartNumber(n.Behind[rung] - 1))
		}
		if was := h.uneven[n.Seq]; was != nil && was.trailing.Has(rung) && was.parts[rung] == t.parts[rung] {
			t.since[rung] = was.since[rung]
		}
	}
	if delete(h.uneven, n.Seq); t.trailing == 0 {
		return
	} else if h.uneven == nil {
		h.uneven = map[int]*trail{}
	}
	if h.uneven[n.Seq] = new(t); take.Kind == media.Live && n.Index == 0 {
		maps.DeleteFunc(h.uneven, func(seq int, _ *trail) bool { return seq < take.Oldest() })
	}
}

func (f *feeds) owed(ref media.Ref, index int) bool {
	e := f.edges[ref.ID()]
	return e != nil && slices.ContainsFunc(e.holders, func(h holder) bool { return h.has(e.Cadence, ref, index) })
}

func (h *holder) has(c media.Cadence, ref media.Ref, index int) bool {
	if t := h.uneven[ref.Seq]; t != nil && t.trailing.Has(ref.Track()) {
		return index < int(t.parts[ref.Rung])
	}
	_, whole := slices.BinarySearch(h.seqs, ref.Seq)
	return whole || c.At(ref.Seq, index) < h.end
}

// holds tells whether an origin has announced a part.
func (f *feeds) holds(origin string, ref media.Ref, index int) bool {
	e := f.edges[ref.ID()]
	return e != nil && slices.ContainsFunc(e.holders, func(h holder) bool { return h.origin == origin && h.has(e.Cadence, ref, index) })
}

// lacks tells whether an origin has the base of a part, and not its rung. Encoders shed rungs for each origin by itself, so another may have it.
func (f *feeds) lacks(origin string, ref media.Ref, index int) bool {
	e := f.edges[ref.ID()]
	return e != nil && slices.ContainsFunc(e.holders, func(h holder) bool {
		t := h.uneven[ref.Seq]
		return h.origin == origin && t != nil && t.trailing.Has(ref.Track()) && index >= int(t.parts[ref.Rung])
	})
}

// Missing is the rungs of the ladder that a take does not have, and those that one of its seqs lacks or is not getting in time. A take of
// sound alone lacks them all, as pictures.
func (f *feeds) Missing(id media.ID, seq int) media.Tracks {
	take, e := f.Take(id), f.edges[id]
	if take == nil {
		return 0
	} else if media.OfTrack(take.Renditions, 0).Kind == media.Sound {
		return media.RungsOf(f.ladder)
	}
	missing, known := media.AllRungs, false
	for i := 0; e != nil && i < len(e.holders); i++ {
		if rungs, knows := e.holders[i].missing(f.now, take, seq); knows {
			missing, known = missing&rungs, true
		}
	}
	if !known {
		missing = 0
	}
	return media.RungsOf(f.ladder) & (missing | ^take.Tracks(f.ladder)) &^ 1
}

// missingAt tells whether a segment's rung is missing at one origin.
func (f *feeds) missingAt(origin string, ref media.Ref) bool {
	take, e := f.Take(ref.ID()), f.edges[ref.ID()]
	return take != nil && e != nil && slices.ContainsFunc(e.holders, func(h holder) bool {
		rungs, _ := h.missing(f.now, take, ref.Seq)
		return h.origin == origin && rungs.Has(ref.Track())
	})
}

// missing is Missing for one origin, if that knows of the seq.
func (h *holder) missing(now time.Duration, take *directory.Take, seq int) (_ media.Tracks, knows bool) {
	if _, has := slices.BinarySearch(h.seqs, seq); has {
		return h.overdue(seq, func(time.Duration) bool { return true }), true
	} else if take.Kind == media.Live {
		return h.shed(now, take.Cadence.Seq(h.end-1), seq), true
	}
	return 0, false
}

// overdue is the rungs that trail in a seq, and have done so for too long.
func (h *holder) overdue(seq int, long func(since time.Duration) bool) (rungs media.Tracks) {
	if t := h.uneven[seq]; t != nil {
		for rung := range t.trailing.All() {
			if long(t.since[rung]) {
				rungs |= 1 << rung
			}
		}
	}
	return rungs
}

// shed is Missing for one origin's camera. A rung that was missing from the last seq counts as missing from the newest and all after it,
// until a part of it comes.
func (h *holder) shed(now time.Duration, newest, seq int) media.Tracks {
	long := func(since time.Duration) bool { return now >= since+trailsFor }
	missing := h.overdue(min(seq, newest), long)
	if t := h.uneven[newest]; t != nil && seq >= newest {
		for rung := range (t.trailing & h.overdue(newest-1, long)).All() {
			if t.parts[rung] == 0 {
				missing |= 1 << rung
			}
		}
	}
	return missing
}

// Disconnected says that the connection to an origin has ended.
func (f *feeds) Disconnected(origin string) {
	f.Directory.Disconnected(origin)
	for _, e := range f.edges {
		e.holders = slices.DeleteFunc(e.holders, func(h holder) bool { return h.origin == origin })
	}
}
