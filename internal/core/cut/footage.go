package cut

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/catalog"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// Take is what one origin holds of one run of a camera's encoder.
type Take struct {
	Camera, FullName string
	// Seqs are those that are finished. Partial has the number of parts with video in each that ended short, or is unfinished.
	Seqs    []int
	Partial map[int]int
	// End is the position after the newest part, and Silence that part's age.
	End     media.Position
	Silence time.Duration
	Dates   media.Dates
	FinalAt int
	Doubts  media.Doubts
	// BlackedOutFrom, unless nil, is the first position of footage of a blackout.
	BlackedOutFrom *media.Position
}

// Origin is all that one origin holds. Of a camera's takes, the one that fans see comes first.
type Origin []Take

// Span is some parts of a camera's take, from the start of a seq.
type Span struct {
	Feed     string `json:"feed"`
	FirstSeq int    `json:"first_seq"`
	Parts    int    `json:"parts"`
}

func (t Take) onAir() bool { return t.End > 0 && catalog.OnAir(t.Silence) }

// clip is the first parts of one seq. A picture can be decoded only from its seq's key frame on, so all footage is made of clips.
type clip struct {
	take       string
	seq, parts int
	finished   bool
	from       media.Instant // zero if it is undated
}

func (c clip) dated() bool { return c.from != 0 }

// time is empty if the clip is undated.
func (c clip) time() interval {
	if !c.dated() {
		return interval{}
	}
	return interval{c.from, c.from.Add(time.Duration(c.parts) * media.PartTime)}
}

// footage is clips of one camera, in the order in which they play.
type footage []clip

func (t Take) footage() (all footage) {
	parts := map[int]int{t.End.Seq(): t.End.Index()}
	for _, seq := range t.Seqs {
		parts[seq] = media.Parts
	}
	maps.Copy(parts, t.Partial)
	for _, seq := range slices.Sorted(maps.Keys(parts)) {
		if _, finished := slices.BinarySearch(t.Seqs, seq); parts[seq] > 0 {
			all = append(all, clip{t.FullName, seq, parts[seq], finished, t.Dates.FilmedAt(media.Position(0).Until(media.PositionOf(seq, 0)))})
		}
	}
	return all
}

// filter returns a copy with only the elements to keep.
func filter[S ~[]E, E any](all S, keep func(E) bool) S {
	return slices.DeleteFunc(slices.Clone(all), func(e E) bool { return !keep(e) })
}

// last is the zero clip if there is none.
func (f footage) last() clip {
	if len(f) == 0 {
		return clip{}
	}
	return f[len(f)-1]
}

// extent runs from the first dated picture to the end of the last. It is empty if there is none.
func (f footage) extent() (all interval) {
	for _, c := range f {
		all = all.hull(c.time())
	}
	return all
}

// gaps lists, in order, the stretches of an interval of which the footage has no dated picture.
func (f footage) gaps(of interval) (gaps []interval) {
	for _, c := range slices.SortedFunc(slices.Values(f), func(a, b clip) int { return cmp.Compare(a.from, b.from) }) {
		if c.time().overlaps(of) {
			gaps, of.from = append(gaps, interval{of.from, c.from}), c.time().to
		}
	}
	return slices.DeleteFunc(append(gaps, of), interval.empty)
}

// stepsOver tells whether a gap in the footage is only a step of its dates, and not the edge of a longer one.
func (f footage) stepsOver(gap interval) bool {
	around := interval{gap.from.Add(-dateSlack), gap.to.Add(dateSlack)}
	return len(slices.DeleteFunc(f.gaps(around), interval.negligible)) == 0
}

// covers is how much of an interval the footage shows.
func (f footage) covers(of interval) time.Duration {
	of = of.within(f.extent())
	shown := of.length()
	for _, gap := range f.gaps(of) {
		shown -= gap.length()
	}
	return shown
}

// has tells whether the footage has all of a clip's parts.
func (f footage) has(c clip) bool {
	return slices.ContainsFunc(f, func(own clip) bool { return own.seq == c.seq && own.take == c.take && own.parts >= c.parts })
}

// spans joins the clips that follow each other in one take.
func (f footage) spans() (spans []Span) {
	var before clip
	for _, c := range f {
		if !before.finished || before.take != c.take || before.seq+1 != c.seq {
			spans = append(spans, Span{Feed: c.take, FirstSeq: c.seq})
		}
		span := &spans[len(spans)-1]
		span.Parts, before = int(media.PositionOf(c.seq-span.FirstSeq, c.parts)), c
	}
	return spans
}

// of lists one camera's takes.
func (o Origin) of(camera string) Origin {
	return filter(o, func(t Take) bool { return t.Camera == camera })
}

func (o Origin) take(fullName string) Take {
	if i := slices.IndexFunc(o, func(t Take) bool { return t.FullName == fullName }); i >= 0 {
		return o[i]
	}
	return Take{}
}

// footage is that of each take in turn.
func (o Origin) footage() (all footage) {
	for _, t := range o {
		all = append(all, t.footage()...)
	}
	return all
}

// hasDates tells whether any of the takes' encoders says when it films.
func (o Origin) hasDates() bool {
	return slices.ContainsFunc(o, func(t Take) bool { return len(t.Dates) > 0 })
}

// merge is what the origins hold between them. It also gives each of them all that any knows of a take's dates, since one may be a
// moment behind another, or cut off.
func merge(origins []Origin) (all Origin, each []Origin) {
	for _, t := range slices.Concat(origins...) {
		if i := slices.IndexFunc(all, func(known Take) bool { return known.FullName == t.FullName }); i >= 0 {
			all[i] = all[i].with(t)
		} else {
			all = append(all, t)
		}
	}
	for _, o := range origins {
		o = slices.Clone(o)
		for i, t := range o {
			o[i].Dates = all.take(t.FullName).Dates
		}
		each = append(each, o)
	}
	return all, each
}

// with adds what another origin holds of the same take.
func (t Take) with(other Take) Take {
	parts := map[int]int{}
	for _, c := range (Origin{t, other}).footage() {
		parts[c.seq] = max(parts[c.seq], c.parts)
	}
	if other.End > t.End {
		t.End, t.Silence = other.End, other.Silence
	}
	t.Seqs, t.Partial = slices.Compact(slices.Sorted(slices.Values(slices.Concat(t.Seqs, other.Seqs)))), parts
	t.Dates, t.FinalAt = t.Dates.Merge(other.Dates), max(t.FinalAt, other.FinalAt)
	if other.Doubts.Revision > t.Doubts.Revision {
		t.Doubts = other.Doubts
	}
	return t
}
