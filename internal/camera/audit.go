package camera

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

const (
	// mostError is how far a date may be off before a cut must say so.
	mostError = 100 * time.Millisecond
	// hiccupParts is how many of the parts with which a source ends may be late for that reason alone, since ffmpeg held them until then.
	hiccupParts = 4
	// hiccupTime is for how long parts may keep coming late before they are doubted. Until then they are pending.
	hiccupTime = hiccupParts * media.PartTime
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
// A date may also be later than earlier parts and the stamps put it, since the dater takes a lasting delay for lost time. That is doubted until
// the camera catches up or connects anew. One with no stamps hides every loss and every error of its rate, so it is doubted only for a minute.
//
// A date that has never been sure is moved once it proves late. Any other stays, since viewers and cuts have relied on it.
type audit struct {
	arrivals []arrival
	source   int           // counts them
	skipped  time.Duration // by how much the stamps are ahead of the positions
	unsure   bool          // the source itself says that the parts that now come cannot be dated exactly
	counted  bool          // it has no stamps
	baseline baseline      // of this source
	doubts   media.Doubts
}

type arrival struct {
	at       media.Position
	by       media.Instant
	source   int
	skipped  time.Duration
	unsure   bool
	waited   bool          // it was in a backlog. So it is doubted, but prompter parts can still date it.
	baseline time.Duration // its zero by then

	// As of the last review:
	date    media.Instant // zero if it has none
	tooLate time.Duration // by how much that is later than its bound
	sure    bool
	wasSure bool // some review has not doubted it
}

// see takes in that the part at a position had been filmed by an instant. It tells whether that may change the doubts at once.
func (a *audit) see(at media.Position, by media.Instant, dates media.Dates, waited bool) (news bool) {
	p := arrival{at: at, by: by, source: a.source, skipped: a.skipped, unsure: a.unsure, waited: waited}
	news = len(a.arrivals) > 0 && a.arrivals[len(a.arrivals)-1].doubtful() != p.doubtful()
	if !p.doubtful() && !a.counted {
		a.baseline.see(p.latest())
	}
	p.baseline, p.date = a.baseline.zero, dates.FilmedAt(media.Position(0).Until(at))
	a.arrivals = append(a.arrivals[max(0, len(a.arrivals)+1-auditedParts):], p)
	return news || a.doubts.Pending != 0 || a.firstLate() != 0
}

// behind tells whether the source has been late for a whole round of its baseline.
func (a *audit) behind() bool { return exceeds(a.baseline.last, a.baseline.zero) }

// doubtFrom doubts for good the parts that have come from a position on.
func (a *audit) doubtFrom(at media.Position) {
	for i := len(a.arrivals) - 1; i >= 0 && a.arrivals[i].at >= at; i-- {
		a.arrivals[i].unsure = true
	}
}

// backlogFrom says that the parts from a position on, whose date was provisional until now, were all in a backlog.
func (a *audit) backlogFrom(at media.Position) {
	for i := len(a.arrivals) - 1; i >= 0 && a.arrivals[i].at >= at; i-- {
		a.arrivals[i].waited, a.arrivals[i].wasSure = true, false
	}
}

func (p arrival) doubtful() bool { return p.unsure || p.waited }

// zero is when the stamps would have been at 0, in Unix time, if the part began at some instant.
func (p arrival) zero(began media.Instant) time.Duration {
	return began.Sub(0) + p.at.Until(0) - p.skipped
}

// latest is the zero by which the part had no delay.
func (p arrival) latest() time.Duration { return p.zero(p.by.Add(-media.PartTime)) }

// firstLate is the position from which all parts have come later than their dates say, or 0.
func (a *audit) firstLate() (at media.Position) {
	for _, p := range slices.Backward(a.arrivals) {
		if p.source != a.source || p.date == 0 || p.by.Sub(p.date) <= media.PartTime+mostError {
			break
		}
		at = p.at
	}
	return at
}

// review brings the doubts up to date.
func (a *audit) review(dates media.Dates) media.Doubts {
	for i := range a.arrivals {
		if p := &a.arrivals[i]; len(dates) > 0 && p.at.Seq() >= dates[0].Seq { // a take keeps only its newest dates
			p.date = dates.FilmedAt(media.Position(0).Until(p.at))
		}
	}
	for rest := a.arrivals; len(rest) > 0; {
		count, _ := slices.BinarySearchFunc(rest, rest[0].source+1, func(p arrival, source int) int { return p.source - source })
		judge(rest[:count], rest[0].source != a.source)
		rest = rest[count:]
	}
	var doubted []media.Stretch // the newest first
	for i, p := range slices.Backward(a.arrivals) {
		switch n := len(doubted); {
		case p.sure:
		case n == media.MaxDoubts, n > 0 && doubted[n-1].From == a.arrivals[i+1].at:
			doubted[n-1].From = p.at
		case i+1 == len(a.arrivals) && p.source == a.source:
			doubted = append(doubted, media.Stretch{From: p.at, To: media.Ongoing})
		default:
			doubted = append(doubted, media.Stretch{From: p.at, To: p.at + 1})
		}
	}
	slices.Reverse(doubted)
	a.revise(doubted)
	return a.doubts
}

// judge holds the dates of one source's parts against the later parts, and then against the earlier ones.
func judge(parts []arrival, ended bool) {
	bound, hiccup := parts[len(parts)-1].latest(), promptestNow(parts, ended)
	for i := range slices.Backward(parts) {
		p := &parts[i]
		bound, hiccup = min(bound+partDrift, p.latest()), hiccup+partDrift
		p.tooLate = p.zero(p.date) - bound
		p.sure = !p.doubtful() && (p.zero(p.date)-min(bound, hiccup)).Abs() <= mostError
	}
	for i := range parts {
		p := &parts[i]
		if bound = min(bound+partDrift, p.latest()); i <= max(0, len(parts)-catchUpParts) {
			bound = p.latest()
		}
		p.sure = p.date == 0 || p.sure && p.zero(p.date) <= bound+mostError && !exceeds(p.zero(p.date), p.baseline)
		p.wasSure = p.wasSure || p.sure
	}
}

// promptestNow is the earliest zero by a source's newest parts. They are judged as one, so that a hiccup is over before it is doubted.
func promptestNow(parts []arrival, ended bool) time.Duration {
	newest := parts[len(parts)-1]
	least := newest.latest()
	for i, p := range slices.Backward(parts) {
		if least = min(least, p.latest()); ended && len(parts)-i > hiccupParts || !ended && newest.by.Sub(p.by) >= hiccupTime {
			break
		}
	}
	return least
}

// revise keeps a stretch as it is while its start is forgotten, since each change is news for every fan.
func (a *audit) revise(doubted []media.Stretch) {
	pending := a.firstLate()
	if len(doubted) > 0 {
		oldest := a.arrivals[0].at
		if was := a.doubts.Stretches; len(was) > 0 && was[0].Has(oldest) && doubted[0].Has(oldest) {
			doubted[0].From = was[0].From
		}
		if doubted[len(doubted)-1].To == media.Ongoing && pending >= doubted[len(doubted)-1].From {
			pending = 0
		}
	}
	if !slices.Equal(doubted, a.doubts.Stretches) || pending != a.doubts.Pending {
		a.doubts = media.Doubts{Revision: a.doubts.Revision + 1, Stretches: doubted, Pending: pending}
	}
}

// corrections are the dates that the last review has proved late, and that may still move.
func (a *audit) corrections(dates media.Dates) (moved media.Dates) {
	for _, p := range a.arrivals {
		if !p.wasSure && !p.unsure && p.tooLate > mostError && slices.Contains(dates, media.Date{Seq: p.at.Seq(), Filmed: p.date}) {
			moved = append(moved, media.Date{Seq: p.at.Seq(), Filmed: p.date.Add(-p.tooLate)})
		}
	}
	return moved
}
