package meter

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A link that is short of processor time gives way in steps, and comes back by the same steps:
//
//  1. It is thrifty: it makes fewer and longer writes, and offers the plan less each slot, which takes away bitrate.
//  2. It serves only the lowest rung, once its viewers are running dry or that offer has left some with none.
//  3. It offers fewer places at that rung, if it still cannot keep up. The plan then has some fans wait, so that the others play.

const (
	// How late the pump runs is a mean over a slot. One tick counts for a tenth of that at most, and for no later than
	// mostLate, so a single stop of any length is no overload. One that follows it at once counts for half.
	mostLate = plan.Slot / 4
	// A link is overloaded from when it is usually late by twice what a socket's unsent bytes last. It is surely relieved once that is
	// down to a quarter: on a busy machine that keeps up, a link is late by up to 7 ms. Between the two the lateness may be the machine's
	// own, which no shedding will end, so the link finds out by trying (Hold).
	overloadedAbove, relievedBelow = 2 * unsentTime, unsentTime / 2
	// mostTickTime bounds a tick. Each long one would otherwise leave more for the next to write, and nothing else in the process runs
	// meanwhile. It is over overloadedAbove, so that the bound hides no overload.
	mostTickTime = 3 * unsentTime
	// A link with ticks of crawlingTick cannot write to every path as often as phones expect: a single round of statuses takes all its time.
	crawlingTick = plan.Slot / 2
	// patientSlots is how long a link fails at the lowest rung before it has anybody wait. The segments that had begun at higher
	// rungs take half of that to end.
	patientSlots = 8
	// settleTime is how long fewer places take to show: a plan, the segment for which fans keep theirs, and the others' refilling.
	// A link that is sending well over its places gets up to twice that.
	settleTime = 8 * plan.Slot
)

