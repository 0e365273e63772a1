package cut

import (
	"fmt"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// Lack is a stretch of the play that one camera's angle does not show, or may not.
type Lack struct {
	Camera string `json:"camera"`
	// From and To are zero if there are no dates to tell them by.
	From media.Instant `json:"from,omitempty"`
	To   media.Instant `json:"to,omitempty"`
	Why  Reason        `json:"why"`
}

// Reason says to an operator why an angle lacks some of a play.
type Reason string

// The reasons for a Lack.
const (
	TooOld      Reason = "the origins hold nothing older"
	OffAir      Reason = "it was off the air"
	Restarted   Reason = "its encoder restarted"
	Lost        Reason = "that video did not reach the origins"
	Late        Reason = "that video had not arrived yet"
	Undated     Reason = "its footage has no capture time"
	LeadUndated Reason = "the first camera's footage has no capture time"
	Provisional Reason = "its capture time is a first guess, which is usually late"
	Doubted     Reason = "the capture time of its pictures or its sound is not certain"
	Apart       Reason = "only an origin that could not save it has that video"
	Unknown     Reason = "no origin has dated video of such a camera"
	TooMany     Reason = "a replay has no room for more angles"
	Split       Reason = "its encoder came back with other settings, so that video is in a further angle"
	NotSaved    Reason = "no origin that answered has saved it"
	BlackedOut  Reason = "it was blacked out"
	Unheard     Reason = "no origin that answered has that video, but another may: if it can be reached, cut again there"
)

// OfDates tells whether the footage is there, and only its dates are in doubt.
func (r Reason) OfDates() bool { return r == Provisional || r == Doubted }

// OfFootage tells whether it explains why the origins hold no such video.
func (r Reason) OfFootage() bool {
	return slices.Contains([]Reason{TooOld, OffAir, Restarted, Lost, Late}, r)
}

func (l Lack) String() string {
	verb, what := "lacks", "some of the play"
	if l.Why.OfDates() {
		verb = "may be out of step for"
	}
	if l.To != 0 {
		what = fmt.Sprintf("%.1f s, from %v to %v", float64(l.To-l.From)/1000, l.From, l.To)
	}
	return fmt.Sprintf("%s %s %s: %s", l.Camera, verb, what, l.Why)
}

// lacksOf lists, in order, what an angle lacks of a play. takes is all that the origins hold of its camera, and leftOut the reason if
// they have more than the angle.
func lacksOf(takes Origin, angle footage, play interval, leftOut Reason) (lacks []Lack) {
	add := func(gap interval, why Reason) { lacks = append(lacks, Lack{takes[0].Camera, gap.from, gap.to, why}) }
	addHeld := func(gap interval) {
		if !gap.empty() {
			add(gap, leftOut)
		}
	}
	held := takes.footage()
	for _, gap := range slices.DeleteFunc(angle.gaps(play), angle.stepsOver) {
		for _, nowhere := range held.gaps(gap) {
			if addHeld(interval{gap.from, nowhere.from}); !held.stepsOver(nowhere) {
				add(nowhere, whyNone(takes, nowhere))
			}
			gap.from = nowhere.to
		}
		addHeld(gap)
	}
	return lacks
}

// whyNone says why no origin has a dated picture of a gap, by the clips on either side of it.
func whyNone(takes Origin, gap interval) Reason {
	held := takes.footage()
	before, after := held.around(gap)
	undated := slices.ContainsFunc(held, func(c clip) bool { return !c.dated() && (c.follows(before) || after.follows(c)) })
	onAir := slices.ContainsFunc(takes, Take.onAir)
	switch {
	case !after.dated() && !onAir && !undated:
		return OffAir
	case undated, held.extent().empty():
		return Undated
	case !after.dated():
		return Late
	case !before.dated():
		return TooOld
	case before.take != after.take:
		return Restarted
	case before.finished && after.follows(before): // the encoder numbered nothing in between
		return OffAir
	}
	return Lost
}

func (c clip) follows(other clip) bool { return c.take == other.take && c.seq == other.seq+1 }

// around finds the dated clips that are nearest to a gap. Either is zero if there is none.
func (f footage) around(gap interval) (before, after clip) {
	for _, c := range f {
		if end := c.time().to; before.time().to < end && end <= gap.from {
			before = c
		}
		if c.from >= gap.to && (!after.dated() || c.from < after.from) {
			after = c
		}
	}
	return before, after
}

// doubtful is the time that a take's footage may show while its newest date is provisional. It is empty once that is final.
func (t Take) doubtful() interval {
	if len(t.Dates) == 0 || t.FinalAt == 0 || t.End > media.PositionOf(t.FinalAt, 0) {
		return interval{}
	}
	guess := t.Dates[len(t.Dates)-1].Filmed
	if guess == media.Undated {
		return interval{}
	}
	return interval{guess.Add(-DatingTime), t.footage().extent().to} // a date moves by less than the video that it is judged by
}

// doubtsOf lists what an angle shows of a play from some stretches of a take.
func doubtsOf(t Take, stretches []media.Stretch, angle footage, play interval) (lacks []Lack) {
	for _, s := range stretches {
		var shown interval
		for _, c := range filter(angle, func(c clip) bool { return c.take == t.FullName && c.dated() }) {
			start := media.PositionOf(c.seq, 0)
			doubted := interval{c.from.Add(start.Until(s.From)), c.from.Add(start.Until(s.To))}
			shown = shown.hull(doubted.within(c.time()).within(play))
		}
		if !shown.empty() {
			lacks = append(lacks, Lack{t.Camera, shown.from, shown.to, Doubted})
		}
	}
	return lacks
}
