// Package vtime is virtual time: a queue of events that fire in order, as fast as they can be computed.
//
// A full house has a million events in each virtual second, nearly all of them due within a few milliseconds. So time
// moves in ticks and the queue is a timing wheel, which takes constant time where a heap would take most of the run.
// Events of one tick fire in the order in which they were added, so a run is the same every time.
package vtime

import "time"

const (
	// Tick is the step of time. An event fires at the first tick that is not before it is due.
	Tick = 100 * time.Microsecond
	// wheelTicks is one revolution of the wheel.
	wheelTicks = 1 << 14
)

// Event is something to be done.
type Event interface{ Fire() }

// Func is a function as an Event.
type Func func()

// Fire implements Event.
func (f Func) Fire() { f() }

// Clock is the time and its events. The zero Clock is at time 0, with none.
type Clock struct {
	// Now and Fired are only to be read.
	Now   time.Duration
	Fired int
	// MostFired, if set, stops the clock once so many events have fired, even within one tick.
	MostFired int

	wheel [wheelTicks][]Event
	later map[int64][]pending // by revolution
	spare [][]Event           // memory for the wheel's lists
}

type pending struct {
	tick  int64
	event Event
}

// At has an event fire at a time, or later in this tick if that has passed.
func (c *Clock) At(t time.Duration, e Event) {
	tick := int64((max(t, c.Now) + Tick - 1) / Tick)
	if revolution := tick / wheelTicks; revolution != int64(c.Now/Tick)/wheelTicks {
		if c.later == nil {
			c.later = map[int64][]pending{}
		}
		c.later[revolution] = append(c.later[revolution], pending{tick, e})
		return
	}
	list := &c.wheel[tick%wheelTicks]
	if *list == nil && len(c.spare) > 0 {
		*list, c.spare = c.spare[len(c.spare)-1], c.spare[:len(c.spare)-1]
	}
	*list = append(*list, e)
}

// After calls a function after a time.
func (c *Clock) After(d time.Duration, do func()) { c.At(c.Now+d, Func(do)) }

// RunUntil fires every event that is due before a time.
func (c *Clock) RunUntil(end time.Duration) {
	for c.Now < end {
		list := &c.wheel[c.Now/Tick%wheelTicks]
		for i := 0; i < len(*list); i++ { // it may grow meanwhile
			if c.Fired++; c.MostFired > 0 && c.Fired > c.MostFired {
				return
			}
			(*list)[i].Fire()
		}
		if *list != nil {
			clear(*list)
			c.spare, *list = append(c.spare, (*list)[:0]), nil
		}
		if c.Now += Tick; c.Now/Tick%wheelTicks == 0 {
			revolution := int64(c.Now/Tick) / wheelTicks
			for _, p := range c.later[revolution] {
				c.At(time.Duration(p.tick)*Tick, p.event)
			}
			delete(c.later, revolution)
		}
	}
}

// Timer calls a function at the time to which it was last set. Putting it off costs next to nothing.
type Timer struct {
	Clock *Clock
	Do    func()

	set, queued   bool
	due, queuedAt time.Duration
}

// Set replaces the timer's time.
func (t *Timer) Set(due time.Duration) {
	if t.set, t.due = true, due; !t.queued || due < t.queuedAt {
		t.queued, t.queuedAt = true, due
		t.Clock.At(due, t)
	}
}

// Stop keeps the timer from firing until it is set again.
func (t *Timer) Stop() { t.set = false }

// IsSet tells whether the timer is yet to fire.
func (t *Timer) IsSet() bool { return t.set }

// Fire implements Event.
func (t *Timer) Fire() {
	if !t.queued || t.queuedAt > t.Clock.Now { // an earlier event took this one's place
		return
	}
	switch t.queued = false; {
	case !t.set:
	case t.due > t.Clock.Now:
		t.Set(t.due)
	default:
		t.set = false
		t.Do()
	}
}
