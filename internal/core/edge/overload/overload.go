// Package overload tells whether a worker is short of processor time, and sets the pace of its ticks. It does no I/O.
//
// A processor that is nearly always busy serves everyone late, long before the worker delivers less. So lateness is the first sign, as
// a growing queue is on a network. A worker that is late is thrifty: it sends the same video in fewer and longer writes, which takes about
// half of the time. That costs no fan any bitrate. Whether anything more must be given up is for each link to tell, by its slack (package ceiling).
package overload

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/pathrate"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	// TickEvery is the usual time between two ticks. On average it adds half of itself to a tap.
	TickEvery = 4 * time.Millisecond
	// thriftyTick takes its place.
	thriftyTick = 4 * TickEvery

	// How late the pump runs is a mean over a slot. One tick counts for a tenth of that at most, and for no later than
	// mostLate, so a single stop of any length is no overload. One that follows it at once counts for half.
	mostLate = plan.Slot / 4
	// A worker is thrifty from when it is usually late by what a socket's unsent bytes last, and overloaded at twice that. On a busy
	// machine that keeps up, it is late by up to 10 ms.
	thriftyAbove, overloadedAbove = pathrate.UnsentTime, 2 * pathrate.UnsentTime
	// It stays thrifty while its ticks take over thriftyBusy of a slot, since they would otherwise take twice that, and for thriftyFor more.
	// Phones that have fetched a replay to its end leave it idle for a segment's time, and then all tap again.
	thriftyBusy, thriftyFor = plan.Slot * 2 / 5, 3 * plan.SegmentTime / 2
	// mostTickTime bounds a tick. Each long one would otherwise leave more for the next to write, and nothing else in the process runs
	// meanwhile. It is over overloadedAbove, so that the bound hides no overload.
	mostTickTime = 3 * pathrate.UnsentTime
	// A worker with ticks of crawlingTick cannot write to every path as often as phones expect: a single round of statuses takes all its time.
	crawlingTick = plan.Slot / 2
)

// Governor is one worker's. Its links share one core, so they are thrifty together.
type Governor struct {
	wokeAt, late, took       time.Duration
	heldUp, overloaded       bool
	thriftyUntil, crawlUntil time.Duration
	busy                     time.Duration // how much of a slot its ticks usually take
}

// New returns the governor of a worker that starts now.
func New(now time.Duration) *Governor { return &Governor{wokeAt: now} }

// NextTick is how long after the last tick the next is due. After a long one there is work left, so it waits no more than usual.
func (g *Governor) NextTick() time.Duration {
	if g.Thrifty() && g.took < thriftyTick {
		return thriftyTick
	}
	return TickEvery
}

// Woke begins a tick, and returns what the links' meters are to allow for in it.
func (g *Governor) Woke(now time.Duration) pathrate.Ticks {
	passed := now - g.wokeAt
	late, weight := min(max(0, passed-g.NextTick()), mostLate), plan.Slot/10
	if late == mostLate && g.heldUp {
		weight = plan.Slot / 2
	}
	g.wokeAt, g.late, g.heldUp = now, g.late+(late-g.late)*min(passed, weight)/plan.Slot, late == mostLate
	g.busy = min(g.busy+g.took-g.busy*min(passed, plan.Slot)/plan.Slot, plan.Slot)
	if g.late > thriftyAbove || g.Thrifty() && g.busy > thriftyBusy {
		g.thriftyUntil = now + thriftyFor
	}
	if g.overloaded = g.late > overloadedAbove || g.overloaded && g.late > thriftyAbove; g.overloaded && g.took > crawlingTick {
		g.crawlUntil = now + plan.SegmentTime
	}
	// A tick makes up for the time since the last one ended, and not for that one's own. A thrifty worker writes as much more at a time, both in
	// all and to each socket, as it may well be kept from running.
	if g.Thrifty() {
		return pathrate.Ticks{Late: max(2*g.late, mostTickTime), Most: max(mostTickTime/2, passed-g.took), Thrifty: true}
	}
	return pathrate.Ticks{Late: 2 * g.late, Most: max(mostTickTime, passed-g.took)}
}

// Took says how long the last tick lasted.
func (g *Governor) Took(tick time.Duration) { g.took = tick }

// BusyPercent is how much of its time the worker's ticks usually take.
func (g *Governor) BusyPercent() int { return int(100 * g.busy / plan.Slot) }

// Lateness is how long after their time ticks usually run.
func (g *Governor) Lateness() time.Duration { return g.late }

// Saturation rises from 0 to 1 as a busy worker goes from thrifty to well overloaded. The lateness of one that has little to do is its machine's.
func (g *Governor) Saturation() float64 {
	if g.busy <= thriftyBusy {
		return 0
	}
	return min(max(float64(g.late-thriftyAbove)/float64(3*thriftyAbove/2), 0), 1)
}

// Thrifty tells whether the worker makes fewer and longer writes.
func (g *Governor) Thrifty() bool { return g.wokeAt < g.thriftyUntil }

// Overloaded tells whether it is late even so.
func (g *Governor) Overloaded() bool { return g.overloaded }

// HeldUp tells whether this tick is very late, which is the first sign of a sudden overload, and of a single stop.
func (g *Governor) HeldUp() bool { return g.heldUp }

// Crawling tells whether an overloaded worker has lately had a crawlingTick.
func (g *Governor) Crawling() bool { return g.wokeAt < g.crawlUntil && g.late > overloadedAbove }
