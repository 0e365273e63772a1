// Package overload decides what a worker does when it is short of processor time. Its links share one core, so they give way
// together, in steps, and come back by the same steps. The worker:
//
//  1. Is thrifty: it makes fewer and longer writes, and offers the plan less each slot, which takes away bitrate.
//  2. Serves only the lowest rung, once its viewers are running dry or that offer has left some with none.
//  3. Offers fewer places at that rung, if it still cannot keep up. The plan then has some fans wait, so that the others play.
package overload

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/hold"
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
	// A worker is overloaded from when it is usually late by twice what a socket's unsent bytes last. It is surely relieved once that is
	// down to a quarter: on a busy machine that keeps up, a worker is late by up to 7 ms. Between the two the lateness may be the machine's
	// own, which no shedding will end, so the worker finds out by trying (Hold).
	overloadedAbove, relievedBelow = 2 * pathrate.UnsentTime, pathrate.UnsentTime / 2
	// mostTickTime bounds a tick. Each long one would otherwise leave more for the next to write, and nothing else in the process runs
	// meanwhile. It is over overloadedAbove, so that the bound hides no overload.
	mostTickTime = 3 * pathrate.UnsentTime
	// A worker with ticks of crawlingTick cannot write to every path as often as phones expect: a single round of statuses takes all its time.
	crawlingTick = plan.Slot / 2
	// patientSlots is how long a worker fails at the lowest rung before it has anybody wait. The segments that had begun at higher
	// rungs take half of that to end.
	patientSlots = 8
	// settleTime is how long fewer places take to show: a plan, the segment for which fans keep theirs, and the others' refilling.
	// A worker that is sending well over its places gets up to twice that.
	settleTime = 8 * plan.Slot
)

// Governor tells from how late the pump runs whether the worker is short of processor time. A processor that is nearly
// always busy serves everyone late, long before the worker delivers less, and late answers make phones ask again. So this
// is the earlier sign, as a growing queue is on a network.
type Governor struct {
	late, took                      time.Duration
	heldUp                          bool // the last tick was mostLate
	overloaded, thrifty, lowestOnly bool
	crawlsFor                       time.Duration // more, if that is positive
	wary                            hold.Hold     // it has lately been over overloadedAbove
	// The most that a plan may grant is allowance, or places while the worker serves only the lowest rung.
	allowance, places plan.Kbps
	most              plan.Kbps // that its links' wires carry together

	wokeAt time.Duration
	held   bool // some link left bytes unwritten in this tick
	load   Load // of this slot, so far

	backlog        time.Duration // for how long every tick has left something unwritten
	failing        int           // the slots in which it has not kept up with the lowest rung, since it last ran on time
	settling       time.Duration // until the last cut in places has shown
	sent           plan.Kbps     // a moving average
	plateau        plan.Kbps     // what it sent when it was last thrifty, or last sent an eighth more
	steady         time.Duration // since then
	slot, lastSlot usage
}

// usage is how the ticks of one slot went. Unlike the mean lateness, it forgets at once an overload that is over.
type usage struct {
	ticks      int
	late, busy time.Duration // in all
	sent       plan.Kbps
	behind     bool // viewers ran dry
}

// tolerated is the lateness at which the worker now counts as on time.
func (g *Governor) tolerated() time.Duration {
	if g.wary.On() {
		return relievedBelow
	}
	return overloadedAbove
}

func (g *Governor) onTime(u usage) bool { return u.late < time.Duration(u.ticks)*g.tolerated() }

// New returns the governor of a worker that starts now, with no links.
func New(now time.Duration) *Governor { return &Governor{wokeAt: now} }

// NextTick is how long after the last tick the next is due.
func (g *Governor) NextTick() time.Duration {
	if g.thrifty && !g.Swamped() {
		return thriftyTick
	}
	return TickEvery
}

// Woke begins a tick, and returns what the links' meters are to allow for in it.
func (g *Governor) Woke(now time.Duration) pathrate.Ticks {
	passed, due := now-g.wokeAt, g.NextTick()
	if !g.held {
		g.backlog = 0
	}
	g.wokeAt, g.held = now, false
	g.woke(now, passed, passed-due)
	return pathrate.Ticks{Late: g.mayBeLate(), Most: g.tickTime(passed), Thrifty: g.thrifty, Overloaded: g.overloaded}
}

