package link

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// A link keeps maxEnds of each viewer's, and repeats up to endsPerBatch at a time.
const maxEnds, endsPerBatch = 32, 64

// tallies are on their way from the phones to the controllers. A lost one is made up for by the next, unless it told of a viewing's end.
// So the link keeps each end until plans have gone on coming after it was sent.
type tallies struct {
	next map[plan.ViewerID]plan.Tally
	ends map[plan.ViewerID][]end
	// A tally has no date, so an end that is repeated in a later event would count there. The ends are all of this event,
	// and none is repeated until the link has heard controllers and origins for long enough to know of another.
	event    media.Instant
	repeatAt time.Duration
}

// end is a tally of one viewing that is over.
type end struct {
	plan.Tally
	toldAt, sentAt time.Duration
	owed           bool // plans have lapsed since it was sent
}

func newTallies() tallies {
	return tallies{next: map[plan.ViewerID]plan.Tally{}, ends: map[plan.ViewerID][]end{}}
}

// batch is what to send now, given when the newest plan was born.
func (ts *tallies) batch(now, born time.Duration, store Store) []plan.Tally {
	if len(ts.next)+len(ts.ends) == 0 {
		return nil
	}
	if event := store.Event().Start(); event != ts.event {
		clear(ts.ends)
		ts.event = event
	}
	lapsed := now >= born+plan.GrantLife
	if deaf, _ := store.Trouble(); deaf || lapsed {
		ts.repeatAt = now + plan.GrantLife
	}
	all := slices.SortedFunc(maps.Values(ts.next), func(a, b plan.Tally) int { return cmp.Compare(a.Viewer, b.Viewer) })
	clear(ts.next)
	for _, t := range all {
		ts.keepEnds(now, t)
	}
	most := len(all) + endsPerBatch
	for _, viewer := range slices.Sorted(maps.Keys(ts.ends)) {
		ends := ts.ends[viewer]
		for i := range ends {
			if e := &ends[i]; lapsed {
				e.owed = true
			} else if e.owed && now >= ts.repeatAt && len(all) < most {
				all, e.owed, e.sentAt = append(all, e.Tally), false, now
			}
		}
		ts.ends[viewer] = slices.DeleteFunc(ends, func(e end) bool {
			return !e.owed && born > e.sentAt+plan.Slot || now >= e.toldAt+proto.RetoldFor
		})
		if len(ts.ends[viewer]) == 0 {
			delete(ts.ends, viewer)
		}
	}
	return all
}

func (ts *tallies) keepEnds(now time.Duration, t plan.Tally) {
	for i, v := range t.Viewings {
		ends, one := ts.ends[t.Viewer], t
		one.First, one.Viewings = t.First+i, t.Viewings[i:i+1]
		if v.Ended && len(ends) < maxEnds && !slices.ContainsFunc(ends, func(e end) bool { return e.Session == one.Session && e.First == one.First }) {
			ts.ends[t.Viewer] = append(ends, end{Tally: one, toldAt: now, sentAt: now})
		}
	}
}
