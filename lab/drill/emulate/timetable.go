package emulate

import (
	"math/rand/v2"
	"time"
)

// packet is one that the kernel holds for us.
type packet struct {
	id     uint32
	source uint32 // the phone's address
}

// timetable decides in which tick each held packet is let go. Times count from any fixed moment.
type timetable struct {
	air Air

	due    map[int64][]uint32 // the packets of each tick, in the order in which they came
	spare  [][]uint32         // emptied lists, to use again
	newest map[uint32]int64   // the tick of each phone's last packet
	next   int64              // no packet is due in an earlier tick
	count  int
}

func newTimetable(air Air) *timetable {
	return &timetable{air: air, due: map[int64][]uint32{}, newest: map[uint32]int64{}}
}

// add holds a packet that came no later than now.
func (t *timetable) add(now time.Duration, p packet) {
	if t.count++; t.count == 1 {
		t.next = int64(now / tick)
	}
	at := now + t.air.RoundTrip + rand.N(t.air.Jitter+1)
	n := max(int64((at+tick-1)/tick), t.newest[p.source], t.next)
	t.newest[p.source] = n
	list, ok := t.due[n]
	if last := len(t.spare) - 1; !ok && last >= 0 {
		list, t.spare = t.spare[last], t.spare[:last]
	}
	t.due[n] = append(list, p.id)
}

// release hands over every packet that is due, and says how long it has been.
func (t *timetable) release(now time.Duration, letGo func(id uint32, late time.Duration)) {
	for ; t.count > 0 && t.next <= int64(now/tick); t.next++ {
		if list, ok := t.due[t.next]; ok {
			for _, id := range list {
				letGo(id, now-time.Duration(t.next)*tick)
			}
			delete(t.due, t.next)
			t.spare, t.count = append(t.spare, list[:0]), t.count-len(list)
		}
	}
}
