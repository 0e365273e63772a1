package camera

import (
	"math"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

const (
	// mostError is how far a date may be off before a cut must say so.
	mostError = 100 * time.Millisecond
	// hiccupParts is how many of a source's newest parts are judged together, so that a hiccup is over before it is doubted.
	hiccupParts = media.Parts / 2
	// partDrift is the most that a camera's clock gains in a part. One that stamps 30 pictures a second as 29.97 gains that.
	partDrift = media.PartTime / 1000
	// catchUpParts is a minute: twice the default window, so that footage from around a loss is doubted for as long as it can be cut.
	catchUpParts = 30 * media.Parts
	// auditedParts is ten minutes, which no window exceeds.
	auditedParts = 300 * media.Parts
)

// audit holds a feed's dates against all that has arrived since they were given. A date must soon be final, and may then prove doubtful.
//
// A part was filmed before it came, and before any later part came by at least as much as their stamps differ. The tightest of these bounds
// is the best that is known of it. A date that is later than that is wrong. One that is earlier is right only if the camera has been
// delayed ever since, and has not lost that time instead, which nothing shows. Either is doubted.
//
// A date may also be later than earlier parts and the stamps put it, since the dater takes a lasting delay for lost time. That is doubted for
// as long as the camera can be expected to catch up. After that it is like any camera on a slow route.
type audit struct {
	arrivals []arrival
	source   int           // counts them
	skipped  time.Duration // by how much the stamps are ahead of the positions
	unsure   bool          // the source itself says that the parts that now come cannot be dated exactly
	doubts   media.Doubts
}

type arrival struct {
	at      media.Position
	by      media.Instant
	source  int
	skipped time.Duration
	unsure  bool
	date    media.Instant // zero if it has none
}

// see takes in that the part at a position had been filmed by an instant.
func (a *audit) see(at media.Position, by media.Instant) {
	a.arrivals = append(a.arrivals[max(0, len(a.arrivals)+1-auditedParts):], arrival{at: at, by: by, source: a.source, skipped: a.skipped, unsure: a.unsure})
}

// zero is when the stamps would have been at 0, in Unix time, if the part began at some instant.
func (p arrival) zero(began media.Instant) time.Duration {
	return began.Sub(0) + p.at.Until(0) - p.skipped
}

// review brings the doubts up to date.
func (a *audit) review(dates media.Dates) media.Doubts {
	var stretches []media.Stretch // the newest first
	var bound, lately time.Duration
	var recent int // where the last catchUpParts of a source begin
	for i, p := range slices.Backward(a.arrivals) {
		if i+1 == len(a.arrivals) || a.arrivals[i+1].source != p.source {
			recent = max(0, i+1-catchUpParts)
			bound, lately = promptest(a.arrivals[max(0, i+1-hiccupParts):i+1]), promptest(a.arrivals[recent:i+1])+catchUpParts*partDrift
		}
		bound = min(bound+partDrift, promptest(a.arrivals[i:i+1]))
		if len(dates) > 0 && p.at.Seq() >= dates[0].Seq { // a take keeps only its newest dates
			a.arrivals[i].date = dates.FilmedAt(media.Position(0).Until(p.at))
		}
		date := a.arrivals[i].date
		if date == 0 || !p.unsure && (p.zero(date)-bound).Abs() <= mostError && (i < recent || p.zero(date) <= lately+mostError) {
			continue
		}
		if n := len(stretches); n == media.MaxDoubts || n > 0 && stretches[n-1].From == a.arrivals[i+1].at {
			stretches[n-1].From = p.at
		} else {
			stretches = append(stretches, media.Stretch{From: p.at, To: p.at + 1})
		}
		if i+1 == len(a.arrivals) { // and so is the rest of its seq, which comes before the next review
			stretches[0].To = media.PositionOf(p.at.Seq()+1, 0)
		}
	}
	if slices.Reverse(stretches); !slices.Equal(stretches, a.doubts.Stretches) {
		a.doubts = media.Doubts{Revision: a.doubts.Revision + 1, Stretches: stretches}
	}
	return a.doubts
}

// promptest is the earliest zero by those of some arrivals that are of the last one's source.
func promptest(arrivals []arrival) time.Duration {
	least := time.Duration(math.MaxInt64)
	for _, p := range arrivals {
		if p.source == arrivals[len(arrivals)-1].source {
			least = min(least, p.zero(p.by.Add(-media.PartTime)))
		}
	}
	return least
}
