package meter

import (
	"math"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/plan"
)

const (
	// burstTime is how much of the wire's time may be written at once, to make up for a late timer.
	burstTime = 10 * time.Millisecond
	// The wire is suspect once this many paths, this much of its time and half of all bytes in flight are late.
	suspectPaths = 4
	suspectTime  = 15 * time.Millisecond
	// holdTime is the most of the wire's time that may be late in flight before writing stops.
	holdTime = 50 * time.Millisecond
	// measureTime is how long a suspect wire is watched to learn its rate.
	measureTime = 150 * time.Millisecond
	// blameTime is how long after a suspicion slow paths are still put down to the wire.
	blameTime = 200 * time.Millisecond
	// trustAfter is how long a wire must have taken its full rate to count as healed.
	trustAfter = time.Second
	// retryEvery is how often a measurement that no second one bore out may be set aside.
	retryEvery = 3 * time.Second
	// stopTime is how long a deep fall that no second measurement bears out is taken for a stop of the network.
	stopTime = 1200 * time.Millisecond
	// deadPercent of the told rate is the least that a link declares, so that it can find out that its wire is back.
	deadPercent = 2
)

// Cost is what a write of so many bytes takes on the wire.
func Cost(bytes int) int { return bytes + (bytes+packetBytes-1)/packetBytes*headerBytes }

// AckCost is what acknowledging a phone's message takes on the wire.
const AckCost = headerBytes

// Wire paces a link's writes, and measures what its wire carries. All of its rates include headers.
//
// A measurement is taken while the wire has a backlog, when what drains is its true rate. The pace then drops under
// that rate to empty the backlog, and rises again, slowly and then ever faster, until the wire pushes back once
// more or takes all that the link was told. A network that has only hiccuped gives readings that disagree, and then
// empties the backlog at once: after that the link goes straight back to its full rate. Until it is known which it
// was, only the writing slows down. Phones and plans that heard of every hiccup would give up rungs for seconds.
type Wire struct {
	told    plan.Kbps
	found   plan.Kbps // the last measurement; 0 while the wire is healthy
	foundAt time.Duration
	proven  bool          // two measurements in a row have agreed since the wire was healthy
	retryAt time.Duration // the earliest that an unproven one may be set aside
	carried plan.Kbps     // what a plan may count on while found is set
	pace    plan.Kbps
	fullAt  time.Duration // when the pace last was under the full rate

	stopEnds time.Duration // when the last deep fall will have lasted too long for a stop
	stopped  bool          // it may yet be one

	tokens   int
	filledAt time.Duration

	suspect      bool
	believeUntil time.Duration // liars alone cannot keep it suspect for longer
	blameUntil   time.Duration
	holding      bool
	from         time.Duration // of the running measurement
	drained      int
}

// NewWire returns the meter of a wire that is said to carry told.
func NewWire(now time.Duration, told plan.Kbps) *Wire {
	w := &Wire{filledAt: now, from: now}
	w.Tell(told)
	return w
}

// Tell sets the rate that the wire is said to carry. A change voids the measurement.
func (w *Wire) Tell(told plan.Kbps) {
	if told != w.told {
		w.told, w.found = told, 0
		w.pace = w.full()
	}
}

// full is just under the told rate, so that a backlog in the network always shrinks.
func (w *Wire) full() plan.Kbps { return w.told * 995 / 1000 }

func (w *Wire) dead() plan.Kbps { return max(1, w.told*deadPercent/100) }

// Pace is the rate at which the link writes, or will once a stop is over.
func (w *Wire) Pace() plan.Kbps {
	if w.stopped {
		return w.full()
	}
	return w.pace
}

// Offered is the rate that a plan may count on.
func (w *Wire) Offered() plan.Kbps {
	if w.stopped {
		return w.full()
	}
	return w.Carried()
}

// Carried is the rate that the wire is known to carry.
func (w *Wire) Carried() plan.Kbps {
	if w.found == 0 {
		return w.full()
	}
	return w.carried
}