// processor tells from how late the pump runs whether the link is short of processor time. A processor that is nearly
// always busy serves everyone late, long before the link delivers less, and late answers make phones ask again. So this
// is the earlier sign, as a growing queue is on a network.
type processor struct {
	late, took                      time.Duration
	heldUp                          bool // the last tick was mostLate
	overloaded, thrifty, lowestOnly bool
	crawlsFor                       time.Duration // more, if that is positive
	wary                            Hold          // it has lately been over overloadedAbove
	// The most that a plan may grant is allowance, or places while the link serves only the lowest rung.
	allowance, places plan.Kbps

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

// tolerated is the lateness at which the link now counts as on time.
func (p *processor) tolerated() time.Duration {
	if p.wary.On() {
		return relievedBelow
	}
	return overloadedAbove
}

func (p *processor) onTime(u usage) bool { return u.late < time.Duration(u.ticks)*p.tolerated() }

// woke takes in a run of the pump: the time since the last, and how long after its time it is.
func (p *processor) woke(now, passed, late time.Duration) {
	late = min(max(0, late), mostLate)
	p.slot.ticks, p.slot.late = p.slot.ticks+1, p.slot.late+late
	weight := plan.Slot / 10
	if late == mostLate && p.heldUp {
		weight = plan.Slot / 2
	}
	p.late, p.heldUp = p.late+(late-p.late)*min(passed, weight)/plan.Slot, late == mostLate
	if p.crawlsFor -= passed; p.overloaded && p.took > crawlingTick {
		p.crawlsFor = plan.SegmentTime
	}
	p.wary.Review(now, p.late > overloadedAbove)
	p.overloaded = p.late > overloadedAbove || p.overloaded && p.late > p.tolerated()
	p.thrifty, p.backlog = p.thrifty || p.overloaded, p.backlog+passed
}

// Lateness is how long after their time ticks usually run.
func (p *processor) Lateness() time.Duration { return p.late }

// Late is how long the link may well be kept from running. It writes that much more at a time, both in all and to each
// socket. So a link that is short of processor time makes fewer and longer writes, which cost less.
func (p *processor) Late() time.Duration {
	if p.thrifty {
		return max(2*p.late, mostTickTime)
	}
	return 2 * p.late
}

// Overloaded tells whether the link is short of processor time.
func (p *processor) Overloaded() bool { return p.overloaded }

// HeldUp tells whether this tick is very late, which is the first sign of a sudden overload, and of a single stop.
func (p *processor) HeldUp() bool { return p.heldUp }

// Crawling tells whether an overloaded link has lately had a crawlingTick.
func (p *processor) Crawling() bool { return p.crawlsFor > 0 && p.late > overloadedAbove }

// Thrifty is true from the start of an overload until the link offers all its wire again.
func (p *processor) Thrifty() bool { return p.thrifty }

// LowestOnly tells whether the link has the time for no more than the lowest rung.
func (p *processor) LowestOnly() bool { return p.lowestOnly }

// Swamped tells whether even that keeps every tick full.
func (p *processor) Swamped() bool { return p.lowestOnly && p.backlog > plan.Slot }

// Behind says whether the link's viewers are running dry, or being turned away. An overloaded link then has no time to give up rungs one by one.
func (p *processor) Behind(behind bool) {
	p.slot.behind = p.slot.behind || behind
	if behind && p.overloaded {
		p.lowestOnly, p.allowance = true, 0
	}
}

// Took says how long the last tick lasted.
func (p *processor) Took(tick time.Duration) { p.took, p.slot.busy = tick, p.slot.busy+tick }

// tickTime is how much of the wire's time a tick may write, so long after the last began. It makes up for the time between the two, and
// not for the last one's own.
func (p *processor) tickTime(passed time.Duration) time.Duration {
	if p.thrifty {
		return max(mostTickTime/2, passed-p.took)
	}
	return max(mostTickTime, passed-p.took)
}

// judge counts a slot in which the link has failed at the lowest rung. One of crawling ticks counts for half of its patience, since
// no end of a segment will change that.
func (p *processor) judge(slot usage) {
	switch {
	case p.settling > 0 && p.sent*3/4 > p.places: // it is refilling buffers, or else pictures are heavy
		p.settling -= plan.Slot / 2
	case p.settling > 0:
		p.settling -= plan.Slot
	case slot.ticks == 0: // it is part of a long one
	case !p.lowestOnly || p.late < overloadedAbove || p.onTime(slot):
		p.failing = max(0, p.failing-1)
	case slot.busy > time.Duration(slot.ticks)*crawlingTick:
		p.failing += patientSlots / 2
	case slot.behind:
		p.failing++
	}
}

// acquit ends a try once the link has offered all its wire, and its phones have stopped climbing, for settleTime. It has then carried
// all that the try brought, so the next overload has another cause.
func (p *processor) acquit() {
	if p.thrifty || p.sent > p.plateau+p.plateau/8 {
		p.plateau, p.steady = p.sent, 0
	} else if p.steady += plan.Slot; p.steady >= settleTime {
		p.wary = Hold{}
	}
}

// adjust is called once a slot. While a thrifty link runs late it offers a quarter less each time, down to floor. Once it runs on
// time it offers half as much again, which is back from a tenth of the wire in 3 s.
//
// Places are cut to well under what the link sends, since phones with empty buffers cost more than those that have refilled them.
// Lateness cannot say how many to offer again, since it shows only when there are too many already, and those who play then stall. The time
// that ticks take can: the link offers at once what would keep it busy for a third of its time, goes on to a half in small steps,
// and beyond that only creeps.
func (p *processor) adjust(granted, sent, floor, most plan.Kbps, turnsAway bool) {
	slot, last := p.slot, p.lastSlot
	slot.sent, p.sent = sent, p.sent+(sent-p.sent)/3
	p.slot, p.lastSlot = usage{}, slot
	p.judge(slot)
	p.acquit()
	busy := max(time.Millisecond, (slot.busy+last.busy)/2)
	// A full house takes about twice what the lowest rung does, so a link that can serve one may be busy for up to half of its time.
	// That takes a plan: without one, it would let in all who wait.
	spare, copes := p.onTime(slot) && busy < plan.Slot/4, granted > 0 && p.onTime(slot) && p.onTime(last) && busy < plan.Slot/2
	switch {
	case p.failing >= patientSlots:
		p.places, p.failing, p.settling = min(p.places, max(p.sent, sent))*3/4, patientSlots-2, settleTime
	case p.places < most && !turnsAway && (spare || copes && granted < p.places*7/8):
		p.places = most
		if copes {
			p.allowance, p.lowestOnly = max(granted, floor)*3/2, false
		}
	case p.places < most && p.onTime(slot) && p.onTime(last) && busy < plan.Slot*3/4:
		fits := plan.RateOf(((slot.sent + last.sent) / 2).Bytes(plan.Slot/3), busy)
		if busy < plan.Slot/8 { // it may be sending too little to go by
			fits = max(fits, most/8, p.places*3/2)
		}
		if copes {
			fits = max(fits, p.places+p.places/8)
		}
		p.places = max(p.places+p.places/32, fits)
	case p.places < most:
	case spare || copes || !p.lowestOnly && p.onTime(slot) && (busy < plan.Slot/2 || p.late < relievedBelow/4):
		p.allowance, p.lowestOnly = max(p.allowance, floor)*3/2, false
	case p.thrifty && p.late > p.tolerated():
		p.allowance = min(p.allowance, granted) * 3 / 4
	}
	p.allowance, p.places = min(max(p.allowance, floor), most), min(max(p.places, most/50), most)
	p.thrifty = p.thrifty && (p.allowance < most || p.lowestOnly)
}
