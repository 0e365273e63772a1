package catalog

import (
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A replay is kept and copied with the rungs that it was made with. Links are given it with as many as the ladder now has: its own from
// the lowest up, and then its highest again. So no name of a segment ever stands for other bytes.

// refit gives a list by rung a new length.
func refit[T any](byRung []T, rungs int) []T {
	if len(byRung) == 0 {
		return nil
	}
	fitted := make([]T, rungs)
	for rung := range fitted {
		fitted[rung] = byRung[min(rung, len(byRung)-1)]
	}
	return fitted
}

func (c *Catalog) fittedRenditions(d media.Description) []media.Rendition {
	if c.config.Limits.Fits(d) {
		return d.Renditions
	}
	fitted := refit(d.Renditions, len(c.config.Limits.Ladder))
	for rung := len(d.Renditions); rung < len(fitted); rung++ {
		fitted[rung].Signed = c.config.Vouch(media.InitRef(d.ID(), plan.Rung(rung)), fitted[rung].Init)
	}
	return fitted
}

func (c *Catalog) fittedAnnouncement(a media.Announcement) media.Announcement {
	if rungs := len(c.config.Limits.Ladder); len(a.Sizes) != rungs {
		a.Sizes, a.Digests, a.Cuts = refit(a.Sizes, rungs), refit(a.Digests, rungs), refit(a.Cuts, rungs)
	}
	return a
}

// Stored is the segment that has the bytes of one that a link asks for.
func (c *Catalog) Stored(ref media.Ref) media.Ref {
	if s := c.setOf(ref.ID(), ref.Seq); s != nil && ref.Rung <= c.config.Limits.Ladder.Top() {
		ref.Rung = min(ref.Rung, plan.Rung(len(s.Sizes)-1))
	}
	return ref
}
