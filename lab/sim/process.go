package sim

import (
	"fmt"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
	"github.com/kestrel-fabric/kestrel/lab/sim/vtime"
)

// process is what all nodes and phones share: lives, a clock of their own, and being paused or cut off.
type process struct {
	*world
	name string
	// start begins a life. die, if set, does what the kernel does when one ends.
	start, die func()
	log        *record.Writer // of this life; nil for a phone

	life  int // counts starts and kills, so it is odd while the process runs
	born  time.Duration
	speed float64 // of its clock

	faults  int // in force
	pauses  int
	held    []func() // what has come up during a pause
	cutFrom string   // as in a scenario's cut; empty if it is not
}

// launch has a node start within the first half second.
func (p *process) launch(w *world, name string, start, die func()) {
	*p = process{world: w, name: name, start: start, die: die}
	w.processes[name] = p
	w.After(w.between(0, 500*ms), p.boot)
}

func (p *process) boot() {
	p.life, p.born, p.speed = p.life+1, p.Now, 1+(2*p.random.Float64()-1)*p.storm.drift
	if p.processes[p.name] == p {
		p.log = p.records(fmt.Sprint(p.name, ".", p.life/2))
	}
	p.start()
}

func (p *process) kill() {
	if p.life, p.held = p.life+1, nil; p.die != nil {
		p.die()
	}
}

func (p *process) alive() bool { return p.life%2 == 1 }

func (p *process) running() bool { return p.alive() && p.pauses == 0 }

func (p *process) pause() (resume func()) {
	p.pauses++
	return func() {
		for p.pauses--; len(p.held) > 0 && p.pauses == 0; {
			do := p.held[0]
			p.held = p.held[1:]
			do()
		}
	}
}

// clock is the process's own.
func (p *process) clock() time.Duration { return time.Duration(float64(p.Now-p.born) * p.speed) }

// trueTime is when the clock read t.
func (p *process) trueTime(t time.Duration) time.Duration {
	return p.born + time.Duration(float64(t)/p.speed)
}

// run calls a function now, or when a pause is over, unless that life has ended.
func (p *process) run(life int, do func()) {
	switch {
	case p.life != life || !p.alive():
	case p.pauses > 0:
		p.held = append(p.held, do)
	default:
		do()
	}
}

// later is run after a time, in this life.
func (p *process) later(d time.Duration, do func()) {
	life := p.life
	p.After(d, func() { p.run(life, do) })
}

func (p *process) every(period time.Duration, do func()) {
	p.later(period, func() {
		do()
		p.every(period, do)
	})
}

// alarm is a timer of this life, which goes by the process's clock.
type alarm struct {
	timer   vtime.Timer
	process *process
}

func (p *process) newAlarm(do func()) *alarm {
	life := p.life
	return &alarm{vtime.Timer{Clock: &p.Clock, Do: func() { p.run(life, do) }}, p}
}

// set never fires early, whatever the rounding, nor within this tick.
func (a *alarm) set(t time.Duration) {
	a.timer.Set(max(a.process.trueTime(t)+time.Microsecond, a.process.Now+vtime.Tick))
}

// cut tells whether the process cannot reach nodes of a kind, which is named as a scenario's cut names it.
func (p *process) cut(from string) bool {
	return p.cutFrom == scenario.FromAll || p.cutFrom != "" && p.cutFrom == from
}
