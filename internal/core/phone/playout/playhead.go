// Package playout says when each part of a viewing plays, and how far behind the camera that should be.
package playout

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

const (
	// leastPace is the percentage of its time that a part takes while a live viewing catches up. Nobody notices a tenth faster.
	leastPace = 91
	// Stalls raise a viewer's aim by up to mostRaise. It comes back by one second in aimFade seconds.
	mostRaise, aimFade = plan.SegmentTime / 2, 60
)

// Playhead is how far the player has been given parts, and so when each later one must be there.
type Playhead struct {
	// Feed describes the take. Until a link has said which that is, parts count from the segment at which the viewing starts, at the usual cadence.
	Feed    proto.Feed
	Rewound bool // it does not catch up with the camera
	Cued    bool // it was given its take, and its start
	stuck   int  // for how many segments on end it has had too little in hand to catch up
	Screen  screen
	// Next is the first part that it has not been given, and due is when it needs that: the end of the last one, or the tap.
	Next          media.PartNumber
	Due, PartTime time.Duration
	Started       bool
	Stalls        time.Duration // since the segment's first part began to play
	// lost is all the time that it has stalled, less the picture that it has left out.
	lost time.Duration
	// The parts from cut to the end of its segment are left out (see trim). It is 0 if none are.
	Cut media.PartNumber
	// These are a seek's. Lead is the media time from next on that is not to be shown.
	Lead  time.Duration
	Speed plan.Speed
}

// New needs its first part at some time.
func New(due time.Duration, speed plan.Speed) Playhead {
	return Playhead{Due: due, Speed: speed, PartTime: speed.Stretch(media.Usual.PartTime())}
}

// Seq is the segment of the next part.
func (h *Playhead) Seq() int { return h.Feed.Seq(h.Next) }

// Index is the next part's place in its segment.
func (h *Playhead) Index() int { return h.Feed.Index(h.Next) }

// Describe replaces Feed. At another cadence, the playhead goes to the start of its segment.
func (h *Playhead) Describe(feed proto.Feed) {
	if feed.Cadence != h.Feed.Cadence {
		h.Next, h.Cut, h.PartTime = feed.At(h.Seq(), 0), 0, h.Speed.Stretch(feed.PartTime())
	}
	h.Feed = feed
}

// Start is the first part of the segment that is so many after the playhead's.
func (h *Playhead) Start(i int) media.PartNumber { return h.Feed.At(h.Seq()+i, 0) }

// Kept is how many of that segment's parts are not cut.
func (h *Playhead) Kept(i int) media.PartNumber {
	return h.Feed.At(1, 0) - h.leftOut(h.Start(i+1)) + h.leftOut(h.Start(i))
}

// Plays is when a part will play if there is no further stall.
func (h *Playhead) Plays(now time.Duration, at media.PartNumber) time.Duration {
	return max(h.Due, now) + time.Duration(at-h.Next-h.leftOut(at))*h.PartTime - h.Speed.Stretch(h.Lead)
}

// leftOut is how many of the parts before one are cut.
func (h *Playhead) leftOut(at media.PartNumber) media.PartNumber {
	if h.Cut == 0 {
		return 0
	}
	return min(max(at-h.Cut, 0), media.PartNumber(h.Feed.Parts()-h.Feed.Index(h.Cut)))
}

// pace sets the speed of the segment that is about to begin, from how much further behind the camera it is than it should be.
func (h *Playhead) pace(excess time.Duration) {
	h.PartTime = h.Speed.Stretch(max(h.Feed.PartTime()-max(excess, 0)/time.Duration(h.Feed.Parts()), h.Feed.PartTime()*leastPace/100))
}

// Step moves on by one part, and returns when that plays. A part with no bytes takes no time.
func (h *Playhead) Step(now time.Duration, empty bool) (plays time.Duration) {
	plays = max(h.Due, now)
	h.Stalls += plays - h.Due
	if h.Started {
		h.lost = max(0, h.lost+plays-h.Due)
	} else {
		h.lost = 0
	}
	if index := h.Index(); index == 0 || index == h.Feed.Parts()-1 {
		h.Stalls = 0
	}
	skip := min(h.Lead, h.Feed.PartTime())
	h.Next, h.Due, h.Lead = h.Next+1, plays, h.Lead-skip
	if !empty && skip < h.Feed.PartTime() {
		h.Due, h.Started = plays+h.PartTime-h.Speed.Stretch(skip), true
	}
	h.Screen.add(now, stint{h.Feed.Take, h.Feed.Time(h.Next), h.Feed.PartTime(), plays, h.Due, h.PartTime})
	if h.Next == h.Cut {
		h.Next, h.Cut, h.Stalls = h.Start(1), 0, 0
	}
	return plays
}

// Jump moves to the start of a seq.
func (h *Playhead) Jump(seq int) {
	h.lost -= max(0, h.Feed.Time(h.Feed.At(seq, 0)-h.Next))
	h.Next, h.Stalls, h.Lead, h.Cut = h.Feed.At(seq, 0), 0, 0, 0
}

// IsCut tells whether a part is left out.
func (h *Playhead) IsCut(at media.PartNumber) bool { return h.leftOut(at+1) > h.leftOut(at) }

// Aim is how far behind the camera this viewer should be: the venue's setting, and more if its paths have been poor.
type Aim struct{ Venue, raised, raisedAt time.Duration }

// Extra is what stalls have added.
func (a *Aim) Extra(now time.Duration) time.Duration {
	return max(0, a.raised-(now-a.raisedAt)/aimFade)
}

// At is the aim at some time.
func (a *Aim) At(now time.Duration) time.Duration {
	return min(max(a.Venue, proto.LeastLiveDelay)+a.Extra(now), proto.MostBuffer)
}

// furthest is the most that the aim can be.
func (a *Aim) furthest() time.Duration { return max(a.Venue, proto.LeastLiveDelay) + mostRaise }

// Raise follows a stall. That has put the viewing further back, and it now stays there.
func (a *Aim) Raise(now, by time.Duration) {
	a.raised, a.raisedAt = min(a.Extra(now)+by, mostRaise), now
}