// BusyPercent is how much of the last slot the worker's ticks took.
func (g *Governor) BusyPercent() int { return int(100 * g.lastSlot.busy / plan.Slot) }

// Held says that a link has had to leave bytes unwritten in this tick.
func (g *Governor) Held() { g.held = true }

// Load is that of one or more links in a slot.
type Load struct {
	Granted, Sent plan.Kbps
	// Floor is about what their viewers need at the lowest rung.
	Floor plan.Kbps
	// TurnsAway says that the plan has some of those waiting.
	TurnsAway bool
}

// Count adds one link's load to the slot that EndSlot will next end.
func (g *Governor) Count(l Load) {
	g.load = Load{g.load.Granted + l.Granted, g.load.Sent + l.Sent, g.load.Floor + l.Floor, g.load.TurnsAway || l.TurnsAway}
}

// EndSlot is called once a slot.
func (g *Governor) EndSlot() {
	g.adjust(g.load.Granted, g.load.Sent, g.load.Floor, g.most, g.load.TurnsAway)
	g.load = Load{}
}

// Carry says what the wires that the worker sends on carry together. More of them bring it no more processor time, so a limit stays.
func (g *Governor) Carry(most plan.Kbps) {
	for _, limit := range []*plan.Kbps{&g.allowance, &g.places} {
		if *limit >= min(g.most, most) {
			*limit = most
		}
	}
	g.most = most
}

// Limit is the most that a plan may grant on one of those wires.
func (g *Governor) Limit(wire plan.Kbps) plan.Kbps {
	if g.lowestOnly {
		return wire.Scaled(g.places, g.most)
	}
	return wire.Scaled(g.allowance, g.most)
}

// woke takes in a run of the pump: the time since the last, and how long after its time it is.
func (g *Governor) woke(now, passed, late time.Duration) {
	late = min(max(0, late), mostLate)
	g.slot.ticks, g.slot.late = g.slot.ticks+1, g.slot.late+late
	weight := plan.Slot / 10
	if late == mostLate && g.heldUp {
		weight = plan.Slot / 2
	}
	g.late, g.heldUp = g.late+(late-g.late)*min(passed, weight)/plan.Slot, late == mostLate
	if g.crawlsFor -= passed; g.overloaded && g.took > crawlingTick {
		g.crawlsFor = plan.SegmentTime
	}
	g.wary.Review(now, g.late > overloadedAbove)
	g.overloaded = g.late > overloadedAbove || g.overloaded && g.late > g.tolerated()
	g.thrifty, g.backlog = g.thrifty || g.overloaded, g.backlog+passed
}

// Lateness is how long after their time ticks usually run.
func (g *Governor) Lateness() time.Duration { return g.late }

// mayBeLate is how long the worker may well be kept from running. It writes that much more at a time, both in all and to each
// socket. So a worker that is short of processor time makes fewer and longer writes, which cost less.
func (g *Governor) mayBeLate() time.Duration {
	if g.thrifty {
		return max(2*g.late, mostTickTime)
	}
	return 2 * g.late
}

// Overloaded tells whether the worker is short of processor time.
func (g *Governor) Overloaded() bool { return g.overloaded }

// HeldUp tells whether this tick is very late, which is the first sign of a sudden overload, and of a single stop.
func (g *Governor) HeldUp() bool { return g.heldUp }

// Crawling tells whether an overloaded worker has lately had a crawlingTick.
func (g *Governor) Crawling() bool { return g.crawlsFor > 0 && g.late > overloadedAbove }

// Thrifty is true from the start of an overload until the worker offers all its wire again.
func (g *Governor) Thrifty() bool { return g.thrifty }

// LowestOnly tells whether the worker has the time for no more than the lowest rung.
func (g *Governor) LowestOnly() bool { return g.lowestOnly }

// Swamped tells whether even that keeps every tick full.
func (g *Governor) Swamped() bool { return g.lowestOnly && g.backlog > plan.Slot }

// Behind says whether the worker's viewers are running dry, or being turned away. An overloaded worker then has no time to give up rungs one by one.
func (g *Governor) Behind(behind bool) {
	g.slot.behind = g.slot.behind || behind
	if behind && g.overloaded {
		g.lowestOnly, g.allowance = true, 0
	}
}

// Took says how long the last tick lasted.
func (g *Governor) Took(tick time.Duration) { g.took, g.slot.busy = tick, g.slot.busy+tick }

