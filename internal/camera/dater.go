package camera

import (
	"cmp"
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
)

// dater works out when a feed's seqs were filmed, from when its parts come. A part can be late but never early, so the
// promptest of the last few says the most. That follows a camera whose clock drifts, and ignores a hiccup.
//
// A source's first date goes by a single part, which is late. So that date is provisional, and moves as prompter parts come. It moves
// no other, since a replay may have been cut by it. A source that returns late from an outage counts as new: only the next seconds show
// whether it catches up, or was off the air for longer than its stamps say.
type dater struct {
	dates media.Dates
	zeros []media.Instant // when media time 0 would have been filmed, by each of the last parts since the source came
	// doubted is how many of those are from before a late return. They count only if its provisional date is cut short.
	doubted int
	// The source came with the seq first, at the instant came. Its date is final once the seq finalAt has begun.
	first, finalAt int
	came           media.Instant
	moving         bool // that date was provisional at the last part
	// steady says that since the source came, its parts have grown no prompter over a whole segment. Until then they may be a relay's store.
	steady bool
	// gains says that its newest date is final, though it is still sending a backlog from before any date.
	gains bool
	// starved says that its pictures have long been waiting for the encoder. So what makes them later is known to be no lost time.
	starved bool
	// backlog says that no part was prompt while its first date was provisional, and that they have not come evenly since.
	backlog bool
	// received, unless nil, gives a date that follows from when the source's first bytes came, and whether those were no store. The date may be zero.
	received func() (_ media.Date, prompt bool)
	// punctual says that its parts keep to a timetable, so that their first date is final at once.
	punctual bool
	// stated, unless zero, is when media time 0 was filmed by what the source states of the newest part. It outranks the zeros.
	stated media.Instant
}

// exact tells whether the dates do not rest on how promptly the parts come.
func (d *dater) exact() bool { return d.punctual || d.stated != 0 }

// see takes in that the part at a position had been filmed by an instant.
func (d *dater) see(at media.Position, by media.Instant) {
	fresh, forgotten := len(d.zeros) == d.doubted, max(0, len(d.zeros)+1-datingParts)
	d.zeros, d.doubted = append(d.zeros[forgotten:], by.Add((at+1).Until(0))), max(0, d.doubted-forgotten)
	if fresh {
		d.first, d.finalAt, d.came = at.Seq(), (at + datingParts - 1).Seq(), by
	}
	d.steady = d.exact() || d.steady && !fresh || d.keepsPace()
	seq, young := at.Seq(), by.Sub(d.came) < movingTime
	wasMoving := d.moving
	if d.moving = young && seq < d.finalAt; wasMoving && !d.moving {
		if d.backlog = d.neverPrompt(); d.backlog {
			d.dateByBytes(false)
		}
	} else {
		d.backlog = d.backlog && !d.moving && !d.exact() && (d.starved || !d.comesEvenly())
	}
	if at.Index() > 0 { // origins are told of dates with a seq's first part
		return
	}
	if d.gains = false; seq == d.finalAt && d.catchesUp() {
		d.doubted = 0
	}
	if young && seq <= d.finalAt {
		seq = d.first
	} else if d.stated == 0 && (d.starved || d.backlog || d.catchesUp()) && d.filmed(seq) > d.dates.FilmedAt(media.Position(0).Until(at)) {
		return
	}
	was := d.dates.FilmedAt(media.Position(0).Until(at))
	d.date(seq, fresh)
	d.gains = !d.moving && !d.steady && d.dates.FilmedAt(media.Position(0).Until(at)) < was
}

func (d *dater) keepsPace() bool {
	zeros := d.zeros[d.doubted:]
	split := len(zeros) - media.Parts
	return split > 0 && slices.Min(zeros[:split]).Sub(slices.Min(zeros[split:])) <= 2*media.DateError
}

// catchesUp tells whether the parts have grown prompter over each of the last two segments. Then they have a backlog, and the stamps say more than they do.
func (d *dater) catchesUp() bool {
	zeros := d.zeros[d.doubted:]
	for range 2 {
		split := len(zeros) - media.Parts
		if split <= 0 || slices.Min(zeros[:split]).Sub(slices.Min(zeros[split:])) <= 2*media.DateError {
			return false
		}
		zeros = zeros[:split]
	}
	return true
}

