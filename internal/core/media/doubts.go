package media

import (
	"cmp"
	"slices"
)

// A date is within 0.1 s of the truth, or is provisional, or its footage is in the take's Doubts. An encoder declares a doubt before the
// first part that it is about, and a replay has the doubts of its footage. So whoever aligns two angles can tell if they may be out of step.

const (
	// MaxDoubts bounds the stretches of a take's Doubts.
	MaxDoubts = 16
	// Ongoing is the end of a stretch that has not ended.
	Ongoing Position = MaxSeq * Parts
)

// Stretch is the parts of a take from one position up to another.
type Stretch struct {
	From Position `json:"from"`
	To   Position `json:"to"`
}

// Has tells whether a part is in the stretch.
func (s Stretch) Has(at Position) bool { return s.From <= at && at < s.To }

// Doubts names the footage of a take whose dates may be wrong, for its pictures or its sound. Its encoder may learn better, so of two
// values the one with the higher Revision holds. A value is never changed, so it may be shared.
type Doubts struct {
	Revision  int       `json:"revision"`
	Stretches []Stretch `json:"stretches,omitempty"`
	// Pending, unless 0, is the first of a live take's newest parts, which have come late. Within a second or so they have caught up,
	// or are a stretch. Every hiccup of a network brings that, so cuts wait for the outcome, and fans are not told.
	Pending Position `json:"pending,omitempty"`
}

// Valid tells whether all is in range, and the stretches are in order.
func (d Doubts) Valid() bool {
	var end Position
	for _, s := range d.Stretches {
		if s.From < end || s.To <= s.From {
			return false
		}
		end = s.To
	}
	return 0 <= d.Revision && d.Revision <= MaxSeq && len(d.Stretches) <= MaxDoubts && 0 <= d.Pending && max(end, d.Pending) <= Ongoing
}

// All is the stretches, with what is pending.
func (d Doubts) All() []Stretch {
	if d.Pending == 0 {
		return d.Stretches
	}
	return DoubtsOf(d.Stretches, []Stretch{{d.Pending, Ongoing}}).Stretches
}

// Placed is what is doubted of so many seqs from the first on, if those become a replay's from at on.
func (d Doubts) Placed(first, length, at int) (placed []Stretch) {
	from, to, shift := PositionOf(first, 0), PositionOf(first+length, 0), PositionOf(at-first, 0)
	for _, s := range d.All() {
		if s.From < to && from < s.To {
			placed = append(placed, Stretch{max(s.From, from) + shift, min(s.To, to) + shift})
		}
	}
	return placed
}

// DoubtsOf joins stretches into a replay's doubts. Those only grow, so their revision is their number of parts, on every origin alike.
func DoubtsOf(lists ...[]Stretch) (d Doubts) {
	for _, s := range slices.SortedFunc(slices.Values(slices.Concat(lists...)), func(a, b Stretch) int { return cmp.Compare(a.From, b.From) }) {
		if n := len(d.Stretches); n == MaxDoubts || n > 0 && s.From <= d.Stretches[n-1].To {
			d.Stretches[n-1].To = max(d.Stretches[n-1].To, s.To)
		} else {
			d.Stretches = append(d.Stretches, s)
		}
	}
	for _, s := range d.Stretches {
		d.Revision += int(s.To - s.From)
	}
	return d
}
