// Package capacity keeps the queue at a link's bottleneck short, and finds from that how much of the link's time is free. It does no
// I/O, and times are readings of one monotonic clock.
//
// Deadline order counts only for bytes that are still in the edge. A radio does not push back, others use it too, and what it is said to
// carry may be wrong. So a link does not write at a rate. It has a window, as TCP does, but for all its paths together and in airtime:
//
//	the airtime that is written and not yet acknowledged <= free * (round trip + the queue that is allowed)
//
// Whatever slows the link slows its acknowledgements, and so its writes, within a round trip. While the window is full the link is never
// idle, so what is acknowledged then is what it carries (estimate.go).
//
// A path may also be slow by itself: it has lost packets, is between radios, or its phone holds back acknowledgements. So a write counts
// against the window for a limited time. A phone's account bounds what is written to it, and so how much of the window it can hold.
package capacity

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// params has every number that the package depends on.
var params = struct {
	// queue is how long a write may wait at the bottleneck. It covers a tick, a poll and ordinary jitter, and is what a tap finds in its way.
	queue time.Duration
	// overdue is how long after its round trip a write stops counting. Phones that take queue/overdue of the time could fill the window.
	overdue time.Duration
	// The window follows the mean of the last quick, and the plan that of the last steady, over which a buffer evens out other traffic.
	quick, steady time.Duration
	// apart is the ratio between those two means that is taken for a change, and not for noise.
	apart float64
	// probe is how much more than its estimate a link that is not full is taken to carry.
	probe float64
	// least is the part of the declared time under which no estimate falls.
	least float64
}{
	queue: 24 * time.Millisecond, overdue: 120 * time.Millisecond,
	quick: time.Second, steady: 4 * time.Second, apart: 1.3, probe: 1.25, least: 1.0 / 16,
}

// Window is one link's. It is not safe for concurrent use.
type Window struct {
	held      time.Duration // by all flows
	roundTrip time.Duration // a mean by airtime
	estimate
}

// Flow is one path's part of a window. The zero Flow has nothing on its way.
type Flow struct {
	held   time.Duration
	writes []write // those that still count, the oldest first
}

type write struct{ at, airtime time.Duration }

// New returns the window of a link that is said to have some of all time.
func New(now time.Duration, declared plan.Air) *Window {
	share := declared.Share()
	return &Window{estimate: estimate{declared: share, quick: share, steady: share, tickedAt: now}}
}

func (w *Window) size() time.Duration {
	return time.Duration(w.quick * float64(w.roundTrip+params.queue+w.late))
}

// Open tells whether more may be written.
func (w *Window) Open() bool { return w.held < w.size() }

// LongestWrite is the airtime beyond which one write would keep the others waiting.
func (w *Window) LongestWrite() time.Duration { return params.queue/2 + w.late }

// Wrote counts a write to a path that has some round trip when nothing is queued.
func (w *Window) Wrote(now time.Duration, f *Flow, airtime, roundTrip time.Duration) {
	if last := len(f.writes) - 1; last >= 0 && f.writes[last].at == now {
		f.writes[last].airtime += airtime
	} else {
		f.writes = append(f.writes, write{now, airtime})
	}
	w.hold(f, f.held+airtime)
	believed := min(roundTrip, 2*w.roundTrip+params.queue) // a phone can lengthen its own
	w.roundTrip += (believed - w.roundTrip) * min(airtime, params.overdue) / params.overdue
}

// Polled takes in how much of a path's airtime has been acknowledged since its last poll, and how much has left its socket and has not.
func (w *Window) Polled(now time.Duration, f *Flow, arrived, inFlight, roundTrip time.Duration) {
	var counts time.Duration
	kept := f.writes[:0]
	for _, write := range f.writes {
		if now < write.at+min(roundTrip, 2*w.roundTrip)+params.overdue {
			kept, counts = append(kept, write), counts+write.airtime
		}
	}
	f.writes, w.arrived = kept, w.arrived+arrived
	w.hold(f, min(inFlight, counts))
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
	w.hold(f, 0)
	f.writes = nil
}

func (w *Window) hold(f *Flow, held time.Duration) { w.held, f.held = w.held+held-f.held, held }

// End ends a tick. waiting says that the link has more to write, and late is how long the next tick may be kept from running.
func (w *Window) End(now time.Duration, waiting bool, late time.Duration) {
	if w.late = late; !waiting || w.Open() {
		w.fullFrom = now + w.roundTrip + params.queue/4 // the first acknowledgements are of a time when the link was not yet full
	}
	w.follow(now, max(0, time.Duration(float64(w.held)/w.quick)-w.roundTrip))
}
