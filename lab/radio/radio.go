// Package radio models an access point that shares its time, for the simulator and the drill. It does no I/O.
//
// Stations that have packets waiting get equal time, by deficit round robin. Other people's traffic comes in bursts, each of which takes
// turns as one more station would. Nothing pushes back on the sender: what does not fit a station's queue is dropped.
package radio

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	// QueueBytes is what a radio holds for each station.
	QueueBytes = 512 << 10
	// Turn is the time that one station may take while others wait, unless a single packet takes longer.
	Turn = 4 * time.Millisecond
	// MeanBurst is the airtime of a burst of other traffic.
	MeanBurst = 100 * time.Millisecond
	// Never is when an idle radio has something to do.
	Never = time.Duration(math.MaxInt64)
)

// Radio carries packets of any type. It is not safe for concurrent use.
type Radio[P any] struct {
	// Air is the share of all time in which it can send. At 0 it is dead, and loses every packet.
	Air float64

	busy    float64
	random  *rand.Rand
	burstAt time.Duration // when the next begins
	freeAt  time.Duration // when what is on the air ends
	turns   []*Station[P] // those that have something waiting; the first has the turn
	onAir   bool          // it is the first's
}

// New returns a radio on which other traffic takes the share busy of all time.
func New[P any](now time.Duration, air, busy float64, random *rand.Rand) *Radio[P] {
	r := &Radio[P]{Air: air, busy: busy, random: random, burstAt: Never}
	if busy > 0 {
		r.burstAt = now + r.gap()
	}
	return r
}

func (r *Radio[P]) gap() time.Duration {
	return time.Duration(r.random.ExpFloat64() * float64(MeanBurst) / r.busy)
}

// Station is one phone, on one radio at a time.
type Station[P any] struct {
	// Kbps is what it would get with all of the time. At 0 it is out of reach.
	Kbps plan.Kbps

	queue   []waiting[P]
	bytes   int
	deficit time.Duration
	burst   time.Duration // the airtime that is left, if it stands for other traffic
}

type waiting[P any] struct {
	packet  P
	bytes   int
	airtime time.Duration
}

// Send queues a packet of so many bytes, headers included, and is false if it is dropped. Call Advance before and after it.
func (r *Radio[P]) Send(now time.Duration, to *Station[P], packet P, bytes int) bool {
	if r.Air == 0 || to.Kbps == 0 || to.bytes+bytes > QueueBytes {
		return false
	}
	if len(to.queue) == 0 {
		r.join(now, to)
	}
	to.queue, to.bytes = append(to.queue, waiting[P]{packet, bytes, to.Kbps.Time(bytes)}), to.bytes+bytes
	return true
}

func (r *Radio[P]) join(at time.Duration, s *Station[P]) {
	if len(r.turns) == 0 {
		r.freeAt = max(r.freeAt, at)
	}
	s.deficit, r.turns = Turn, append(r.turns, s)
}

// Leave drops all that the radio holds for a station.
func (r *Radio[P]) Leave(s *Station[P]) {
	if i := slices.Index(r.turns, s); i >= 0 {
		r.turns, r.onAir = slices.Delete(r.turns, i, i+1), r.onAir && i > 0
		s.queue, s.bytes = nil, 0
	}
}

// Advance hands over the packets whose last bytes have arrived by now, and returns when to call it again. deliver may call Send.
func (r *Radio[P]) Advance(now time.Duration, deliver func(P)) time.Duration {
	for r.Air == 0 && len(r.turns) > 0 {
		r.Leave(r.turns[0])
	}
	for {
		switch {
		case r.burstAt <= now && (len(r.turns) == 0 || r.burstAt <= r.freeAt):
			if length := time.Duration(r.random.ExpFloat64() * float64(MeanBurst)); r.Air > 0 {
				r.join(r.burstAt, &Station[P]{burst: length + 1})
			}
			r.burstAt += r.gap()
		case len(r.turns) == 0:
			return r.burstAt
		case r.freeAt > now:
			return r.freeAt
		case r.onAir:
			r.finish(deliver)
		default:
			r.begin()
		}
	}
}

func (r *Radio[P]) begin() {
	s := r.turns[0]
	airtime := min(s.burst, s.deficit)
	if s.burst -= airtime; len(s.queue) > 0 {
		airtime = s.queue[0].airtime
	}
	s.deficit -= airtime
	r.freeAt, r.onAir = r.freeAt+time.Duration(float64(airtime)/r.Air), true
}

func (r *Radio[P]) finish(deliver func(P)) {
	s := r.turns[0]
	arrived := s.queue[:min(1, len(s.queue))]
	r.onAir, s.queue = false, s.queue[len(arrived):]
	if len(s.queue) == 0 && s.burst == 0 {
		r.turns = r.turns[1:]
	}
	for len(r.turns) > 0 && r.turns[0].deficit <= 0 { // what a turn ran over by comes off the next
		r.turns[0].deficit += Turn
		r.turns = append(r.turns[1:], r.turns[0])
	}
	for _, w := range arrived {
		s.bytes -= w.bytes
		deliver(w.packet)
	}
}
