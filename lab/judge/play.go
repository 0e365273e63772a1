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

type feedSeq struct {
	feed string
	seq  int
}

type segmentName struct {
	feedSeq
	rung plan.Rung
}

func (n segmentName) String() string { return fmt.Sprintf("%s seq %d rung %d", n.feed, n.seq, n.rung) }

func nameOf(g *record.Segment) segmentName { return segmentName{feedSeq{g.Feed, g.Seq}, g.Rung} }

func describe(g *record.Segment) string {
	return fmt.Sprintf("viewer %d, %v: asked %.3f s, done %.3f s, played %.3f s, grant %v of rung %d, %d bytes from %v",
		g.Viewer, nameOf(g), g.Requested, g.Done, g.Played, grantOf(g), g.GrantedRung, g.Bytes, g.Links)
}

func grantOf(g *record.Segment) plan.ID { return plan.ID{Epoch: g.Epoch, Slot: g.Slot} }

// viewing is one of the scenario's viewings, with what played in it. A replay's EndS is when it really ended.
type viewing struct {
	scenario.Viewing
	segments []*record.Segment
	waitS    float64
}

// played yields every segment that played within its viewing.
func (v *Verdict) played(yield func(*viewing, *record.Segment) bool) {
	for i := range v.viewings {
		for _, g := range v.viewings[i].segments {
			if !yield(&v.viewings[i], g) {
				return
			}
		}
	}
}

func (v *Verdict) readOrigins() {
	v.origin, v.appeared = map[segmentName]*record.Published{}, map[feedSeq]float64{}
	owners := map[string]segmentName{}
	for i := range v.run.published {
		p := &v.run.published[i]
		name := segmentName{feedSeq{p.Feed, p.Seq}, p.Rung}
		say := func() string { return fmt.Sprintf("%s published %v at %.2f s, %d bytes", p.Node, name, p.T, p.Bytes) }
		known := p.Seq >= 0 && p.Rung >= 0 && p.Rung <= v.s.Ladder.Top()
		if v.require(known, fairPlay, "records fit the scenario", say); !known {
			continue
		}
		other, again := v.origin[name]
		v.require(!again || other.SHA256 == p.SHA256, integrity, "origins agree", say)
		owner, used := owners[p.SHA256]
		v.require(!used || owner == name || v.Baseline != "", fairPlay, "a segment has content of its own", say)
		v.require(math.Abs(float64(p.Bytes-v.s.SegmentBytes(p.Seq, p.Rung))) <= 1, fairPlay, "a segment has its size", say)
		v.origin[name], owners[p.SHA256] = p, name

		if _, ok := v.appeared[name.feedSeq]; ok {
			continue
		}
		v.appeared[name.feedSeq] = p.T
		feed, _ := v.s.Feed(p.Feed)
		v.require(feed.ReadyS == 0 || p.T >= feed.ReadyS-skewS, fairPlay, "a replay exists only once it is ready", say)
	}
}

// dateFilming dates each live feed by the segment that was published the most promptly during the evening, and holds
// the others to that. So a late origin cannot make the screens seem nearer to the camera.
func (v *Verdict) dateFilming() {
	v.filming = map[string]float64{}
	for name, at := range v.appeared {
		began := at - segmentS*float64(name.seq+1)
		if earliest, dated := v.filming[name.feed]; at >= 0 && (!dated || began < earliest) {
			v.filming[name.feed] = began
		}
	}
	for _, name := range slices.SortedFunc(maps.Keys(v.appeared), func(a, b feedSeq) int {
		return cmp.Or(cmp.Compare(a.seq, b.seq), cmp.Compare(a.feed, b.feed))
	}) {
		const earlyS = 0.05
		at, due := v.appeared[name], v.filmed(name)+segmentS
		feed, _ := v.s.Feed(name.feed)
		onTime := (due < 0 || at >= due-earlyS) && (at < 0 || at <= due+lagS)
		v.require(onTime || feed.Kind != scenario.Live, fairPlay, "a live feed publishes as it is filmed",
			func() string {
				return fmt.Sprintf("%s seq %d was due at %.2f s, and came at %.2f s", name.feed, name.seq, due, at)
			})
	}
}

// filmed is when a live feed's camera began on a segment.
func (v *Verdict) filmed(name feedSeq) float64 {
	return v.filming[name.feed] + segmentS*float64(name.seq)
}

