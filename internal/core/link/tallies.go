package link

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

const (
	// A link keeps up to keptPerViewer viewings of each viewer and keptInAll, and repeats about repeatsPerBatch at a time.
	keptPerViewer, keptInAll, repeatsPerBatch = 64, 1 << 16, 64
	// savedWithin is the longest that a controller takes to save what it has heard.
	savedWithin = 20 * time.Second
)

// tallies are on their way from the phones to the controllers. They are running totals, so a lost one is made up for by the next, unless
// it was a viewing's last. The invariant: a viewing's last tally is kept until plans have gone on coming for savedWithin after it was sent,
// or else the batches say that it was dropped. A repeat counts nothing twice, and its age puts it in the right period and event.
type tallies struct {
	next map[plan.ViewerID]dated
	// born is the date of the edge's newest orders, whether or not they grant anything on this link.
	born time.Duration
	// sent has the viewings that may not be saved yet, in the order of their sending.
	sent []dated
	// owed has the viewings to repeat, since plans have lapsed. They are owedCount in all, and were told within owedSpan.
	owed      map[plan.ViewerID][]dated
	owedCount int
	owedSpan  span
	dropped   span
}

// dated is a tally with when the phone told it. One that is kept has a single viewing.
type dated struct {
	plan.Tally
	toldAt, sentAt time.Duration
}

func (d dated) at(now time.Duration) plan.Tally {
	d.Age = now - d.toldAt
	return d.Tally
}

// viewings yields each as a tally of its own.
func (d dated) viewings(yield func(dated) bool) {
	for i := range d.Viewings {
		one := d
		if one.First, one.Viewings = d.First+i, d.Viewings[i:i+1]; !yield(one) {
			return
		}
	}
}

type span struct {
	some        bool
	from, until time.Duration
}

func (s *span) add(at time.Duration) {
	if !s.some {
		*s = span{true, at, at}
	}
	s.from, s.until = min(s.from, at), max(s.until, at)
}

func (s span) stretch(now time.Duration) proto.Stretch {
	if !s.some {
		return proto.Stretch{}
	}
	return proto.StretchOf(now, s.from, s.until)
}

func newTallies() tallies {
	return tallies{next: map[plan.ViewerID]dated{}, owed: map[plan.ViewerID][]dated{}}
}

func (ts *tallies) take(now time.Duration, t plan.Tally) {
	ts.next[t.Viewer] = dated{Tally: t, toldAt: now}
}

// report fills in what to send now.
func (ts *tallies) report(now time.Duration, b *proto.LinkBatch) {
	lapsed := now >= ts.born+plan.GrantLife
	for len(ts.sent) > 0 && ts.born > ts.sent[0].sentAt+savedWithin {
		ts.sent = ts.sent[1:]
	}
	for _, t := range slices.SortedFunc(maps.Values(ts.next), func(a, b dated) int { return cmp.Compare(a.Viewer, b.Viewer) }) {
		b.Tallies, t.sentAt = append(b.Tallies, t.at(now)), now
		for one := range t.viewings {
			if lapsed || one.Viewings[0].Ended { // with no plans, any may be the last that is heard of a phone
				ts.sent = append(ts.sent, one)
			}
		}
	}
	if clear(ts.next); lapsed {
		for _, one := range ts.sent {
			ts.owe(one)
		}
		ts.sent = nil
	} else {
		ts.repeat(now, b)
	}
	b.Kept, b.Dropped = ts.owedSpan.stretch(now), ts.dropped.stretch(now)
}

// owe keeps a viewing's newest tally, but its first that has it ended. It also keeps each viewer's very first, from which the controllers
// reckon how much time its ticket can have had.
func (ts *tallies) owe(one dated) {
	kept := ts.owed[one.Viewer]
	if one.toldAt >= ts.born-plan.Slot {
		ts.owedSpan.add(one.toldAt)
	}
	for i, was := range slices.Backward(kept) {
		if was.Session != one.Session || was.First != one.First {
			continue
		} else if was.Viewings[0].Ended || was.toldAt > one.toldAt {
			return
		} else if i > 0 {
			kept[i] = one
			return
		}
	}
	if len(kept) >= keptPerViewer || ts.owedCount >= keptInAll {
		if one.toldAt > ts.dropped.until+time.Hour { // the last were of another outage, and have long been told of
			ts.dropped = span{}
		}
		ts.dropped.add(one.toldAt)
		return
	}
	ts.owed[one.Viewer], ts.owedCount = append(kept, one), ts.owedCount+1
}

func (ts *tallies) repeat(now time.Duration, b *proto.LinkBatch) {
	most := len(b.Tallies) + repeatsPerBatch
	for _, viewer := range slices.Sorted(maps.Keys(ts.owed)) {
		if len(b.Tallies) >= most {
			return
		}
		for _, one := range ts.owed[viewer] {
			one.sentAt = now
			b.Tallies, ts.sent, ts.owedCount = append(b.Tallies, one.at(now)), append(ts.sent, one), ts.owedCount-1
		}
		delete(ts.owed, viewer)
	}
	ts.owedSpan = span{}
}
