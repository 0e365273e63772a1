package emulate

import (
	"math/rand/v2"
	"time"
)

// packet is one that the kernel holds for us.
type packet struct {
	id                  uint32
	source, destination uint32
	bytes               int       // with one IP and TCP header, also for a train
	came                time.Time // zero if the kernel does not say
}

// cameAt is when it came, on a clock that showed now at wall.
func (p packet) cameAt(now time.Duration, wall time.Time) time.Duration {
	if p.came.IsZero() {
		return now
	}
	return now - max(0, wall.Sub(p.came))
}

// held is a packet's number, and when it should go on.
type held struct {
	id uint32
	at time.Duration
}

// timetable decides in which tick each held packet is let go. Times count from any fixed moment.
type timetable struct {
	tick time.Duration

	due    map[int64][]held         // the packets of each tick, in the order in which they came
	spare  [][]held                 // emptied lists, to use again
	newest map[uint32]time.Duration // when each phone's last packet should go on
	next   int64                    // no packet is due in an earlier tick
	count  int
}

func newTimetable(tick time.Duration) *timetable {
	return &timetable{tick: tick, due: map[int64][]held{}, newest: map[uint32]time.Duration{}}
}

// add holds a packet that came at a time, or before it. It does not overtake one from the same source.
func (t *timetable) add(came time.Duration, p packet, air Air) {
	if t.count++; t.count == 1 {
		t.next = int64(came / t.tick)
	}
	at := max(came+air.RoundTrip+rand.N(air.Jitter+1), t.newest[p.source])
	t.newest[p.source] = at
	n := max(int64((at+t.tick-1)/t.tick), t.next)
	list, ok := t.due[n]
	if last := len(t.spare) - 1; !ok && last >= 0 {
		list, t.spare = t.spare[last], t.spare[:last]
	}
	t.due[n] = append(list, held{p.id, at})
}

// release hands over every packet that is due, and says how long it has been.
func (t *timetable) release(now time.Duration, letGo func(id uint32, late time.Duration)) {
	for ; t.count > 0 && t.next <= int64(now/t.tick); t.next++ {
		if list, ok := t.due[t.next]; ok {
			for _, p := range list {
				letGo(p.id, now-p.at)
			}
			delete(t.due, t.next)
			t.spare, t.count = append(t.spare, list[:0]), t.count-len(list)
		}
	}
}
