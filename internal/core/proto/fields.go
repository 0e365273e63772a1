package proto

import (
	"math"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	maxNameBytes = 128
	maxSeq       = 1 << 48
)

func rung(c *coder, r *plan.Rung) { upTo(c, r, plan.MaxRungs-1) }

func cadence(c *coder, parts *media.Cadence) { upTo(c, parts, media.MaxParts) }

func tracks(c *coder, set *media.Tracks) { upTo(c, set, media.AllTracks) }

func take(c *coder, t *media.Take) { upTo(c, t, media.MaxTake) }

func linkID(c *coder, id *plan.LinkID) { upTo(c, id, math.MaxUint16) }

func edgeID(c *coder, id *plan.EdgeID) { upTo(c, id, math.MaxUint16) }

func planID(c *coder, id *plan.ID) {
	upTo(c, &id.Epoch, math.MaxUint64)
	upTo(c, &id.Slot, math.MaxUint64)
}

// report leaves out the viewer, whom the link knows from the ticket, and the paths' measurements, which travel in a Roster.
func report(c *coder, r *plan.Report) {
	upTo(c, &r.Phase, plan.Playing)
	rung(c, &r.MaxRung)
	upTo(c, &r.Speed, plan.QuarterSpeed)
	rung(c, &r.Held)
	count(c, &r.BufferMs)
	count(c, &r.WaitedMs)
	list(c, &r.Paths, plan.MaxPaths, func(c *coder, p *plan.Path) {
		linkID(c, &p.Link)
		upTo(c, &p.State, plan.Elsewhere)
		count(c, &p.SignalKbps)
	})
	seal(c, &r.Seal)
}

// grant leaves out the viewer.
func grant(c *coder, g *plan.Grant) {
	rung(c, &g.Rung)
	rung(c, &g.Base)
	flag(c, &g.Tight)
	flag(c, &g.Waiting)
	list(c, &g.Split, plan.MaxPaths, func(c *coder, s *plan.Share) {
		linkID(c, &s.Link)
		count(c, &s.Kbps)
	})
}
