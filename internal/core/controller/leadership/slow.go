package leadership

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A leader may be slow because of its machine, and then another should lead. Or the venue is too large for every controller, and then
// each takeover only throws a plan away. A standby cannot tell which until one has tried. So:
//
//   - A leader that is at work for long writes a pulse to the store. One that is dead, paused, cut off or idle writes none.
//   - A slow leader is replaced at once. But if its successor is slow from the start, the takeover was futile, and every controller
//     backs off: it leaves a leader alone for as long as pulses or plans come.
//   - The back-off doubles with each futile takeover, so their number grows only with the logarithm of the time. It ends early
//     once the leader has been on time for restAfter, or if its plans reach no link, as on a slow disk.
const (
	// PulseEvery is how long a leader works before a pulse, and between two. Three fit into lateAfter.
	PulseEvery = plan.Slot / 2
	// trialPlans is how many plans a new leader is judged by.
	trialPlans = uint64(trialTime / plan.Slot)
	// firstBackOff makes the seconds that a futile takeover costs a few percent of the time.
	firstBackOff = time.Minute
	// mostDoublings makes a back-off of 17 hours, which outlasts any event.
	mostDoublings = 10
)

// progress is what a controller has seen in the store of the leaders' pace, its own included.
type progress struct {
	pulse     int64
	pulsedAt  time.Duration // when pulse last changed
	slowUntil time.Duration // a while after the leader was last slow, since the links' word of that comes later
	// A takeover is on trial until the plan of this slot is stored, or it has proved futile.
	trialSlot    uint64
	firstSlot    uint64 // the one that the epoch found
	futile       int    // takeovers, since the leader was last on time for provenAfter
	backOffUntil time.Duration
}

// observe takes in a view, given the Head before it and how long that had stood.
func (p *progress) observe(now time.Duration, v View, before Head, stood time.Duration) {
	pulsed := v.Pulse != p.pulse
	if pulsed {
		p.pulse, p.pulsedAt = v.Pulse, now
	}
	if now-p.slowUntil > restAfter {
		p.backOffUntil = 0
	}
	if now-p.slowUntil > provenAfter {
		p.futile = 0
	}
	slow := pulsed && stood > plan.Slot
	if v.Head.Epoch != before.Epoch {
		slow = p.futile > 0 // as the last one was, until it shows otherwise
		if p.firstSlot = v.Head.Plan.Slot; before.Epoch > 0 {
			p.trialSlot = v.Head.Plan.Slot + trialPlans
		}
	}
	if delivered := max(v.Links.Newest.Slot, p.firstSlot); v.Head.Plan.Slot > delivered+trialPlans {
		p.slowUntil, p.backOffUntil = min(p.slowUntil, now), 0
		return
	}
	if !slow && !v.Head.Tired {
		return
	}
	p.slowUntil = now + plan.GrantLife
	if p.onTrial(v.Head) {
		p.trialSlot, p.backOffUntil = 0, now+firstBackOff<<p.futile
		p.futile = min(p.futile+1, mostDoublings)
	}
}

func (p *progress) onTrial(head Head) bool { return head.Plan.Slot < p.trialSlot }
