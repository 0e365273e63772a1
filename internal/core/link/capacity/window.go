// Package capacity keeps the queue at a link's bottleneck short, and finds from that how much of the link's time is free. It does no
// I/O, and times are readings of one monotonic clock.
//
// Deadline order counts only for bytes that are still in the edge. A radio does not push back, others use it too, and what it is said to
// carry may be wrong. So a link does not write at a rate. It has a window, as TCP does, but for all its paths together and in airtime:
//
//	the airtime that is written and not yet acknowledged <= declared * (round trip + the queue that is allowed)
//
// Whatever slows the link slows its acknowledgements, and so its writes, within a round trip. While the window is full the link is never
// idle, so what is acknowledged then is what it carries (estimate.go). The window does not shrink with that estimate: a radio
// shares its time among those who have packets waiting, so a link that gave way would be given less still.
//
// A path may also be slow by itself: it has lost packets, is between radios, or its phone holds back acknowledgements. So a write counts
// against the window for only a few times as long as the usual one takes. A phone's account bounds what is written to it, and so how much of the window it can hold.
// But an overdue path may also be a weak one, which needs more than an equal turn. So it shortens the queue for the rest, which leaves the radio
// as busy, with fewer phones on the air at once.
package capacity

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// params has every number that the package depends on.
var params = struct {
	// queue is how long a write may wait at the bottleneck. It covers a tick, a poll and ordinary jitter, and is what a tap finds in its way.
	queue time.Duration
	// A write stops counting once it has waited overdue times as long as the median, or for mostWait.
	overdue, mostWait time.Duration
	// yielded is the part of the queue that is given up while any path is overdue.
	yielded float64
	// memory is the airtime over which the link's round trip is averaged.
	memory time.Duration
	// The plan is told the mean of the last steady, over which a buffer evens out other traffic. That of the last quick shows a change.
	quick, steady time.Duration
	// apart is the ratio between those two means that is taken for a change, and not for noise.
	apart float64
	// probe is how much more than its estimate a link that is not full is taken to carry.
	probe float64
	// least is the part of the declared time under which no estimate falls.
	least float64
}{
	queue: 24 * time.Millisecond, overdue: 4, mostWait: 400 * time.Millisecond, yielded: 0.75, memory: 200 * time.Millisecond,
	quick: time.Second, steady: 4 * time.Second, apart: 1.3, probe: 1.15, least: 1.0 / 16,
}

// Window is one link's. It is not safe for concurrent use.
type Window struct {
	held, overdue time.Duration // of all flows
	roundTrip     time.Duration // a mean by airtime
	wait          time.Duration // a running median by airtime, of how long writes take beyond their round trips
	wider         float64
	estimate
}

// Flow is one path's part of a window. The zero Flow has nothing on its way.
type Flow struct {
	held, overdue time.Duration
	writes        []write // those that still count, the oldest first
}

type write struct{ at, airtime time.Duration }

// New returns the window of a link that is said to have some of all time.
func New(now time.Duration, declared plan.Air) *Window {
	share := declared.Share()
	return &Window{estimate: estimate{declared: share, quick: share, steady: share, tickedAt: now}}
}

func (w *Window) size() time.Duration {
	return time.Duration(w.declared * (1 + w.wider) * float64(w.roundTrip+params.queue+w.late))
}

// Open tells whether more may be written.
func (w *Window) Open() bool {
	size := w.size()
	queue := size - time.Duration(w.quick*float64(w.roundTrip))
	return w.held+min(w.overdue, time.Duration(params.yielded*float64(queue))) < size
}

// LongestWrite is the airtime beyond which one write would keep the others waiting.
func (w *Window) LongestWrite() time.Duration { return params.queue/2 + w.late }

// Wrote counts a write to a path that has some round trip when nothing is queued.
func (w *Window) Wrote(now time.Duration, f *Flow, airtime, roundTrip time.Duration) {
	if last := len(f.writes) - 1; last >= 0 && f.writes[last].at == now {
		f.writes[last].airtime += airtime
	} else {
		f.writes = append(f.writes, write{now, airtime})
	}
	w.hold(f, f.held+airtime, f.overdue)
	believed := min(roundTrip, 2*w.roundTrip+params.queue) // a phone can lengthen its own
	w.roundTrip += (believed - w.roundTrip) * min(airtime, params.memory) / params.memory
}

// Polled takes in how much of a path's airtime has been acknowledged since its last poll, and how much has yet to be.
func (w *Window) Polled(now time.Duration, f *Flow, arrived, pending, roundTrip time.Duration) {
	var counts time.Duration
	first, overdue := len(f.writes), min(params.overdue*max(w.wait, params.queue), params.mostWait)
	waited := func(i int) time.Duration { return now - f.writes[i].at - min(roundTrip, 2*w.roundTrip) }
	for ; first > 0 && counts < pending && waited(first-1) < overdue; first-- {
		counts += f.writes[first-1].airtime
	}
	for i, over := range f.writes[:first] {
		w.wait += time.Duration(cmp.Compare(waited(i), w.wait)) * over.airtime / params.overdue
	}
	f.writes, w.arrived = slices.Delete(f.writes, 0, first), w.arrived+arrived
	w.hold(f, min(pending, counts), pending-min(pending, counts))
	if f.overdue > pending/8 { // more than rounding, and perhaps far more than its rate's estimate makes it
		w.hold(f, f.held, max(f.overdue, params.queue))
	}
}

// Awaits tells whether the window is shut, and a poll of a path might open it.
func (w *Window) Awaits(now time.Duration, f *Flow, roundTrip time.Duration) bool {
	due := f.held
	for i := len(f.writes) - 1; i >= 0 && now < f.writes[i].at+roundTrip; i-- {
		due -= f.writes[i].airtime
	}
	return due > 0 && !w.Open()
}

// Drop forgets a path.
func (w *Window) Drop(f *Flow) {
	w.hold(f, 0, 0)
	f.writes = nil
}

func (w *Window) hold(f *Flow, held, overdue time.Duration) {
	w.held, w.overdue = w.held+held-f.held, w.overdue+overdue-f.overdue
	f.held, f.overdue = held, overdue
}

// End ends a tick. waiting says that the link has more to write, and late is how long the next tick may be kept from running.
func (w *Window) End(now time.Duration, waiting bool, late time.Duration) {
	if w.late = late; !waiting || w.Open() {
		w.fullFrom = now + w.roundTrip + params.queue/4 // the first acknowledgements are of a time when the link was not yet full
	}
	w.follow(now, max(0, time.Duration(float64(w.held)/w.quick)-w.roundTrip))
}

// Press widens the window, up to twice at 1. A short queue leaves other traffic more than its share, which viewers who are running dry cannot afford.
func (w *Window) Press(need float64) { w.wider = need }