func (v *Verdict) readViewings() {
	v.viewings = make([]viewing, len(v.s.Viewings()))
	byTap := map[int]*viewing{}
	for i, w := range v.s.Viewings() {
		v.viewings[i].Viewing, byTap[w.Event] = w, &v.viewings[i]
	}
	for i := range v.run.segments {
		g := &v.run.segments[i]
		w := byTap[g.Watch]
		known := w != nil && plan.ViewerID(w.Viewer) == g.Viewer && w.Feed.ID == g.Feed && g.Rung >= 0 && g.Rung <= v.s.MaxRung(w.Viewer) &&
			g.Seq >= 0 && min(g.Requested, g.Played) >= w.TapS-lagS
		v.require(known, fairPlay, "records fit the scenario", func() string { return describe(g) })
		if !known || g.Played >= w.EndS {
			continue
		}
		v.checkPlay(w, g)
		w.segments = append(w.segments, g)
		if w.Feed.Kind == scenario.Replay && g.Seq == w.Feed.Segments-1 {
			w.EndS = min(w.EndS, g.Played+segmentS)
		}
	}
	for i := range v.viewings {
		w := &v.viewings[i]
		if v.hostile(*w) && w.Feed.Kind == scenario.Replay { // as if it had played
			w.EndS = min(w.EndS, w.TapS+float64(w.Feed.Segments)*segmentS)
		}
		v.viewedS += w.EndS - w.TapS
	}
}

// checkPlay holds a viewing's next segment to the rules of play.
func (v *Verdict) checkPlay(w *viewing, g *record.Segment) {
	say := func() string { return fmt.Sprintf("%s; tapped %.3f s", describe(g), w.TapS) }
	v.require(g.Requested >= w.TapS-skewS, fairPlay, "a segment is asked for after the tap", say)
	v.require(g.Done >= g.Requested && g.Done >= v.appeared[feedSeq{g.Feed, g.Seq}]-skewS && g.Played >= g.Done-roundingS,
		fairPlay, "a segment is published, asked for and done before it plays", say)
	v.require(g.Played <= g.Done+bufferS+skewS, fairPlay, "a buffer holds 6 s at most", say)
	if w.Feed.Kind == scenario.Replay {
		next := 0
		if n := len(w.segments); n > 0 {
			next = w.segments[n-1].Seq + 1
		}
		v.require(g.Seq == next, fairPlay, "a replay plays in order", say)
	} else {
		v.require(g.Requested >= v.filmed(feedSeq{g.Feed, g.Seq})-segmentS, fairPlay, "a segment is asked for at most 2 s before its filming", say)
	}
	if n := len(w.segments); n > 0 {
		last := w.segments[n-1]
		v.require(g.Seq > last.Seq && g.Played >= last.Played+segmentS-roundingS, fairPlay, "segments play once, one after another", say)
	} else if w.Feed.Kind == scenario.Live {
		newer, exists := v.appeared[feedSeq{g.Feed, g.Seq + 2}]
		v.require(!exists || newer >= w.TapS-slotS, fairPlay, "a live viewing starts at one of the two newest segments", say)
	}
}

func (v *Verdict) checkBytes() {
	v.keptBytes = map[string]int{}
	var multipath tally
	var kept, wasted int
	for _, g := range v.played {
		var pieces, links int
		for link, bytes := range g.Links {
			v.keptBytes[link] += bytes
			pieces, links = pieces+bytes, links+min(bytes, 1)
		}
		say := func() string { return describe(g) }
		p := v.origin[nameOf(g)]
		v.require(p != nil && len(p.SHA256) == 64 && p.SHA256 == g.SHA256 && p.Bytes == g.Bytes, integrity, "a segment's length and digest are the origin's", say)
		v.require(pieces == g.Bytes, integrity, "its pieces add up to its length", say)
		multipath.add(links > 1)
		kept, wasted = kept+g.Bytes, wasted+g.Wasted
	}
	v.Measures["segments"] = float64(multipath.all)
	v.Measures["multipath"] = multipath.share()
	v.Measures["waste"] = over(wasted, kept)
	v.Measures["mean_gbit_s"] = float64(kept) / v.s.DurationS * 8e-9
}
