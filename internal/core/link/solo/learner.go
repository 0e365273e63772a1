package solo

import (
	"math"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Learner corrects the rates of one radio's phones. The zero Learner is ready for use.
//
// Rates that are far too low leave the radio half empty, and it then gives no equation. So a longer period gives a bound: a radio that was seldom
// full cannot have used most of its time.
type Learner struct {
	exact, bound period
	tickedAt     time.Duration
	// noise is the variance of an equation whose rates are right, which jitter and other traffic cause.
	noise float64
	// usual is the mean logarithm of the rates, over plan.GuessSolo.
	usual float64
}

// period is some ticks, in which the radio had so many seconds.
type period struct {
	from  time.Duration
	had   float64
	terms []term
}

// term is the seconds that one phone's bytes took in a period, by its estimate.
type term struct {
	*Rate
	took float64
}

// Guess gives a rate that knows nothing the radio's usual one.
func (l *Learner) Guess(now time.Duration, r *Rate) {
	if r.kbps == 0 {
		r.age(now)
		r.kbps *= math.Exp(l.usual)
	}
}

// Arrived takes in the airtime, by a rate, of the bytes that a poll has found acknowledged. Those of a phone that is not prompt may have come
// at any time, and so seem to cost nothing. It is taken to be no faster than is usual.
func (l *Learner) Arrived(r *Rate, airtime time.Duration, prompt bool) {
	if !prompt {
		r.kbps = min(r.kbps, max(r.told, float64(plan.GuessSolo)*math.Exp(l.usual)))
	}
	for _, p := range [...]*period{&l.exact, &l.bound} {
		if i := slices.IndexFunc(p.terms, func(t term) bool { return t.Rate == r }); i >= 0 {
			p.terms[i].took += airtime.Seconds()
		} else if airtime > 0 {
			p.terms = append(p.terms, term{r, airtime.Seconds()})
		}
	}
}

// Drop lets go of a rate.
func (l *Learner) Drop(r *Rate) {
	for _, p := range [...]*period{&l.exact, &l.bound} {
		p.terms = slices.DeleteFunc(p.terms, func(t term) bool { return t.Rate == r })
	}
}

// Tick follows a tick's polls. Since the last, the radio has had some of all time, and has used all of that if it was full.
func (l *Learner) Tick(now time.Duration, air plan.Air, full bool) {
	had := air.Of(now - l.tickedAt).Seconds()
	if l.tickedAt = now; !full {
		had *= params.idleUse
	}
	l.exact.had, l.bound.had = l.exact.had+had, l.bound.had+had
	if now >= l.bound.from+params.boundPeriod {
		if excess, doubt := l.bound.excess(now); excess > 0 {
			l.correct(&l.bound, excess, doubt)
		}
		l.bound.compareTurns()
		l.bound.restart(now)
	}
	over := now >= l.exact.from+params.period
	if over && full {
		excess, doubt := l.exact.excess(now)
		l.noise += (excess*excess - doubt - l.noise) / params.noiseMemory
		l.correct(&l.exact, excess, doubt)
	}
	if over || !full {
		l.exact.restart(now)
	}
}

func (p *period) restart(now time.Duration) { *p = period{from: now, terms: p.terms[:0]} }

// excess is by how much the estimates overstate the period's time, and doubt the variance that their own errors give that.
func (p *period) excess(now time.Duration) (excess, doubt float64) {
	for _, t := range p.terms {
		t.age(now)
		excess, doubt = excess+t.took, doubt+t.variance*t.took*t.took
	}
	return excess - p.had, doubt
}

// correct shares a period's excess among its phones, by how much of it each could have caused.
func (l *Learner) correct(p *period, excess, doubt float64) {
	noise := params.caution * max(l.noise, p.had*p.had*params.leastNoise*params.leastNoise)
	for _, t := range p.terms {
		gain := t.variance * t.took / (doubt + noise)
		t.kbps = min(max(t.kbps*math.Exp(gain*excess), min(t.kbps, t.least())), float64(plan.Unlimited))
		t.variance *= 1 - gain*t.took
		l.usual += (math.Log(t.kbps/float64(plan.GuessSolo)) - l.usual) * min(1, t.took) // over about a second
	}
}
