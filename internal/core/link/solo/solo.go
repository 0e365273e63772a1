// Package solo estimates each phone's solo rate: what it would get with all of its radio's time. It does no I/O. Its rates include
// headers, and its times are readings of one monotonic clock.
//
// Access points give that rate late, roughly or never. But while a radio is never idle, the airtimes of all that it delivers in some
// period add up to that period. Each short period has a different few phones in it, so each is one more equation in their rates (learner.go).
// An estimate is a logarithm with a variance, as in a Kalman filter, so those equations and the access point's report each count by how
// well they have agreed so far. jump.go has what shows a sudden change.
package solo

import (
	"math"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// params has every number that the package depends on.
var params = struct {
	// guessDoubt and toldDoubt are the standard deviations of the logarithm of plan.GuessSolo, and of an access point's first report.
	guessDoubt, toldDoubt float64
	// Its wobble is a mean of wordMemory reports. One that is moved standard deviations from the estimate shows that the phone has moved.
	wordMemory, moved float64
	// Equations take a rate no more than underTold standard deviations under its last report, and no report is surer than leastDoubt.
	underTold, leastDoubt float64
	// That holds for reportLife after the report, which outlasts the 10 s at which some access points speak.
	reportLife time.Duration
	// drift is how far a rate may wander in a second, likewise.
	drift float64
	// period is the shortest time for one equation: a few turns of the radio, so that it matters little when within one a poll came.
	period time.Duration
	// boundPeriod is the time for one bound, in which every phone is sent a part. A radio uses at most idleUse of the time in which it is not full.
	boundPeriod time.Duration
	idleUse     float64
	// The noise is a mean of noiseMemory equations, and at least leastNoise of a period. One burst of other traffic sways several in
	// a row, so it counts caution times.
	noiseMemory, leastNoise, caution float64
	// least is about the slowest that Wi-Fi sends at.
	least plan.Kbps
}{
	guessDoubt: 0.7, toldDoubt: 0.3, wordMemory: 16, moved: 4, underTold: 0.5, leastDoubt: 0.03, drift: 0.02,
	reportLife: 15 * time.Second, period: 16 * time.Millisecond, boundPeriod: 400 * time.Millisecond, idleUse: 0.7,
	noiseMemory: 64, leastNoise: 1.0 / 8, caution: 3, least: 5000,
}

// Rate is one phone's, on one radio. The zero Rate knows nothing.
type Rate struct {
	kbps float64
	// variance is of the logarithm, as of at.
	variance float64
	at       time.Duration
	// told is the access point's last report, and wobble the variance that its reports have shown.
	told, wobble float64
	reports      float64 // how many that is a mean of
	toldAt       time.Duration
	// queuedAt, unless it is 0, is since when the radio has had packets waiting for the phone.
	queuedAt time.Duration
	fellFrom float64 // the highest rate that it has jumped down from
	// carried is the most that its bytes have lately proved, at carriedAt.
	carried   float64
	carriedAt time.Duration
}

// Kbps is the estimate.
func (r *Rate) Kbps() plan.Kbps {
	if r.kbps == 0 {
		return plan.GuessSolo
	}
	return plan.Kbps(r.kbps)
}

// least is as far as equations can lower the rate. A run of other traffic sways hundreds of them in the same way, and they would outvote an access point that has been steady.
func (r *Rate) least() float64 {
	if r.at > r.toldAt+params.reportLife {
		return float64(params.least)
	}
	return max(float64(params.least), r.told*math.Exp(-params.underTold*math.Hypot(math.Sqrt(r.wobble), params.leastDoubt)))
}

// age brings the variance up to now.
func (r *Rate) age(now time.Duration) {
	if r.kbps == 0 {
		r.kbps, r.variance = float64(plan.GuessSolo), math.Inf(1)
	}
	r.variance, r.at = min(r.variance+params.drift*params.drift*(now-r.at).Seconds(), params.guessDoubt*params.guessDoubt), now
}

// Inherit takes another edge's estimate, if there is one. It has had longer to learn, even from the same access point.
func (r *Rate) Inherit(now time.Duration, kbps plan.Kbps) {
	if kbps > 0 {
		r.age(now)
		r.kbps, r.variance = float64(kbps), min(r.variance, params.toldDoubt*params.toldDoubt)
	}
}

// Tell takes in what the access point says.
func (r *Rate) Tell(now time.Duration, kbps plan.Kbps) {
	told := float64(kbps)
	if r.age(now); 2*told < r.carried && now <= r.carriedAt+2*plan.Slot && r.queuedAt == 0 { // it is from a fade that is over
		return
	}
	r.toldAt = now
	if r.told == 0 {
		r.kbps, r.told, r.wobble, r.variance = told, told, params.toldDoubt*params.toldDoubt, params.toldDoubt*params.toldDoubt
		return
	}
	change, surprise := math.Log(told/r.told), math.Log(told/r.kbps)
	if surprise*surprise > params.moved*params.moved*(r.variance+r.wobble) {
		r.variance = surprise * surprise
	}
	r.reports = min(r.reports+1, params.wordMemory)
	r.wobble += (min(change*change/2, params.toldDoubt*params.toldDoubt) - r.wobble) / r.reports
	gain := r.variance / (r.variance + r.wobble + 1e-9)
	r.kbps, r.variance, r.told = r.kbps*math.Exp(gain*surprise), r.variance*(1-gain), told
}
