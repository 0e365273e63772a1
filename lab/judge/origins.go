package judge

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// paddingBytes is how far the end of a part may be from where the scenario's shares put it.
const paddingBytes = 64

type feedSeq struct {
	feed string
	seq  int
}

// content names the bytes of a segment's first so many parts, at one rung.
type content struct {
	feedSeq
	rung  plan.Rung
	parts int
}

func (c content) String() string {
	name := fmt.Sprintf("%s seq %d rung %d", c.feed, c.seq, c.rung)
	if c.parts != scenario.Parts {
		name += fmt.Sprintf(" up to part %d", c.parts-1)
	}
	return name
}

// appearance is when each part of a segment was first published, by any origin and at any rung. It ends with the last
// part that was.
type appearance []float64

// with takes in that the first so many parts had been published at t.
func (a appearance) with(parts int, t float64) appearance {
	for part := range min(parts, len(a)) {
		a[part] = min(a[part], t)
	}
	for len(a) < parts {
		a = append(a, t)
	}
	return a
}

// of is when the part appeared. One that never did is left to promise 2, and sets no bound on anything else.
func (a appearance) of(part int) float64 {
	if part >= len(a) {
		return math.Inf(-1)
	}
	return a[part]
}

// wholeBefore tells whether all of the segment had been published before t.
func (a appearance) wholeBefore(t float64) bool {
	return len(a) == scenario.Parts && a[scenario.Parts-1] < t
}

// readOrigins takes in all that the origins published, whole or in parts.
func (v *Verdict) readOrigins() {
	v.origin, v.appeared = map[content]*record.Published{}, map[feedSeq]appearance{}
	owners := map[string]content{} // by digest
	for i := range v.run.parts {
		v.readPublished(&v.run.parts[i].Published, v.run.parts[i].Part+1, owners)
	}
	for i := range v.run.published {
		v.readPublished(&v.run.published[i], scenario.Parts, owners)
	}
}

func (v *Verdict) readPublished(p *record.Published, parts int, owners map[string]content) {
	if p.Feed == scenario.ShortReplay && v.run.hostilePercent > 0 { // which no honest fan watches
		return
	}
	name := content{feedSeq{p.Feed, p.Seq}, p.Rung, parts}
	say := func() string { return fmt.Sprintf("%s published %v at %.2f s, %d bytes", p.Node, name, p.T, p.Bytes) }
	known := p.Seq >= 0 && p.Rung >= 0 && p.Rung <= v.s.Ladder.Top() && parts >= 1 && parts <= scenario.Parts
	v.require(known, fairPlay, "records fit the scenario", say)
	if !known {
		return
	}
	other, again := v.origin[name]
	v.require(!again || other.SHA256 == p.SHA256, integrity, "origins agree", say)
	owner, used := owners[p.SHA256]
	v.require(!used || owner == name || v.Baseline != "", fairPlay, "a segment has content of its own", say)

	offBytes := math.Abs(float64(p.Bytes - v.s.PartsBytes(p.Seq, p.Rung, parts)))
	v.require(offBytes <= 1 || parts < scenario.Parts && offBytes <= paddingBytes, fairPlay, "a segment has its size", say)
	feed, _ := v.s.Feed(p.Feed)
	v.require(feed.ReadyS == 0 || p.T >= feed.ReadyS-skewS, fairPlay, "a replay exists only once it is ready", say)
	_, dated := v.run.starts[0].Filming[p.Feed]
	v.require(dated || parts == scenario.Parts || feed.Kind != scenario.Live, fairPlay, "the runner dates a feed that is published in parts", say)

	v.origin[name], owners[p.SHA256] = p, name
	v.appeared[name.feedSeq] = v.appeared[name.feedSeq].with(parts, p.T)
}

// dateFilming dates each live feed by the runner's word, or by the part that was published the most promptly during the
// evening if that is earlier. So neither a late origin nor an early one can make the screens seem nearer to the camera.
func (v *Verdict) dateFilming() {
	v.filming = map[string]float64{}
	maps.Copy(v.filming, v.run.starts[0].Filming)
	for name, appeared := range v.appeared {
		for part, at := range appeared {
			began := at - segmentS*float64(name.seq) - partS*float64(part+1)
			if earliest, dated := v.filming[name.feed]; at >= 0 && (!dated || began < earliest) {
				v.filming[name.feed] = began
			}
		}
	}
}

// filmed is when a live feed's camera began on a segment.
func (v *Verdict) filmed(name feedSeq) float64 {
	return v.filming[name.feed] + segmentS*float64(name.seq)
}

// checkFilming holds the live feeds to their cameras: no part of the evening comes early, and no segment late.
func (v *Verdict) checkFilming() {
	const earlyS = 0.05
	for _, name := range slices.SortedFunc(maps.Keys(v.appeared), func(a, b feedSeq) int {
		return cmp.Or(cmp.Compare(a.seq, b.seq), cmp.Compare(a.feed, b.feed))
	}) {
		if feed, _ := v.s.Feed(name.feed); feed.Kind != scenario.Live {
			continue
		}
		for part, at := range v.appeared[name] {
			due := v.filmed(name) + partS*float64(part+1)
			early := due >= 0 && at < due-earlyS
			late := part == scenario.Parts-1 && at >= 0 && at > due+lagS
			v.require(!early && !late, fairPlay, "a live feed publishes as it is filmed", func() string {
				return fmt.Sprintf("%s seq %d part %d was due at %.2f s, and came at %.2f s", name.feed, name.seq, part, due, at)
			})
		}
	}
}
