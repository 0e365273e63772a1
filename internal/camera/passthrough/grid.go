package passthrough

import (
	"cmp"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// grid says where one segment's parts begin, at all rungs.
type grid struct {
	media.Cadence
	period time.Duration // the segment's time by the source's stamps
	// frames is how many the lead usually has in a segment. Short parts begin with one of those, so that each frame keeps its length.
	// It is 0 if parts begin evenly.
	frames int
}

// fewestFrames keeps a part's start within the 45 ms of its time that an origin allows.
const fewestFrames = 45

// start is how many ticks into the segment a part begins.
func (g grid) start(index int) int {
	if g.frames == 0 {
		return int(SegmentTicks) * index / g.Parts()
	}
	return int(SegmentTicks) * g.FramesBefore(index, g.frames) / g.frames
}

// nextGrid has the shortest parts that every picture has a frame for. A change begins a new take, so they get shorter only with room to spare.
func (c *Cutter) nextGrid() grid {
	g, slowest := grid{Cadence: c.Cadence, period: cmp.Or(c.lead.period, plan.SegmentTime)}, c.lead
	for _, p := range c.rungs {
		if p != nil && p.usual > slowest.usual {
			slowest = p
		}
	}
	for g.Cadence != media.Usual && (slowest.usual > g.PartTime()*19/20 || g.Cadence > c.grid.Cadence && slowest.usual > g.PartTime()*17/20) {
		g.Cadence, _ = media.CadenceOf(g.Parts() / 2)
	}
	if g.Cadence != c.Cadence {
		c.Warn("a picture has too few frames for the feed's live_delay_s, so its delay is longer: set the encoder to 25 frames a second or more", "picture", slowest)
	}
	if frames := int((g.period + c.lead.usual/2) / max(c.lead.usual, 1)); g.Cadence != media.Usual && frames >= fewestFrames {
		g.frames = frames
	}
	return g
}
