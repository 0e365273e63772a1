package stock

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// tally counts what a ticket's players watch, from their coming until they have gone. They do not tell what they show, so it counts what they are sent.
type tally struct {
	plan.Tally
	askedAt, toldAt time.Duration
}

// ask takes in a request that is to be served here.
func (t *tally) ask(now time.Duration, l *link.Link, d Download) {
	feed := plan.KeyOf(d.Ref.Feed)
	if len(t.Viewings) == 0 {
		const spread = 0x9e3779b1 // so that two homes at one reading of their clocks differ
		t.Session, t.Links = uint32(now)+spread*uint32(HomeOf(l.Edge, l.ID)), []plan.LinkID{l.ID}
	} else if t.last().Feed == feed {
		return
	} else {
		t.last().Ended = true
	}
	if len(t.Viewings) == plan.MaxTallied {
		t.First, t.Viewings = t.First+1, t.Viewings[1:]
	}
	t.askedAt, t.Viewings = now, append(t.Viewings, plan.Viewing{Feed: feed, Sought: d.GoesOn, PlayedMs: make([]int, len(l.Ladder))})
}

func (t *tally) last() *plan.Viewing { return &t.Viewings[len(t.Viewings)-1] }

// add counts one part of a segment.
func (t *tally) add(now time.Duration, ref media.Ref) {
	for i := range slices.Backward(t.Viewings) {
		if v := &t.Viewings[i]; v.Feed == plan.KeyOf(ref.Feed) {
			if slices.Max(v.PlayedMs) == 0 && !v.Sought {
				v.StartMs = int(max(now-t.askedAt, 0).Milliseconds())
				v.WaitedMs += v.StartMs
			}
			v.PlayedMs[ref.Rung] += int(media.PartTime.Milliseconds())
			return
		}
	}
}

// tell passes it on if that is due, and begins afresh once the players have gone.
func (t *tally) tell(now time.Duration, l *link.Link, id plan.ViewerID, waitedMs int, gone bool) {
	if len(t.Viewings) == 0 {
		return
	}
	if t.last().WaitedMs += waitedMs; !gone && now < t.toldAt+proto.TallyEvery {
		return
	}
	t.Viewer, t.last().Ended, t.toldAt = id, gone, now
	told := t.Tally
	told.Viewings = slices.Clone(told.Viewings)
	for i, v := range told.Viewings {
		told.Viewings[i].PlayedMs = slices.Clone(v.PlayedMs)
	}
	if l.Tally(told); gone {
		*t = tally{}
	}
}
