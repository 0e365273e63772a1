package camera

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
)

const (
	// datingParts is how many parts a date is judged by: 10 s, which outlasts the burst with which a source begins.
	datingParts = 5 * media.Parts
	// movingTime is for how long a source's first date may move. It leaves a second in which to tell the origins.
	movingTime = ingest.DatingTime - time.Second
	// A source keeps pace once none of paceParts parts in a row is prompter than one before it by over paceError. Up to three
	// parts that waited for their sound come together and are equally prompt, even in a burst, so it takes four.
	paceParts = 4
	paceError = 50 * time.Millisecond
)

// dater works out when a feed's seqs were filmed, from when its parts come. A part can be late but never early, so the
// promptest of the last few says the most. That follows a camera whose clock drifts, and ignores a hiccup.
//
// A source's first date goes by a single part, which is late. So that date is provisional, and moves as prompter parts come. No other
// date ever moves, since a replay may have been cut by it.
//
// Nobody may go by that date while the source is still catching up, when it can be seconds late.
type dater struct {
	dates media.Dates
	zeros []media.Instant // when media time 0 would have been filmed, by each of the last parts since the source came
	// The source came with the seq first, at the instant came. Its date is final once the seq finalAt has begun.
	first, finalAt int
	came           media.Instant
	// catchingUp holds from when the source came until it keeps pace, its date is final, or it drops.
	catchingUp bool
}

// see takes in that the part at a position had been filmed by an instant.
func (d *dater) see(at media.Position, by media.Instant) {
	fresh := len(d.zeros) == 0
	d.zeros = append(d.zeros[max(0, len(d.zeros)+1-datingParts):], by.Add((at + 1).Until(0)))
	if fresh {
		d.first, d.finalAt, d.came, d.catchingUp = at.Seq(), (at + datingParts - 1).Seq(), by, true
	}
	seq, young := at.Seq(), by.Sub(d.came) < movingTime
	switch {
	case d.catchingUp && (d.keepsPace() || seq >= d.finalAt || !young):
		d.catchingUp = false
		d.date(d.first)
	case at.Index() > 0: // origins are told of dates with a seq's first part
	case seq <= d.finalAt && young:
		d.date(d.first)
	default:
		d.date(seq)
	}
}

func (d *dater) keepsPace() bool {
	if len(d.zeros) < paceParts {
		return false
	}
	if before := len(d.zeros) - media.Parts; before > 0 && slices.Min(d.zeros[:before]).Sub(slices.Min(d.zeros)) <= paceError {
		return true // its parts come unevenly, but it has gained nothing in a whole segment
	}
	last := d.zeros[len(d.zeros)-paceParts:]
	for i, zero := range last {
		if zero.Sub(slices.Min(last[i:])) > paceError {
			return false
		}
	}
	return true
}

// date dates a seq by the promptest of the last parts. A source's first seq always gets a date of its own, for later parts to move.
func (d *dater) date(seq int) {
	date := media.Date{Seq: seq, Filmed: slices.Min(d.zeros).Add(media.Position(0).Until(media.PositionOf(seq, 0)))}
	if len(d.zeros) == 1 || !d.dates.Explains(date) {
		d.dates = d.dates.Merge(media.Dates{date})
	}
}

// drop says that the source has gone, so what its parts showed no longer holds.
func (d *dater) drop() {
	if d.catchingUp {
		d.date(d.first)
	}
	d.zeros, d.catchingUp = nil, false
}
