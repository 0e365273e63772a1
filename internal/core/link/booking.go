package link

import "github.com/kestrel-fabric/kestrel/internal/core/plan"

// booking works out how much of a link a plan may grant. Grants are in nominal bitrates, so it allows for what else
// the wire carries, and for segments that have lately been heavier than nominal.
type booking struct {
	overheadBytes int       // on the wire in this slot, other than in frames with video
	overheadKbps  plan.Kbps // a moving average
	// The segments asked for, as published and as nominal. Both fade by a fortieth every slot.
	realBytes, nominalBytes int
	offered                 plan.Kbps
}

// heavyPercent is how far over nominal segments may run before the plan hears of it. Buffers absorb that much.
const heavyPercent = 104

func (b *booking) endSlot() {
	b.overheadKbps += (plan.RateOf(b.overheadBytes, plan.Slot) - b.overheadKbps) / 8
	b.overheadBytes = 0
	b.realBytes -= b.realBytes / 40
	b.nominalBytes -= b.nominalBytes / 40
}

// bookable is the rate to offer on a wire that carries so much. It holds still through changes under 1%.
func (b *booking) bookable(carried plan.Kbps, percent int) plan.Kbps {
	kbps := max(0, carried-b.overheadKbps).Payload() * plan.Kbps(percent) / 100
	if allowed := b.nominalBytes * heavyPercent / 100; b.realBytes > allowed {
		kbps = plan.Kbps(float64(kbps) * float64(allowed) / float64(b.realBytes))
	}
	if 100*kbps < 99*b.offered || 100*kbps > 101*b.offered {
		b.offered = kbps
	}
	return min(b.offered, carried.Payload())
}
