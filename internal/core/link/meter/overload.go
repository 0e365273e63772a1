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
	// mostLate, so a single stop of any length is no overload.
	mostLate = plan.Slot / 4
	// A link is overloaded from when it is usually late by twice what a socket's unsent bytes last, until that is down to a
	// quarter. On a busy machine that keeps up, a link is late by up to 7 ms.
	overloadedAbove, relievedBelow = 2 * unsentTime, unsentTime / 2
	// mostTickTime bounds a tick. Each long one would otherwise leave more for the next to write, and nothing else in the process runs
	// meanwhile. It is over overloadedAbove, so that the bound hides no overload.
	mostTickTime = 3 * unsentTime
	// patientSlots is how long a link fails at the lowest rung before it has anybody wait. The segments that had begun at higher
	// rungs take half of that to end.
	patientSlots = 8
)

// processor tells from how late the pump runs whether the link is short of processor time. A processor that is nearly
// always busy serves everyone late, long before the link delivers less, and late answers make phones ask again. So this
// is the earlier sign, as a growing queue is on a network.
type processor struct {
	late, took                      time.Duration
	overloaded, thrifty, lowestOnly bool
	// The most that a plan may grant is allowance, or places while the link serves only the lowest rung.
	allowance, places plan.Kbps

	backlog time.Duration // for how long every tick has left something unwritten
	behind  bool
	failing int       // the slots in a row in which it has not kept up with the lowest rung
	sent    plan.Kbps // a moving average
}

// woke takes in a run of the pump: the time since the last, and how long after its time it is.
func (p *processor) woke(passed, late time.Duration) {
	p.late += (min(max(0, late), mostLate) - p.late) * min(passed, plan.Slot/10) / plan.Slot
	p.overloaded = p.late > overloadedAbove || p.overloaded && p.late > relievedBelow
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

// Thrifty is true from the start of an overload until the link offers all its wire again.
func (p *processor) Thrifty() bool { return p.thrifty }

// LowestOnly tells whether the link has the time for no more than the lowest rung.
func (p *processor) LowestOnly() bool { return p.lowestOnly }

// Swamped tells whether even that keeps every tick full.
func (p *processor) Swamped() bool { return p.lowestOnly && p.backlog > plan.Slot }

// Behind says whether the link's viewers are running dry, or being turned away. An overloaded link then has no time to give up rungs one by one.
func (p *processor) Behind(behind bool) {
	p.behind = behind
	if behind && p.overloaded {
		p.lowestOnly, p.allowance = true, 0
	}
}

// Took says how long the last tick lasted.
func (p *processor) Took(tick time.Duration) { p.took = tick }

// tickTime is how much of the wire's time a tick may write, so long after the last began. It makes up for the time between the two, and
// not for the last one's own.
func (p *processor) tickTime(passed time.Duration) time.Duration {
	if p.thrifty {
		return max(mostTickTime/2, passed-p.took)
	}
	return max(mostTickTime, passed-p.took)
}

// adjust is called once a slot. While a thrifty link runs late it offers a quarter less each time, down to floor. Once it runs on
// time it offers half as much again, which is back from a tenth of the wire in 3 s. In between the processor is nearly full.
//
// Places are cut to well under what the link sends, since phones with empty buffers cost more than those that have refilled them.
func (p *processor) adjust(granted, sent, floor, most plan.Kbps) {
	p.sent, p.failing = p.sent+(sent-p.sent)/3, p.failing+1
	if !p.overloaded || !p.behind || !p.Swamped() {
		p.failing = 0
	}
	switch punctual := p.late < relievedBelow/4; {
	case p.failing >= patientSlots || p.failing >= 2 && p.places < most:
		p.places = min(p.places, p.sent*3/4)
	case p.thrifty && p.late > relievedBelow:
		p.allowance = min(p.allowance, granted) * 3 / 4
		if !p.Swamped() && p.late < overloadedAbove {
			p.places += p.places / 16
		}
	case p.places < most && punctual:
		p.places *= 2
	case p.places < most:
		p.places += p.places / 8
	case punctual:
		p.allowance, p.lowestOnly = max(p.allowance, floor)*3/2, false
	}
	p.allowance, p.places = min(max(p.allowance, floor), most), min(max(p.places, most/50), most)
	p.thrifty = p.thrifty && (p.allowance < most || p.lowestOnly)
}
