package sim

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
	"github.com/kestrel-fabric/kestrel/lab/sim/network"
)

// strike applies one of the scenario's faults, and has it undone.
func (w *world) strike(index int) {
	e := w.scenario.Events[index]
	p := w.resolve(e.Node)
	w.runner.Write(record.Fault{T: w.seconds(w.Now), Event: index, Node: p.name})
	if undo := w.apply(e, p); e.ForS > 0 {
		w.at(e.EndS(), undo)
	}
}

// resolve finds the node that an event names. If no healthy controller has the role, any healthy one will do.
func (w *world) resolve(name string) *process {
	if p := w.processes[name]; p != nil {
		return p
	}
	if _, isLink := w.scenario.LinkID(name); isLink { // a shared one, which runs nothing
		return &process{world: w, name: name}
	}
	best, bestScore := w.controllers[0], -1
	for _, c := range w.controllers {
		score := 0
		if c.faults == 0 {
			score += 2
		}
		if (c.name == w.store.newest.head.Leader) == (name == scenario.Leader) {
			score++
		}
		if score > bestScore {
			best, bestScore = c, score
		}
	}
	return &best.process
}

func (w *world) apply(e scenario.Event, p *process) (undo func()) {
	w.tell("%s: %s %s for %.2f s", p.name, e.Do, e.Disk+e.From, e.ForS)
	restore := w.inflict(e, p)
	p.faults++
	return func() {
		p.faults--
		restore()
	}
}

func (w *world) inflict(e scenario.Event, p *process) (undo func()) {
	var l *edgeNode
	if i := slices.IndexFunc(w.edges, func(l *edgeNode) bool { return &l.process == p }); i >= 0 {
		l = w.edges[i]
	}
	switch e.Do {
	case scenario.Kill:
		if !p.alive() {
			return func() {}
		}
		p.kill()
		w.store.swapDisk(p.name, e.Disk)
		return p.boot
	case scenario.Pause:
		return p.pause()
	case scenario.Starve:
		return p.starve(time.Duration(float64(scenario.StarvePeriod) * e.Percent / 100))
	case scenario.Cut:
		set := func(from string) {
			if p.cutFrom = from; l != nil {
				l.host.Cut = from == scenario.FromAll
			}
		}
		set(e.From)
		return func() { set("") }
	case scenario.Corrupt:
		l.corrupt = true
		return func() { l.corrupt = false }
	default:
		id, _ := w.scenario.LinkID(p.name)
		if w.scenario.Links[id].IsRadio() {
			return w.disturbRadio(id, e)
		}
		w.setRate(w.links[id], e.Kbps, e.Silent)
		return func() { w.setRate(w.links[id], w.scenario.Links[id].Kbps, e.Silent) }
	}
}

// starve lets the process run only for a part of every period.
func (p *process) starve(runs time.Duration) (undo func()) {
	over := false
	var period func()
	period = func() {
		p.After(runs, func() {
			if over {
				return
			}
			resume := p.pause()
			p.After(scenario.StarvePeriod-runs, func() {
				resume()
				period()
			})
		})
	}
	period()
	return func() { over = true }
}

// storm is trouble that no scenario can ask for. The zero storm has none.
type storm struct {
	from, until time.Duration
	// These shares of the messages, and of the calls to the store and its answers, meet each mishap.
	delay, loss, duplicate float64
	// drift is the most by which a clock runs fast or slow, as a share.
	drift float64
	// realBytes has segments copied and hashed, which only a tiny hall can afford.
	realBytes bool
}

func (w *world) mishap(share float64) bool {
	return w.storm.from <= w.Now && w.Now < w.storm.until && w.random.Float64() < share
}

// hesitation is how much longer than usual a controller takes over a step.
func (w *world) hesitation(most time.Duration) time.Duration {
	if w.mishap(1) {
		return w.between(0, most)
	}
	return 0
}

// backhaulTime is how long a message takes from one node to another.
const backhaulTime = 300 * time.Microsecond

// transit is when a message between nodes arrives: never, once or twice. Calm ones all take backhaulTime.
func (w *world) transit() (delays []time.Duration, calm bool) {
	switch {
	case w.mishap(w.storm.loss):
	case w.mishap(w.storm.delay):
		delays = append(delays, w.between(0, []time.Duration{100 * ms, 3 * time.Second}[w.random.IntN(2)]))
	default:
		delays = append(delays, backhaulTime)
	}
	if w.mishap(w.storm.duplicate) {
		delays = append(delays, w.between(0, 3*time.Second))
	}
	return delays, len(delays) == 1 && delays[0] == backhaulTime
}

// jumble has a process read a frame from a path. In a storm it may do so late, never or twice. TCP would not allow that,
// so the connection then soon breaks.
func (p *process) jumble(life int, socket *network.Socket, read func()) {
	if p.Now >= p.storm.until {
		p.run(life, read)
		return
	}
	delays, calm := p.transit()
	if calm {
		p.run(life, read)
		return
	}
	for _, d := range delays {
		p.After(d, func() { p.run(life, read) })
	}
	p.After(p.between(0, 3*time.Second), func() {
		socket.Close()
		socket.Handler.Reset()
	})
}
