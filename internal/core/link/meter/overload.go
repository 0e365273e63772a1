package meter

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	// How late the pump runs is a mean over a slot. One tick counts for a tenth of that at most, and for no later than
	// mostLate, so a single stop of any length is no overload.
	mostLate = plan.Slot / 4
	// A link is overloaded from when it is usually late by twice what a socket's unsent bytes last, until that is down to a
	// quarter. On a busy machine that keeps up, a link is late by up to 7 ms.
	overloadedAbove, relievedBelow = 2 * unsentTime, unsentTime / 2
)

// processor tells from how late the pump runs whether the link is short of processor time. A processor that is nearly
// always busy serves everyone late, long before the link delivers less, and late answers make phones ask again. So this
// is the earlier sign, as a growing queue is on a network.
type processor struct {
	late       time.Duration
	overloaded bool
	allowance  plan.Kbps // the most that a plan may grant
}

// woke takes in a run of the pump: the time since the last, and how long after its time it is.
func (p *processor) woke(passed, late time.Duration) {
	p.late += (min(max(0, late), mostLate) - p.late) * min(passed, plan.Slot/10) / plan.Slot
	p.overloaded = p.late > overloadedAbove || p.overloaded && p.late > relievedBelow
}

// Late is how long the link may well be kept from running. It writes that much more at a time, both in all and to each
// socket. So a link that is short of processor time makes fewer and longer writes, which cost less.
func (p *processor) Late() time.Duration { return 2 * p.late }

// Overloaded tells whether the link is short of processor time.
func (p *processor) Overloaded() bool { return p.overloaded }

// adjust asks for a quarter less each slot while the link is overloaded. Once it runs on time it asks for half as much
// again, which is back from a tenth of the wire in 3 s. In between the processor is nearly full, and it feels its way.
func (p *processor) adjust(granted, least, most plan.Kbps) {
	switch {
	case p.overloaded:
		p.allowance = min(p.allowance, granted) * 3 / 4
	case p.late > relievedBelow/4:
		p.allowance += p.allowance / 16
	default:
		p.allowance += p.allowance / 2
	}
	p.allowance = min(max(p.allowance, least), most)
}
