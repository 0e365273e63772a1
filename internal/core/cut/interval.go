package cut

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// interval is the venue's time from one instant up to another, which is not in it.
type interval struct{ from, to media.Instant }

// dateSlack is the longest gap in which no picture is missing. Dates step by less when they follow a camera's drift, and the least that
// can be lost is a part.
const dateSlack = media.PartTime / 2

func (i interval) empty() bool { return i.to <= i.from }

func (i interval) length() time.Duration { return max(0, i.to.Sub(i.from)) }

// negligible tells whether a gap is only a step of the dates.
func (i interval) negligible() bool { return i.to <= i.from.Add(dateSlack) }

func (i interval) within(other interval) interval {
	return interval{max(i.from, other.from), min(i.to, other.to)}
}

func (i interval) overlaps(other interval) bool { return !i.within(other).empty() }

// hull is the shortest interval that has both.
func (i interval) hull(other interval) interval {
	switch {
	case other.empty():
		return i
	case i.empty():
		return other
	}
	return interval{min(i.from, other.from), max(i.to, other.to)}
}
