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
	asked  []requests // by viewing
	toldAt time.Duration
}

// requests has the times of a viewing's first and last, and whether it has been in a tally.
type requests struct {
	first, last time.Duration
	told        bool
}

// A ticket may have a screen on each of two feeds, so a request for one says nothing of the other. A viewing ends once its feed has not been
// asked for in endsAfter.
const endsAfter = 2 * reportFor

// ask takes in a request that is to be served here.
func (t *tally) ask(now time.Duration, l *link.Link, d Download) {
	feed := plan.KeyOf(d.Ref.Feed)
	if len(t.Viewings) == 0 {
		const spread = 0x9e3779b1 // so that two homes at one reading of their clocks differ
		t.Session, t.Links = uint32(now)+spread*uint32(HomeOf(l.Edge, l.ID)), []plan.LinkID{l.ID}
		t.Nameless = d.Player == 0
	}
	mayGoOn := d.GoesOn || d.Player == 0 // only a name shows that a player is new
	if i := t.newest(feed); i >= 0 && (mayGoOn && now < t.asked[i].last+endsAfter || now < t.asked[i].last+reportFor) {
		t.asked[i].last = now
		return
	}
	if len(t.Viewings) == plan.MaxTallied {
		t.First, t.Viewings, t.asked = t.First+1, t.Viewings[1:], t.asked[1:]
	}
	t.asked = append(t.asked, requests{first: now, last: now})
	t.Viewings = append(t.Viewings, plan.Viewing{Feed: feed, Sought: d.GoesOn, PlayedMs: make([]int, len(l.Ladder))})
}

// newest is the index of a feed's last viewing, or -1.
func (t *tally) newest(feed plan.FeedKey) int {
	for i, v := range slices.Backward(t.Viewings) {
		if v.Feed == feed {
			return i
		}
	}
	return -1
}

// add counts one part of a segment.
func (t *tally) add(now time.Duration, part *media.Part) {
	if i := t.newest(plan.KeyOf(part.Ref.Feed)); i >= 0 {
		v := &t.Viewings[i]
		if slices.Max(v.PlayedMs) == 0 && !v.Sought {
			v.StartMs = int(max(now-t.asked[i].first, 0).Milliseconds())
			v.WaitedMs += v.StartMs
		}
		v.PlayedMs[part.Ref.Rung] += int(part.Cadence.PartTime().Milliseconds())
	}
}

// tell passes it on if that is due, and begins afresh once the players have gone.
//
// A controller dates a viewing's start back by all the time in its first tally. A player is sent its whole buffer at once, so that waits for the second.
func (t *tally) tell(now time.Duration, l *link.Link, id plan.ViewerID, waitedMs int, gone bool) {
	if len(t.Viewings) == 0 {
		return
	}
	if t.Viewings[len(t.Viewings)-1].WaitedMs += waitedMs; !gone && now < t.toldAt+proto.TallyEvery {
		return
	}
	t.Viewer, t.toldAt = id, now
	told := t.Tally
	told.Viewings = slices.Clone(told.Viewings)
	for i, v := range told.Viewings {
		told.Viewings[i].PlayedMs, told.Viewings[i].Ended = slices.Clone(v.PlayedMs), gone || now >= t.asked[i].last+endsAfter
		if !t.asked[i].told && !told.Viewings[i].Ended {
			clear(told.Viewings[i].PlayedMs)
		}
		t.asked[i].told = true
	}
	if l.Tally(now, told); gone {
		*t = tally{}
	}
}