// neverPrompt tells whether, as a first date becomes final, nothing has shown any of its parts to be prompt. They have been waiting for the
// encoder, or have grown prompter all along, or later with each segment.
func (d *dater) neverPrompt() bool {
	var promptest []media.Instant
	for segment := range slices.Chunk(d.zeros[d.doubted:], media.Parts) {
		promptest = append(promptest, slices.Min(segment))
	}
	falls := len(promptest) > 1
	for i := 1; i < len(promptest); i++ {
		falls = falls && promptest[i].Sub(promptest[i-1]) > 2*media.DateError
	}
	return !d.exact() && (d.starved || !d.steady || falls)
}

// comesEvenly tells whether the promptest parts of the start, the middle and the end of the last three segments agree.
func (d *dater) comesEvenly() bool {
	const span = 3 * media.Parts / 2
	if len(d.zeros) < 2*span {
		return false
	}
	var promptest []media.Instant
	for _, back := range []int{span, span + span/2, 2 * span} {
		promptest = append(promptest, slices.Min(d.zeros[len(d.zeros)-back:][:span]))
	}
	return slices.Max(promptest).Sub(slices.Min(promptest)) <= mostError/2
}

// filmed is when a seq began, as stated or else by the promptest of the last parts.
func (d *dater) filmed(seq int) media.Instant {
	return cmp.Or(d.stated, slices.Min(d.zeros[d.doubted:])).Add(media.Position(0).Until(media.PositionOf(seq, 0)))
}

// date dates a seq. A fresh source always gets a date, for later parts to move.
func (d *dater) date(seq int, fresh bool) {
	date := media.Date{Seq: seq, Filmed: d.filmed(seq), Stated: d.stated != 0}
	if fresh || !d.dates.Explains(date) {
		d.dates = d.dates.Merge(media.Dates{date})
	}
}

// drop says that the source has gone, so what its parts showed no longer holds. If its date was still provisional, nothing tells how late
// they were: parts that are all late leave ffmpeg at the same instants as those of a source that was filmed later. So its date is in doubt.
// It has none if neither its parts nor its bytes have shown any backlog to be over, since it may then be seconds late.
func (d *dater) drop() {
	if d.endDoubt(); d.moving && (d.exact() || len(d.zeros) > 2*media.Parts && d.keepsPace()) {
		d.date(d.first, false)
	} else if d.moving && !d.dateByBytes(true) {
		d.dates = d.dates.Merge(media.Dates{{Seq: d.first, Filmed: media.Undated}})
	}
	d.zeros, d.moving = nil, false
}

// dateByBytes dates a source's first seq, if its bytes tell more than its parts.
func (d *dater) dateByBytes(needsPrompt bool) bool {
	if d.received == nil {
		return false
	}
	date, prompt := d.received()
	if date.Filmed == 0 || date.Seq != d.first || needsPrompt && !prompt {
		return false
	}
	d.dates = d.dates.Merge(media.Dates{date})
	return true
}

// shift says that the seqs from the next on are filmed so much later. Only the newest date can be provisional, so one that still is ends as at a drop.
func (d *dater) shift(later time.Duration) {
	if d.endDoubt(); d.moving {
		d.drop()
	}
	for i, zero := range d.zeros {
		d.zeros[i] = zero.Add(later)
	}
}

// doubt follows a shift that may have been too small.
func (d *dater) doubt() { d.doubted = len(d.zeros) }

// endDoubt goes by the stamps if the parts have had no time to prove them wrong. Otherwise a camera on a congested route, which loses pictures
// and is late again and again, would never be dated.
func (d *dater) endDoubt() {
	if !d.moving {
		d.zeros, d.doubted = d.zeros[d.doubted:], 0
	} else if d.doubted > 0 {
		d.doubted, d.moving, d.came = 0, false, 0
		d.date(d.first, false)
	}
}
