package capacity

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// estimate is the share of all time in which a link delivers. Each tick is one sample. A full link's is what it delivered. Any other's
// is over the estimate, the more so the longer ago it was full, and up to what was declared. So a plan that spares the link is soon told that there may be more.
type estimate struct {
	declared             float64
	quick, steady, usual float64
	known                time.Duration // usual is a mean of so long a time in which it was full
	queue                time.Duration

	arrived                    time.Duration // in this tick
	tickedAt, fullFrom, fullAt time.Duration
}

func (e *estimate) follow(now, queue time.Duration) {
	passed := now - e.tickedAt
	if passed <= 0 {
		return
	}
	if e.Full() {
		e.fullAt = now
	}
	probe := params.probe + float64(now-e.fullAt)/float64(params.steady)
	towards := func(mean float64, memory time.Duration) float64 {
		sample := max(mean, min(mean*probe, e.declared))
		if e.Full() {
			sample = float64(e.arrived) / float64(passed)
		}
		return max(mean+(sample-mean)*float64(passed)/float64(memory+passed), e.declared*params.least)
	}
	e.quick = towards(e.quick, params.quick)
	e.steady = min(max(towards(e.steady, params.steady), e.quick/params.apart), e.quick*params.apart)
	if e.Full() {
		e.known = min(e.known+passed, params.usual)
	}
	e.usual = towards(e.usual, e.known)
	e.queue += time.Duration(float64(queue-e.queue) * float64(passed) / float64(params.quick+passed))
	e.arrived, e.tickedAt = 0, now
}

// Inherit starts from another edge's Free and Usual.
func (e *estimate) Inherit(now time.Duration, free, usual plan.Air) {
	e.usual, e.known = usual.Share(), params.usual
	e.quick, e.steady, e.fullAt = free.Share(), free.Share(), now
}

// Free is the time that a plan can count on. It is never more than was declared.
func (e *estimate) Free() plan.Air { return plan.AirFrom(min(e.steady, e.declared)) }

// Carries is the same for the last moment.
func (e *estimate) Carries() plan.Air { return plan.AirFrom(min(e.quick, e.declared)) }

// Usual is the same over a longer time, or Free if that is more.
func (e *estimate) Usual() plan.Air { return plan.AirFrom(min(max(e.usual, e.steady), e.declared)) }

// Queue is how long a write has lately waited at the bottleneck.
func (e *estimate) Queue() time.Duration { return e.queue }

// Full tells whether the link was never idle while it carried what this tick's polls have found.
func (e *estimate) Full() bool { return e.tickedAt >= e.fullFrom }

// Delivers is the time that the link is to be taken to have, in order to learn what its bytes cost. Cheaper bytes and less time look
// alike, so it errs towards what was declared, or the two estimates would drift away together.
func (e *estimate) Delivers() plan.Air {
	if e.Full() {
		return plan.AirFrom((min(e.quick, e.declared) + e.declared) / 2)
	}
	return plan.AirFrom(e.declared)
}
