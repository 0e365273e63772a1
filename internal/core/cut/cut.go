// Package cut decides which footage a replay is made of. It does no I/O: what the origins hold and how long the cut has waited go in, and
// the footage, what it lacks and whether to look again come out.
//
// A cut is of an interval of the venue's time, the play. Any camera may have holes in it, and several takes, and each origin may hold
// something else. A replay can never be made longer afterwards, and the window soon drops the rest. So:
//
//   - The play is what was asked for, whatever any camera holds. With no end it runs up to now, even if the lead has died (now.go).
//   - An angle has all that one origin holds of the play, from every take of its camera, in the order filmed (splice.go).
//   - That origin is the one with the most of it, among those that can make the lead. A lead that has none of the play gives its place
//     to the camera that has the most (decide.go).
//   - Every instant of the play is, for every camera, either in its angle or in a Lack, which says why. Footage that is kept by a
//     provisional or a doubted date is in both (lack.go).
//   - A play that ends in the future is waited for, if the window can hold all of it.
//   - The cut waits, for a bounded time, while that can give it more of the play, a better date or the outcome of a pending doubt, and costs it none of the play.
package cut

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	// MaxAngles is the most cameras that a replay is cut from, besides its own.
	MaxAngles = 15
	// DatingTime is the longest that a date may be provisional.
	DatingTime = 10 * time.Second
	// GoodFor is how long an origin can still cut what it has listed, since it keeps one segment more than its window.
	GoodFor = plan.SegmentTime
	// MostAhead is the longest that a cut waits for its play to end. A later end is more likely a slip of the hand.
	MostAhead = 5 * time.Minute
	// arrivalTime is the longest that pictures are waited for, beyond a request's Delay. An encoder that sends whole segments to one
	// origin needs a segment's time, and so may the copy to the other.
	arrivalTime = 2*plan.SegmentTime + copyTime
	// pendingTime is the longest that an encoder's word on late parts is waited for, once they have come.
	pendingTime = 2 * time.Second
	// copyTime is how long origins that are in touch take to copy what only one of them has.
	copyTime = time.Second
)

// The kinds of refusal. Each error of this package is one of them, by errors.Is.
var (
	ErrInvalid   = errors.New("invalid")
	ErrUnknown   = errors.New("unknown")
	ErrNoFootage = errors.New("no footage")
)

type refusal struct {
	error
	text string
}

func (r refusal) Error() string { return r.text }
func (r refusal) Unwrap() error { return r.error }

func refuse(kind error, format string, args ...any) error {
	return refusal{kind, fmt.Sprintf(format, args...)}
}

// Request asks for a play.
type Request struct {
	// Feed is the camera that fans are to see first, and Angles the others. Nil means all.
	Feed   string
	Angles []string
	// InVenue says that Feed is one of the venue's cameras, and so no slip of the hand if no origin has a take of it.
	InVenue bool
	// Expected names the cameras that nil Angles stands for, even if no origin has a take of them.
	Expected []string
	// Without From the play starts Seconds before its end, and without To it ends now.
	From, To media.Instant
	Seconds  int
	// ToNow keeps a play of only Seconds from ending early, with the lead's newest whole segment.
	ToNow bool
	// Delay is how long the pictures of the venue's slowest camera take to reach their encoder.
	Delay time.Duration
	// Window is how much of each camera the origins keep.
	Window time.Duration
	// Asked is when the request was made, by the clock of whoever settles it, or zero.
	Asked media.Instant
}

func (r Request) check() error {
	switch {
	case (r.From == 0) != (r.Seconds > 0), r.Seconds < 0, min(r.From, r.To) < 0, max(r.From, r.To) > media.MaxInstant:
		return refuse(ErrInvalid, "give either from, in milliseconds of Unix time, or 1 or more seconds")
	case r.To != 0 && r.To <= r.From:
		return refuse(ErrInvalid, "the end must be after the start")
	}
	return nil
}

// Decision is the best cut that can be made so far.
type Decision struct {
	// Angles has each camera's footage in the order in which it plays. The lead's is first.
	Angles [][]Span
	Lacks  []Lack
	// From and To are the play's, or zero if it has no dates.
	From, To media.Instant
	// Err says why there are no Angles.
	Err error
	// Wait says that a later look may do better.
	Wait bool
	// Ahead, unless it is zero, is how long the play has yet to last. Nothing else has been decided.
	Ahead time.Duration
}

// Cutter follows one request from look to look.
type Cutter struct {
	Request
	end *end // nil until a look has had the lead
	// last is the choice at the last look, which so many origins answered.
	last     choice
	lastAt   time.Duration
	answered int
	// arrivingAt is the last look at which some of the play was still on its way.
	arrivingAt time.Duration
	// endedAt is when the play ended, if that was after the request. All other times count from then.
	endedAt time.Duration
}

