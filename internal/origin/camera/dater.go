package camera

import (
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// datingParts is how many parts a date is judged by: 10 s, which outlasts the burst with which a source begins.
const datingParts = 5 * media.Parts

// dater works out when a feed's seqs were filmed, from when its parts come. A part can be late but never early, so the
// promptest of the last few says the most. That follows a camera whose clock drifts, and ignores a hiccup.
type dater struct {
	dates media.Dates
	zeros []media.Instant // when media time 0 would have been filmed, by each of the last parts since the source came
}

// see takes in that the part at a position had been filmed by an instant.
func (d *dater) see(at media.Position, by media.Instant) {
	d.zeros = append(d.zeros[max(0, len(d.zeros)+1-datingParts):], by.Add((at + 1).Until(0)))
	if at.Index() > 0 { // origins are told of dates with a seq's first part
		return
	}
	dateOf := func(seq int) media.Date {
		return media.Date{Seq: seq, Filmed: slices.Min(d.zeros).Add(media.Position(0).Until(media.PositionOf(seq, 0)))}
	}
	if n := len(d.dates); n > 0 && !d.dates.Explains(dateOf(at.Seq())) && media.PositionOf(d.dates[n-1].Seq, 0) > at-media.Position(len(d.zeros)) {
		d.dates = d.dates.Merge(media.Dates{dateOf(d.dates[n-1].Seq)}) // the newest date went by parts that were all late
	}
	if date := dateOf(at.Seq()); !d.dates.Explains(date) {
		d.dates = d.dates.Merge(media.Dates{date})
	}
}

// drop says that the source has gone, so what its parts showed no longer holds.
func (d *dater) drop() { d.zeros = nil }
