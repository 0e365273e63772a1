package cut

import (
	"errors"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// LookPastBlackouts is Look for a cut that may have no footage of a blackout. To it, a camera that is blacked out is off the air.
func (c *Cutter) LookPastBlackouts(origins []Origin, waited time.Duration) Decision {
	limits, cameras := map[string]media.Position{}, map[string]bool{}
	for _, t := range slices.Concat(origins...) { // one origin's word is enough, since another may have yet to hear of it
		if limit, known := limits[t.FullName]; t.BlackedOutFrom != nil && (!known || *t.BlackedOutFrom < limit) {
			limits[t.FullName], cameras[t.Camera] = *t.BlackedOutFrom, true
		}
	}
	shown := make([]Origin, len(origins))
	for i, o := range origins {
		for _, t := range o {
			if limit, limited := limits[t.FullName]; !limited {
				shown[i] = append(shown[i], t)
			} else if t = t.upTo(limit); len(t.footage()) > 0 {
				shown[i] = append(shown[i], t)
			}
		}
	}
	d := c.Look(shown, waited)
	if cameras[c.Feed] && (errors.Is(d.Err, ErrNoFootage) || errors.Is(d.Err, ErrUnknown)) {
		d.Err = refuse(ErrNoFootage, "%s was blacked out at that time: only a cut that overrides the blackout can have its footage", c.Feed)
	}
	d.Lacks = slices.Clone(d.Lacks)
	for i, lack := range d.Lacks {
		filming := slices.ContainsFunc(slices.Concat(shown...), func(t Take) bool {
			_, limited := limits[t.FullName]
			return t.Camera == lack.Camera && t.onAir() && !limited
		})
		if cameras[lack.Camera] && !(filming && lack.Why == Late) && (lack.Why.OfFootage() || lack.Why == Unknown) {
			d.Lacks[i].Why = BlackedOut
		}
	}
	return d
}

// upTo is a take as if its camera had gone off the air at some position.
func (t Take) upTo(end media.Position) Take {
	partial := map[int]int{}
	for _, c := range t.footage() {
		if parts := min(c.parts, int(end-media.PositionOf(c.seq, 0))); 0 < parts && parts < media.Parts {
			partial[c.seq] = parts
		}
	}
	t.Seqs = filter(t.Seqs, func(seq int) bool { return media.PositionOf(seq, 0) < end })
	if t.Partial = partial; end < t.End {
		t.Silence, t.End = t.Silence+min(end.Until(t.End), time.Hour), end
	}
	t.FinalAt, t.Doubts.Pending = 0, 0 // its encoder has been refused, and will revise nothing
	return t
}