// Look decides by what each origin that has answered holds, so long after the request was made.
func (c *Cutter) Look(origins []Origin, waited time.Duration) Decision {
	if err := c.check(); err != nil {
		return Decision{Err: err}
	}
	l, err := newLook(c.Request, origins)
	if err != nil {
		return Decision{Err: err}
	}
	if ahead := l.ahead(); ahead > 0 && c.end == nil {
		c.endedAt = waited + ahead
		return Decision{Wait: true, Ahead: ahead}
	}
	c.endedAt = min(c.endedAt, waited)
	if waited -= c.endedAt; c.To != 0 {
		c.end = &end{instant: c.To}
	} else if c.end == nil {
		c.end = new(l.findNow())
	}
	chosen, err := l.choose(*c.end)
	arriving := func(camera string) bool { return l.arriving(chosen, camera, c.Delay+arrivalTime-waited) }
	leaving := len(origins) >= c.answered && l.leaving(c.last)     // and not just missing with its origin
	if leaving && waited-c.lastAt < GoodFor && !arriving(l.lead) { // the end of the play from the lead is worth more than its start
		return c.last.decision()
	}
	c.last, c.lastAt, c.answered = chosen, waited, len(origins)
	copying := waited < copyTime && slices.ContainsFunc(chosen.lacks, func(lack Lack) bool { return lack.Why == Apart })
	dating := waited < DatingTime && l.dating(chosen)
	d := chosen.decision()
	if d.Wait = slices.ContainsFunc(l.cameras, arriving); d.Wait {
		c.arrivingAt = waited
	}
	pending := waited < c.arrivingAt+pendingTime && slices.ContainsFunc(l.all, chosen.hasPending)
	d.Err, d.Wait = err, d.Wait || copying || dating || pending
	return d
}

// ahead is how long a play has yet to last, by the cameras' own time, or zero if it is not to be waited for.
func (l look) ahead() time.Duration {
	var now media.Instant
	for _, t := range l.all {
		if newest := t.footage().extent().to; newest != 0 {
			now = max(now, newest.Add(t.Silence))
		}
	}
	ahead := l.To.Sub(now)
	if now == 0 || ahead <= plan.SegmentTime || ahead > MostAhead || l.play(end{instant: l.To}).length() > l.Window {
		return 0
	}
	return ahead - plan.SegmentTime/2 // the last of it is waited for as any pictures on their way are
}

func (c choice) decision() Decision {
	d := Decision{Lacks: c.lacks, From: c.play.from, To: c.play.to}
	for _, camera := range c.cameras {
		if spans := c.angles[camera].spans(); camera == c.lead {
			d.Angles = slices.Insert(d.Angles, 0, spans)
		} else if spans != nil {
			d.Angles = append(d.Angles, spans)
		}
	}
	return d
}

// arriving tells whether a camera is on the air and can, in the time that is left, bring the chosen origin the end of the play. That origin
// can then confirm every angle. If none has any of the play, none is chosen, and one that has later pictures shows that none will come.
func (l look) arriving(c choice, camera string, left time.Duration) bool {
	takes, held := l.all.of(camera), c.origin.of(camera)
	if c.origin == nil {
		held = takes
	}
	if left <= 0 || held.footage().extent().to >= c.play.to {
		return false
	}
	return slices.ContainsFunc(takes, Take.onAir) && c.play.to <= takes.footage().extent().to.Add(left)
}

// dating tells whether a choice depends on a provisional date that an encoder may still make final.
func (l look) dating(c choice) bool {
	return slices.ContainsFunc(l.all, func(t Take) bool {
		replaced := !t.onAir() && l.all.of(t.Camera).filming().FullName != t.FullName
		return slices.Contains(l.cameras, t.Camera) && t.Silence < DatingTime && !replaced && c.dependsOnGuess(t)
	})
}

// hasPending tells whether the play has parts of a take that its encoder is about to doubt, or to vouch for.
func (c choice) hasPending(t Take) bool {
	pending := media.Doubts{Pending: t.Doubts.Pending}
	return t.onAir() && doubtsOf(t, pending.All(), c.angles[t.Camera], c.play) != nil
}

// leaving tells whether some of the play that an earlier choice has is no longer in the window. An origin keeps it for a moment more.
func (l look) leaving(c choice) bool {
	for _, t := range l.all {
		held := t.footage()
		left := func(old clip) bool {
			return old.take == t.FullName && old.seq < held[0].seq && old.time().overlaps(c.play)
		}
		if len(held) > 0 && slices.ContainsFunc(c.angles[t.Camera], left) {
			return true
		}
	}
	return false
}
