package emulate

import (
	"math/rand/v2"
	"time"
)

// packet is one that the kernel holds for us.
type packet struct {
	id     uint32
	source uint32    // the phone's address
	acked  uint32    // TCP's acknowledgement number
	came   time.Time // zero if the kernel does not say
}

// held is a packet's number, and when it should go on.
type held struct {
	id uint32
	at time.Duration
}

type lastPacket struct {
	at    time.Duration // when it should go on
	acked uint32
}

// timetable decides in which tick each held packet is let go. Times count from any fixed moment.
type timetable struct {
	air Air

	due    map[int64][]held      // the packets of each tick, in the order in which they came
	spare  [][]held              // emptied lists, to use again
	newest map[uint32]lastPacket // of each phone
	next   int64                 // no packet is due in an earlier tick
	count  int
}

func newTimetable(air Air) *timetable {
	return &timetable{air: air, due: map[int64][]held{}, newest: map[uint32]lastPacket{}}
}

// inOrder tells whether all packets go on in the order in which they came, and not only each phone's.
func (t *timetable) inOrder() bool { return t.air.Jitter == 0 }

// add holds a packet that came at a time, or before it.
func (t *timetable) add(came time.Duration, p packet) {
	if t.count++; t.count == 1 {
		t.next = int64(came / tick)
	}
	if t.inOrder() {
		p.source = 0
	}
	last := t.newest[p.source]
	at := max(came+t.air.RoundTrip+t.jitter(p.acked-last.acked), last.at)
	t.newest[p.source] = lastPacket{at, p.acked}
	n := max(int64((at+tick-1)/tick), t.next)
	list, ok := t.due[n]
	if last := len(t.spare) - 1; !ok && last >= 0 {
		list, t.spare = t.spare[last], t.spare[:last]
	}
	t.due[n] = append(list, held{p.id, at})
}

// jitter draws the extra delay of a packet that acknowledges so many new bytes.
//
// A phone that is sent single packets acknowledges every second one, and the last acknowledgement waits behind the
// unluckiest. One that is sent a train acknowledges it once. So that trains do not make a lossy link kinder, that packet
// draws once for each acknowledgement that it stands for.
func (t *timetable) jitter(ackedBytes uint32) time.Duration {
	extra := rand.N(t.air.Jitter + 1)
	if t.air.LossPercent > 0 && ackedBytes <= shortTrainBytes { // or it is of another connection, or follows a repair
		for range ackedBytes / (2 * payloadBytes) {
			extra = max(extra, rand.N(t.air.Jitter+1))
		}
	}
	return extra
}

// release hands over every packet that is due, and says how long it has been.
func (t *timetable) release(now time.Duration, letGo func(id uint32, late time.Duration)) {
	for ; t.count > 0 && t.next <= int64(now/tick); t.next++ {
		if list, ok := t.due[t.next]; ok {
			for _, p := range list {
				letGo(p.id, now-p.at)
			}
			delete(t.due, t.next)
			t.spare, t.count = append(t.spare, list[:0]), t.count-len(list)
		}
	}
}
