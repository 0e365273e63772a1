package elections

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	ms = time.Millisecond
	// Faults fall between these times. By the end, everything must be working again.
	stormBegins, stormEnds, runEnds = 2 * time.Second, 14 * time.Second, 28 * time.Second
)

var ladder = plan.Ladder{16, 32, 64} // small, so that bytes cost little to make and to check

// world is one run. Its time is the true one, which no process can read.
type world struct {
	random *rand.Rand
	now    time.Duration
	events events
	added  int

	weather     weather
	store       store
	controllers []*controller
	links       []*link
	viewers     []*viewer
	judge       judge
	story       func(format string, args ...any) // nil unless asked for
}

// weather is the share of messages that meet each mishap during the storm.
type weather struct{ delay, loss, duplicate float64 }

type event struct {
	at    time.Duration
	order int
	do    func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].order < e[j].order
}
func (e *events) Push(x any) { *e = append(*e, x.(event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

func (w *world) after(d time.Duration, do func()) {
	w.added++
	heap.Push(&w.events, event{w.now + max(d, 0), w.added, do})
}

func (w *world) between(low, high time.Duration) time.Duration {
	return low + time.Duration(w.random.Int64N(int64(high-low)))
}

func (w *world) stormy() bool { return stormBegins <= w.now && w.now < stormEnds }

func (w *world) mishap(share float64) bool { return w.stormy() && w.random.Float64() < share }

func (w *world) tell(format string, args ...any) {
	if w.story != nil {
		w.story("%7.3f s  %s", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// run plays one seed, until a promise breaks or the time is up.
func run(seed uint64, story func(string, ...any)) *world {
	w := &world{random: rand.New(rand.NewPCG(seed, 0)), story: story}
	w.judge = newJudge(w)
	level := func() float64 { return []float64{0, 0.01, 0.05, 0.2}[w.random.IntN(4)] }
	w.weather = weather{level(), level(), level()}
	for i := range 3 + 2*w.random.IntN(2) {
		w.controllers = append(w.controllers, &controller{process: process{world: w, name: fmt.Sprint("c", i)}})
	}
	for i := range 3 {
		w.links = append(w.links, &link{process: process{world: w, name: fmt.Sprint("L", i)}, id: plan.LinkID(i)})
	}
	for i := range 5 {
		w.viewers = append(w.viewers, &viewer{process: process{world: w, name: fmt.Sprint("v", i)}, id: plan.ViewerID(i)})
	}
	w.startAll()
	for range 4 + w.random.IntN(12) {
		w.after(w.between(stormBegins, stormEnds), w.strike)
	}
	for w.now < runEnds && w.judge.broken == nil {
		e := heap.Pop(&w.events).(event)
		w.now = e.at
		e.do()
		w.judge.afterStep()
	}
	w.judge.atTheEnd()
	return w
}

func (w *world) startAll() {
	for _, c := range w.controllers {
		c.launch(c.start)
	}
	for _, l := range w.links {
		l.launch(l.start)
	}
	for _, v := range w.viewers {
		v.launch(v.start)
	}
}

// strike applies one fault. The leader is the likeliest victim, and faults may overlap and take a majority.
func (w *world) strike() {
	victim := &w.controllers[w.random.IntN(len(w.controllers))].process
	switch n := w.random.IntN(10); {
	case n < 4:
		for _, c := range w.controllers {
			if c.name == w.store.head.Leader {
				victim = &c.process
			}
		}
	case n < 7:
		victim = &w.links[w.random.IntN(len(w.links))].process
	case n < 8:
		victim = &w.viewers[w.random.IntN(len(w.viewers))].process
	}
	lasts := min(w.between(10*ms, []time.Duration{300 * ms, 4 * time.Second}[w.random.IntN(2)]), stormEnds-w.now)
	fault := []string{"kill", "pause", "cut from the store", "cut from links or controllers", "corrupt"}[w.random.IntN(5)]
	w.tell("%s: %s for %v", victim.name, fault, lasts)
	switch until := w.now + lasts; fault {
	case "kill":
		victim.kill(lasts)
	case "pause":
		victim.pausedUntil = max(victim.pausedUntil, until)
	case "cut from the store":
		victim.offStoreUntil = until
	case "cut from links or controllers":
		victim.cutUntil = until
	case "corrupt":
		victim.corruptUntil = until
	}
}

// process is what controllers, links and phones share: lives, a clock, and being paused or cut.
type process struct {
	*world
	name  string
	begin func()

	life  int // counts starts and kills, so it is odd while the process runs
	zero  time.Duration
	speed float64

	pausedUntil, cutUntil, offStoreUntil, corruptUntil time.Duration
}

func (p *process) launch(begin func()) {
	p.begin = begin
	p.after(p.between(0, plan.Slot), p.boot)
}

func (p *process) boot() {
	p.life, p.zero, p.speed, p.pausedUntil = p.life+1, p.now, 1+(p.random.Float64()-0.5)*800e-6, 0
	p.begin()
}

func (p *process) kill(lasts time.Duration) {
	if p.running() {
		p.life++
		p.after(lasts, p.boot)
	}
}

func (p *process) running() bool { return p.life%2 == 1 }

// clock is the process's own.
func (p *process) clock() time.Duration { return time.Duration(float64(p.now-p.zero) * p.speed) }

// trueTime is when the clock read t.
func (p *process) trueTime(t time.Duration) time.Duration {
	return p.zero + time.Duration(float64(t)/p.speed)
}

// later runs do after d, or once a pause is over, unless that life has ended.
func (p *process) later(d time.Duration, do func()) { p.inLife(p.life, d, do) }

func (p *process) inLife(life int, d time.Duration, do func()) {
	p.after(d, func() {
		switch {
		case p.life != life || !p.running():
		case p.now < p.pausedUntil:
			p.inLife(life, p.pausedUntil-p.now, do)
		default:
			do()
		}
	})
}

func (p *process) every(period time.Duration, do func()) {
	p.later(period, func() {
		do()
		p.every(period, do)
	})
}

// transit is when a message arrives: never, once or twice. Calm ones all take as long, so they keep their order.
func (w *world) transit() (delays []time.Duration, calm bool) {
	delay := func() time.Duration {
		if w.mishap(w.weather.delay) {
			return w.between(0, []time.Duration{100 * ms, 3 * time.Second}[w.random.IntN(2)])
		}
		return 2 * ms
	}
	if !w.mishap(w.weather.loss) {
		delays = append(delays, delay())
	}
	if w.mishap(w.weather.duplicate) {
		delays = append(delays, w.between(0, 3*time.Second))
	}
	return delays, len(delays) == 1 && delays[0] == 2*ms
}

// send carries a message between a link and one life of a controller, or back.
func (p *process) send(to *process, life int, arrive func()) {
	if p.now < p.cutUntil || p.now < to.cutUntil {
		return
	}
	delays, _ := p.transit()
	for _, d := range delays {
		to.inLife(life, d, arrive)
	}
}
