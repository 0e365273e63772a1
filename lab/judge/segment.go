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

// playedAt is when a part began to play.
func (g *segment) playedAt(part int) float64 {
	if g.inParts() {
		return g.Requested + g.Parts[part][1]/1000
	}
	return g.Played + float64(part)*partS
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
