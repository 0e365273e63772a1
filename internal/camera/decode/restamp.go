package decode

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// A rate is measured between the promptest pictures of two seconds that are rateSeconds apart.
	rateSeconds = 3
	// keptRates is over three times as many as one loss of pictures spoils.
	keptRates = 11
	// oddRate is how far from the median a rate is taken to be spoilt.
	oddRate = 0.12
	// rateError is how far off jitter can make a rate. Within it the count is taken to be right, until the rate has settled.
	rateError = 0.02
	// countSlack is how far the count may fall behind the clock until a rate is known.
	countSlack = 100 * time.Millisecond
)

// restamper gives counted pictures the rate at which they really come. It corrects only that rate, so pictures that were held up keep
// their places, and a loss is a gap that the stamps hide, as with any camera.
type restamper struct {
	first     cadence // if it is known, it holds until the rate has settled
	began     time.Time
	last      arrival
	bunchEnd  arrival       // the last that came together with the one before it
	second    time.Duration // of the clock, at which the last of promptest was begun
	promptest []arrival     // of each of the last seconds
	rates     []stretch     // over which the last were measured
	rate      float64       // their mean, or 1
}

// stretch is how long some pictures took by the clock, and by the count.
type stretch struct{ clock, counted time.Duration }

func (s stretch) rate() float64 { return float64(s.clock) / float64(s.counted) }

// arrival is a picture's three times.
type arrival struct{ counted, clock, stamp time.Duration }

func (a arrival) late() time.Duration { return a.clock - a.stamp }

func (r *restamper) next(counted time.Duration, arrived time.Time) time.Duration {
	if r.began.IsZero() && r.first.rate > 0 {
		r.began, r.rate, r.second = r.first.zero, r.first.rate, arrived.Sub(r.first.zero)
		r.promptest = []arrival{{counted, r.second, time.Duration(r.rate * float64(counted))}}
	} else if r.began.IsZero() {
		r.began, r.rate, r.last, r.promptest = arrived, 1, arrival{counted: counted}, []arrival{{counted: counted}}
	}
	a := arrival{counted, arrived.Sub(r.began), r.last.stamp + time.Duration(r.rate*float64(counted-r.last.counted))}
	if len(r.rates) == 0 && r.first.rate == 0 {
		a.stamp = max(a.stamp, a.clock-countSlack)
		r.guess(a)
	}
	if best := &r.promptest[len(r.promptest)-1]; a.clock-r.second >= time.Second {
		r.measure(r.promptest[0], *best)
		r.second, r.promptest = a.clock, append(r.promptest[max(0, len(r.promptest)-rateSeconds):], a)
	} else if a.late() < best.late() {
		*best = a
	}
	r.last = a
	return a.stamp
}

// settled tells whether so many rates are known that those of a source's start no longer count.
func (r *restamper) settled() bool { return len(r.rates) > 2*rateSeconds }

// guess goes by the pictures that have come one by one, since a measured rate takes seconds.
func (r *restamper) guess(a arrival) {
	const sameBunch, leastRun = 4 * time.Millisecond, 200 * time.Millisecond
	if a.clock-r.last.clock < sameBunch {
		r.bunchEnd = a
	} else if run := a.counted - r.bunchEnd.counted; run >= leastRun {
		r.setRate(float64(a.clock-r.bunchEnd.clock) / float64(run))
	}
}

func (r *restamper) measure(from, to arrival) {
	if to.clock-from.clock < time.Second || to.counted <= from.counted {
		return
	}
	// While the first backlog shrinks, pictures come at the encoder's speed and not at the camera's.
	if r.first.rate > 0 && !r.settled() && from.late() > max(0, to.late()+countSlack) {
		return
	}
	r.rates = append(r.rates[max(0, len(r.rates)+1-keptRates):], stretch{to.clock - from.clock, to.counted - from.counted})
	median := slices.SortedFunc(slices.Values(r.rates), func(a, b stretch) int { return cmp.Compare(a.rate(), b.rate()) })[len(r.rates)/2]
	var sum stretch // in which a long one counts for more
	for _, s := range r.rates {
		if math.Abs(s.rate()/median.rate()-1) < oddRate {
			sum = stretch{sum.clock + s.clock, sum.counted + s.counted}
		}
	}
	if r.first.rate == 0 || r.settled() {
		r.setRate(sum.rate())
	}
}

func (r *restamper) setRate(rate float64) {
	if r.rate = rate; math.Abs(r.rate-1) < rateError && !r.settled() {
		r.rate = 1
	}
}

// counter stamps pictures by a rate that is known.
type counter struct{ rate, pictures float64 }

func (c *counter) next(time.Duration, time.Time) time.Duration {
	c.pictures++
	return time.Duration((c.pictures - 1) / c.rate * float64(time.Second))
}

func (*counter) settled() bool { return true }