// Suspect tells whether slow paths are to be put down to the wire.
func (w *Wire) Suspect(now time.Duration) bool { return now < w.blameUntil }

// Open tells whether the link may write video now.
func (w *Wire) Open(now time.Duration) bool {
	if more := w.pace.Bytes(now - w.filledAt); more > 0 {
		w.tokens, w.filledAt = min(w.tokens+more, w.pace.Bytes(burstTime)+packetBytes), now
	}
	return w.tokens > 0 && !w.holding
}

// OpensIn is how long it will be before Open, which has just returned false, may be true.
func (w *Wire) OpensIn() time.Duration { return w.pace.Time(max(0, 1-w.tokens)) }

// MostBytes is the longest write that keeps the pace smooth.
func (w *Wire) MostBytes() int { return max(w.pace.Bytes(burstTime/2), 2*packetBytes) }

// Spend counts bytes on the wire against the pace.
func (w *Wire) Spend(cost int) { w.tokens -= cost }

// Observe takes in the bytes that have drained since the last call, and what is in flight now.
func (w *Wire) Observe(now time.Duration, drained int, f Flight) {
	if f.LatePaths > f.Liars {
		w.believeUntil = now + measureTime
	}
	suspect := f.LatePaths >= max(suspectPaths, f.Liars+1) && f.LateBytes >= w.pace.Bytes(suspectTime) && 2*f.LateBytes >= f.Bytes
	if w.suspect { // it takes less to stay suspect, or holding back would end every measurement
		suspect = f.LateBytes >= w.pace.Bytes(suspectTime/3) && 4*f.LateBytes >= f.Bytes && now < w.believeUntil
	}
	w.drained += drained * (packetBytes + headerBytes) / packetBytes
	elapsed := now - w.from
	if elapsed >= measureTime || suspect != w.suspect {
		kbps := plan.RateOf(w.drained, elapsed)
		switch {
		case w.suspect && elapsed >= measureTime:
			w.measured(now, kbps)
		case w.found == w.dead() && w.drained > 0 && !w.suspect && !suspect:
			w.found = 0 // back from the dead: try everything, and be told at once if that is too much
		case w.found > w.dead() && !w.proven && !w.suspect && !suspect && now >= w.retryAt:
			w.found, w.retryAt = 0, now+retryEvery
		case w.found != 0 && elapsed >= measureTime && !w.suspect:
			w.carried = max(w.carried, min(kbps, w.pace)*95/100)
		}
		w.from, w.drained = now, 0
	}
	if w.suspect = suspect; suspect {
		w.blameUntil = now + blameTime
	}
	w.probe(now)
	w.stopped = w.found != 0 && !w.proven && now < w.stopEnds
	w.holding = suspect && f.LatePaths > f.Liars && f.LateBytes >= w.pace.Bytes(holdTime)
}

func (w *Wire) measured(now time.Duration, kbps plan.Kbps) {
	if kbps >= w.full()*95/100 {
		w.found = 0
		return
	}
	kbps = min(max(kbps, w.dead()), w.full())
	w.proven = w.proven && w.found != 0
	if w.found == 0 && kbps < w.full()*2/3 && now >= w.stopEnds+stopTime/2 {
		w.stopEnds = now + stopTime
	}
	if w.found != 0 && 8*kbps > 7*w.found && 7*kbps < 8*w.found { // the same sag, measured again
		kbps, w.proven = (kbps+2*w.found)/3, w.proven || kbps > 2*w.dead()
	}
	w.found, w.foundAt, w.carried = kbps, now, kbps
}

func (w *Wire) probe(now time.Duration) {
	switch t := min(now-w.foundAt, 6*time.Second).Seconds(); w.found {
	case 0:
		w.pace = w.full()
	case w.dead():
		w.pace = w.found
	default:
		w.pace = min(w.full(), plan.Kbps(float64(w.found)*0.94*math.Exp2(t*t*t/12)))
	}
	if w.pace < w.full() || w.suspect {
		w.fullAt = now
	} else if now >= w.fullAt+trustAfter {
		w.found = 0
	}
}
