package baseline

import (
	"cmp"
	"math"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// hls.js's defaults.
const (
	firstEstimate         = 500 // kbit/s
	holdShare, climbShare = 0.95, 0.7
	fastHalfLife          = 3.0 // seconds of downloading
	slowHalfLife          = 9.0
	shortestSample        = 50 * time.Millisecond
	secondsBeforeGivingUp = 1.0 // half a segment
)

// estimator is hls.js's estimate of throughput: the lower of two moving averages, weighted by the time spent downloading.
type estimator struct {
	first               plan.Kbps // the estimate until there is a sample, if not hls.js's own
	fast, slow, seconds float64
	delay               time.Duration // the usual time to a first byte
}

// usualDelay takes in a time to a first byte, and returns the part of it that should not count as downloading.
func (e *estimator) usualDelay(delay time.Duration) time.Duration {
	e.delay += (delay - e.delay) / 4
	return min(e.delay, delay)
}

func (e *estimator) sample(bytes int, took time.Duration) {
	took = max(took, shortestSample)
	blend := func(average, halfLife float64) float64 {
		kept := math.Exp2(-took.Seconds() / halfLife)
		return kept*average + (1-kept)*float64(plan.RateOf(bytes, took))
	}
	e.fast, e.slow, e.seconds = blend(e.fast, fastHalfLife), blend(e.slow, slowHalfLife), e.seconds+took.Seconds()
}

func (e *estimator) kbps() float64 {
	if e.seconds == 0 {
		return float64(cmp.Or(e.first, firstEstimate))
	}
	unbiased := func(average, halfLife float64) float64 { return average / (1 - math.Exp2(-e.seconds/halfLife)) }
	return min(unbiased(e.fast, fastHalfLife), unbiased(e.slow, slowHalfLife))
}

// choose is the highest rung that the estimate affords. On a replay, another rung than the last must also arrive
// before the buffer runs out, or if none would, within a segment's time of that.
func choose(ladder plan.Ladder, last plan.Rung, kbps float64, buffer time.Duration, live bool) plan.Rung {
	for _, allowed := range []time.Duration{buffer, buffer + plan.SegmentTime} {
		for rung := ladder.Top(); rung >= 0; rung-- {
			rate := plan.Kbps(holdShare * kbps)
			if rung > last {
				rate = plan.Kbps(climbShare * kbps)
			}
			if ladder[rung] <= rate && (live || rung == last || rate.Time(ladder[rung].Bytes(plan.SegmentTime)) < allowed) {
				return rung
			}
		}
	}
	return 0
}

// giveUpFor tells whether a fetch that would outlast the buffer should start again lower, and at which rung.
func giveUpFor(ladder plan.Ladder, rung plan.Rung, got, size int, took, buffer time.Duration) (plan.Rung, bool) {
	rate := plan.RateOf(got, took)
	left := rate.Time(size - got)
	if rung == 0 || took.Seconds() <= secondsBeforeGivingUp || left <= buffer {
		return rung, false
	}
	lower := rung - 1
	fetchTime := func() time.Duration { return rate.Time(ladder[lower].Bytes(plan.SegmentTime)) }
	for lower > 0 && fetchTime() >= min(buffer, plan.SegmentTime) {
		lower--
	}
	return lower, fetchTime() < left
}