// tickTime is how much of the wire's time a tick may write, so long after the last began. It makes up for the time between the two, and
// not for the last one's own.
func (g *Governor) tickTime(passed time.Duration) time.Duration {
	if g.thrifty {
		return max(mostTickTime/2, passed-g.took)
	}
	return max(mostTickTime, passed-g.took)
}

// judge counts a slot in which the worker has failed at the lowest rung. One of crawling ticks counts for half of its patience, since
// no end of a segment will change that.
func (g *Governor) judge(slot usage) {
	switch {
	case g.settling > 0 && g.sent*3/4 > g.places: // it is refilling buffers, or else pictures are heavy
		g.settling -= plan.Slot / 2
	case g.settling > 0:
		g.settling -= plan.Slot
	case slot.ticks == 0: // it is part of a long one
	case !g.lowestOnly || g.late < overloadedAbove || g.onTime(slot):
		g.failing = max(0, g.failing-1)
	case slot.busy > time.Duration(slot.ticks)*crawlingTick:
		g.failing += patientSlots / 2
	case slot.behind:
		g.failing++
	}
}

// resetBackoff ends a capacity probe once the worker has offered all its wire, and its phones have stopped climbing, for settleTime. It has then carried
// all that the probe brought, so the next overload has another cause.
func (g *Governor) resetBackoff() {
	if g.thrifty || g.sent > g.plateau+g.plateau/8 {
		g.plateau, g.steady = g.sent, 0
	} else if g.steady += plan.Slot; g.steady >= settleTime {
		g.wary = hold.Hold{}
	}
}

// adjust is called once a slot. While a thrifty worker runs late it offers a quarter less each time, down to floor. Once it runs on
// time it offers half as much again, which is back from a tenth of the wire in 3 s.
//
// Places are cut to well under what the worker sends, since phones with empty buffers cost more than those that have refilled them.
// Lateness cannot say how many to offer again, since it shows only when there are too many already, and those who play then stall. The time
// that ticks take can: the worker offers at once what would keep it busy for a third of its time, goes on to a half in small steps,
// and beyond that only creeps.
func (g *Governor) adjust(granted, sent, floor, most plan.Kbps, turnsAway bool) {
	slot, last := g.slot, g.lastSlot
	slot.sent, g.sent = sent, g.sent+(sent-g.sent)/3
	g.slot, g.lastSlot = usage{}, slot
	g.judge(slot)
	g.resetBackoff()
	busy := max(time.Millisecond, (slot.busy+last.busy)/2)
	// A full house takes about twice what the lowest rung does, so a worker that can serve one may be busy for up to half of its time.
	// That takes a plan: without one, it would let in all who wait.
	spare, copes := g.onTime(slot) && busy < plan.Slot/4, granted > 0 && g.onTime(slot) && g.onTime(last) && busy < plan.Slot/2
	switch {
	case g.failing >= patientSlots:
		g.places, g.failing, g.settling = min(g.places, max(g.sent, sent))*3/4, patientSlots-2, settleTime
	case g.places < most && !turnsAway && (spare || copes && granted < g.places*7/8):
		g.places = most
		if copes {
			g.allowance, g.lowestOnly = max(granted, floor)*3/2, false
		}
	case g.places < most && g.onTime(slot) && g.onTime(last) && busy < plan.Slot*3/4:
		fits := plan.RateOf(((slot.sent + last.sent) / 2).Bytes(plan.Slot/3), busy)
		if busy < plan.Slot/8 { // it may be sending too little to go by
			fits = max(fits, most/8, g.places*3/2)
		}
		if copes {
			fits = max(fits, g.places+g.places/8)
		}
		g.places = max(g.places+g.places/32, fits)
	case g.places < most:
	case spare || copes || !g.lowestOnly && g.onTime(slot) && (busy < plan.Slot/2 || g.late < relievedBelow/4):
		g.allowance, g.lowestOnly = max(g.allowance, floor)*3/2, false
	case g.thrifty && g.late > g.tolerated():
		g.allowance = min(g.allowance, granted) * 3 / 4
	}
	g.allowance, g.places = min(max(g.allowance, floor), most), min(max(g.places, most/50), most)
	g.thrifty = g.thrifty && (g.allowance < most || g.lowestOnly)
}
