package judge

import (
	"fmt"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// segment is a viewer's record of one segment, read part by part. A segment that was played whole reads as ten parts
// that all came together and played at normal speed, so one set of rules serves both kinds of viewer.
type segment record.Segment

// inParts tells whether the viewer played it part by part.
func (g *segment) inParts() bool { return len(g.Parts) > 0 }

// parts is how many of its parts began to play.
func (g *segment) parts() int {
	if g.inParts() {
		return len(g.Parts)
	}
	return scenario.Parts
}

// finished tells whether all of its parts began to play.
func (g *segment) finished() bool { return g.parts() == scenario.Parts }

// doneAt is when a part was whole and checked.
func (g *segment) doneAt(part int) float64 {
	if g.inParts() {
		return g.Requested + g.Parts[part][0]/1000
	}
	return g.Done
}

// playedAt is when a part began to play. Those that a seek skipped count as playing, for no time, with the first that was shown.
func (g *segment) playedAt(part int) float64 {
	if g.inParts() {
		return g.Requested + g.Parts[min(max(part, g.skipped()), len(g.Parts)-1)][1]/1000
	}
	return g.Played + float64(part)*partS
}

// skipped is how many of its parts were not shown at all.
func (g *segment) skipped() int { return int(g.SkipMs / (1000 * partS)) }

// shownS is how much of a part was shown, in media time.
func (g *segment) shownS(part int) float64 {
	return min(max(float64(part+1)*partS-g.SkipMs/1000, 0), partS)
}

// mediaAt is the media time that was on the screen at t, if no later segment was by then.
func (g *segment) mediaAt(t, speed float64) float64 {
	part := g.parts() - 1
	for part > g.skipped() && g.playedAt(part) > t {
		part--
	}
	leftS := max(0, g.shownS(part)-(t-g.playedAt(part))*speed)
	return float64(g.Seq)*segmentS + float64(part+1)*partS - leftS
}

// arrived is when all of the parts that played were in hand. They need not come in order.
func (g *segment) arrived() float64 {
	latest := g.doneAt(0)
	for part := range g.Parts {
		latest = max(latest, g.doneAt(part))
	}
	return latest
}

func (g *segment) feedSeq() feedSeq { return feedSeq{g.Feed, g.Seq} }

// content names the bytes that played.
func (g *segment) content() content { return content{g.feedSeq(), g.Rung, g.parts()} }

func (g *segment) grant() plan.ID { return plan.ID{Epoch: g.Epoch, Slot: g.Slot} }

func (g *segment) String() string {
	text := fmt.Sprintf("viewer %d, %v: asked %.3f s, done %.3f s, played %.3f s, grant %v of rung %d, %d bytes from %v",
		g.Viewer, g.content(), g.Requested, g.arrived(), g.playedAt(0), g.grant(), g.GrantedRung, g.Bytes, g.Links)
	if g.inParts() {
		text += fmt.Sprintf(", parts done and played %.1f ms after it was asked", g.Parts)
	}
	return text
}
