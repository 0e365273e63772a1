package judge

import (
	"fmt"
	"math"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// played yields every segment that played within its viewing.
func (v *Verdict) played(yield func(*viewing, *segment) bool) {
	for i := range v.viewings {
		for _, g := range v.viewings[i].segments {
			if !yield(&v.viewings[i], g) {
				return
			}
		}
	}
}

func (v *Verdict) readViewings() {
	v.viewings = make([]viewing, len(v.s.Viewings()))
	byTap := map[int]*viewing{}
	v.viewingsOf = map[plan.ViewerID][]scenario.Viewing{}
	for i, w := range v.s.Viewings() {
		v.viewings[i], byTap[w.Event] = newViewing(w), &v.viewings[i]
		v.viewingsOf[plan.ViewerID(w.Viewer)] = append(v.viewingsOf[plan.ViewerID(w.Viewer)], w)
	}
	for i := range v.run.segments {
		g := (*segment)(&v.run.segments[i])
		w := byTap[g.Watch]
		known := w != nil && v.fits(w, g)
		v.require(known, fairPlay, "records fit the scenario", g.String)
		if !known || g.parts() <= g.skipped() {
			continue
		}
		if w.newest = g; g.playedAt(0) < w.EndS {
			v.checkSegment(w, g)
			v.checkParts(w, g)
			w.play(g, v.overtaken(w, g))
		}
	}
	for i := range v.viewings {
		w := &v.viewings[i]
		if v.hostile(*w) && w.Feed.Kind == scenario.Replay { // as if it had played
			w.EndS = min(w.EndS, w.TapS+float64(w.Feed.Segments)*segmentS)
		}
		w.end()
		v.viewedS += w.EndS - w.TapS
	}
}

// overtaken tells whether a viewing in slow motion has fallen out of the origins' window before the segment, and so had to jump.
func (v *Verdict) overtaken(w *viewing, g *segment) bool {
	last := w.last()
	return last != nil && w.Feed.Kind == scenario.Live && w.Speed < 1 && g.playedAt(0)-v.filmed(last.feedSeq()) > v.windowS()
}

// fits tells whether the segment can be one of this viewing's at all.
func (v *Verdict) fits(w *viewing, g *segment) bool {
	return g.Viewer == plan.ViewerID(w.Viewer) && g.Feed == w.Feed.ID && g.Seq >= 0 && g.Rung >= 0 && g.Rung <= v.s.MaxRung(w.Viewer) &&
		g.parts() <= scenario.Parts && min(g.Requested, g.playedAt(0)) >= w.TapS-lagS
}

// checkSegment holds a viewing's next segment to the rules on which one it may be, and when it may be asked for.
func (v *Verdict) checkSegment(w *viewing, g *segment) {
	say := func() string { return fmt.Sprintf("%v; tapped %.3f s", g, w.TapS) }
	v.require(g.Requested >= w.TapS-skewS, fairPlay, "a segment is asked for after the tap", say)
	// A phone that could date its request as early as it liked could also excuse any rung by an old grant.
	v.require(g.playedAt(0)-g.Requested <= requestS+w.waitedBy(g.playedAt(0)), fairPlay, "a segment is asked for at most 10 s before it plays", say)

	last := w.last()
	v.require(g.SkipMs == 0 || g.SkipMs > 0 && (w.Seek || w.Feed.Kind == scenario.Live) && last == nil, fairPlay, "only a seek or a live tap starts within a segment", say)
	if w.Feed.Kind == scenario.Replay {
		inOrder := last == nil && (g.Seq == 0 || w.Seek) || last != nil && last.finished() && g.Seq == last.Seq+1
		v.require(inOrder, fairPlay, "a replay plays in order", say)
		return
	}
	v.require(g.Requested >= v.filmed(g.feedSeq())-segmentS, fairPlay, "a segment is asked for at most 2 s before its filming", say)
	if last == nil && !w.Seek {
		stale := v.appeared[feedSeq{g.Feed, g.Seq + 2}].wholeBefore(w.TapS - slotS)
		v.require(!stale, fairPlay, "a live viewing starts at one of the two newest segments", say)
	}
}

// checkParts holds a viewing's next segment to the rules on when each of its parts may come and play.
func (v *Verdict) checkParts(w *viewing, g *segment) {
	hurry := 1.0
	if w.Feed.Kind == scenario.Live && !w.Rewound && g.inParts() {
		hurry = catchUpSpeed
	}
	inOrder, inBuffer, inTurn := true, true, true
	free, playable := math.Inf(-1), math.Inf(-1) // free is the earliest that the last part can have ended
	if last := w.last(); last != nil {
		free, inTurn = last.playedAt(last.parts()-1)+w.takes(last, last.parts()-1)/hurry, g.Seq > last.Seq
	}
	for part := range min(g.skipped()+1, g.parts()) { // what a seek skips is of no use until its first picture has come
		playable = max(playable, g.doneAt(part))
	}
	appeared := v.appeared[g.feedSeq()]
	for part := range g.parts() {
		done, played := g.doneAt(part), g.playedAt(part)
		playable = max(playable, done)
		inOrder = inOrder && done >= g.Requested && done >= appeared.of(part)-skewS && played >= done-roundingS
		// A segment that comes all at once holds each part for longer than the one before.
		inBuffer = inBuffer && played-playable <= bufferS+float64(part)*partS/w.Speed+skewS
		inTurn = inTurn && played >= free-roundingS
		free = played + w.takes(g, part)/hurry
	}
	v.require(inOrder, fairPlay, "a part is published, asked for and done before it plays", g.String)
	v.require(inBuffer, fairPlay, "a buffer holds 6 s at most", g.String)
	v.require(inTurn, fairPlay, "parts play once, one after another", g.String)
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
		say := g.String
		p := v.origin[g.content()]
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
