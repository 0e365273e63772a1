// Package playout says when each part of a viewing plays, and how far behind the camera that should be.
package playout

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// Playhead is how far the player has been given parts, and so when each later one must be there.
type Playhead struct {
	// Feed describes the take. Until a link has said which that is, parts count from the segment at which the viewing starts, at the usual cadence.
	Feed    proto.Feed
	Rewound bool // it does not catch up with the camera
	Cued    bool // it was given its take, and its start
	Rescued bool // some part has been asked of a second path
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
	// Lead is the media time from Next on that is not to be shown. A tap waits for it until landsBy, which is 0 before its take is known.
	Lead, landsBy time.Duration
	Speed         plan.Speed
	// tapAt is the tap. AnswerableAt is that or the last welcome by an edge, since no link could answer before there was one.
	tapAt, AnswerableAt time.Duration
	// The last part that was within the furthest aim played at allowedAt, and the last that was not ahead of its schedule at inStepAt.
	allowedAt, inStepAt time.Duration
}

// New needs its first part at some time.
func New(due time.Duration, speed plan.Speed) Playhead {
	return Playhead{Due: due, tapAt: due, AnswerableAt: due, allowedAt: due, inStepAt: due, Speed: speed, PartTime: speed.Stretch(media.Usual.PartTime())}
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
