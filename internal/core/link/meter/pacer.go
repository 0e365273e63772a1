package meter

import (
	"math"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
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

// Pacer paces a link's writes, and measures what its wire carries. All of its rates include headers.
//
// A measurement is taken while the wire has a backlog, when what drains is its true rate. The pace then drops under
// that rate to empty the backlog, and rises again, slowly and then ever faster, until the wire pushes back once
// more or takes all that the link was told. A network that has only hiccuped gives readings that disagree, and then
// empties the backlog at once: after that the link goes straight back to its full rate. Until it is known which it
// was, only the writing slows down. Phones and plans that heard of every hiccup would give up rungs for seconds.
type Pacer struct {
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

// NewPacer returns the meter of a wire that is said to carry told.
func NewPacer(now time.Duration, told plan.Kbps) *Pacer {
	p := &Pacer{filledAt: now, from: now}
	p.Tell(told)
	return p
}

// Tell sets the rate that the wire is said to carry. A change voids the measurement.
func (p *Pacer) Tell(told plan.Kbps) {
	if told != p.told {
		p.told, p.found = told, 0
		p.pace = p.full()
	}
}

// full is just under the told rate, so that a backlog in the network always shrinks.
func (p *Pacer) full() plan.Kbps { return p.told * 995 / 1000 }

func (p *Pacer) dead() plan.Kbps { return max(1, p.told*deadPercent/100) }

// Pace is the rate at which the link writes, or will once a stop is over.
func (p *Pacer) Pace() plan.Kbps {
	if p.stopped {
		return p.full()
	}
	return p.pace
}

// Offered is the rate that a plan may count on.
func (p *Pacer) Offered() plan.Kbps {
	if p.stopped {
		return p.full()
	}
	return p.Carried()
}

// Carried is the rate that the wire is known to carry.
func (p *Pacer) Carried() plan.Kbps {
	if p.found == 0 {
		return p.full()
	}
	return p.carried
}

// Suspect tells whether slow paths are to be put down to the wire.
func (p *Pacer) Suspect(now time.Duration) bool { return now < p.blameUntil }

// Open tells whether the link may write video now.
func (p *Pacer) Open(now time.Duration) bool {
	if more := p.pace.Bytes(now - p.filledAt); more > 0 {
		p.tokens, p.filledAt = min(p.tokens+more, p.pace.Bytes(burstTime)+packetBytes), now
	}
	return p.tokens > 0 && !p.holding
}

// OpensIn is how long it will be before Open, which has just returned false, may be true.
func (p *Pacer) OpensIn() time.Duration { return p.pace.Time(max(0, 1-p.tokens)) }

// MostBytes is the longest write that keeps the pace smooth.
func (p *Pacer) MostBytes() int { return max(p.pace.Bytes(burstTime/2), 2*packetBytes) }

// Spend counts bytes on the wire against the pace.
func (p *Pacer) Spend(cost int) { p.tokens -= cost }

// Observe takes in the bytes that have drained since the last call, and what is in flight now.
func (p *Pacer) Observe(now time.Duration, drained int, f Flight) {
	if f.LatePaths > f.Liars {
		p.believeUntil = now + measureTime
	}
	suspect := f.LatePaths >= max(suspectPaths, f.Liars+1) && f.LateBytes >= p.pace.Bytes(suspectTime) && 2*f.LateBytes >= f.Bytes
	if p.suspect { // it takes less to stay suspect, or holding back would end every measurement
		suspect = f.LateBytes >= p.pace.Bytes(suspectTime/3) && 4*f.LateBytes >= f.Bytes && now < p.believeUntil
	}
	p.drained += drained * (packetBytes + headerBytes) / packetBytes
	elapsed := now - p.from
	if elapsed >= measureTime || suspect != p.suspect {
		kbps := plan.RateOf(p.drained, elapsed)
		switch {
		case p.suspect && elapsed >= measureTime:
			p.measured(now, kbps)
		case p.found == p.dead() && p.drained > 0 && !p.suspect && !suspect:
			p.found = 0 // back from the dead: try everything, and be told at once if that is too much
		case p.found > p.dead() && !p.proven && !p.suspect && !suspect && now >= p.retryAt:
			p.found, p.retryAt = 0, now+retryEvery
		case p.found != 0 && elapsed >= measureTime && !p.suspect:
			p.carried = max(p.carried, min(kbps, p.pace)*95/100)
		}
		p.from, p.drained = now, 0
	}
	if p.suspect = suspect; suspect {
		p.blameUntil = now + blameTime
	}
	p.probe(now)
	p.stopped = p.found != 0 && !p.proven && now < p.stopEnds
	p.holding = suspect && f.LatePaths > f.Liars && f.LateBytes >= p.pace.Bytes(holdTime)
}

func (p *Pacer) measured(now time.Duration, kbps plan.Kbps) {
	if kbps >= p.full()*95/100 {
		p.found = 0
		return
	}
	kbps = min(max(kbps, p.dead()), p.full())
	p.proven = p.proven && p.found != 0
	if p.found == 0 && kbps < p.full()*2/3 && now >= p.stopEnds+stopTime/2 {
		p.stopEnds = now + stopTime
	}
	if p.found != 0 && 8*kbps > 7*p.found && 7*kbps < 8*p.found { // the same sag, measured again
		kbps, p.proven = (kbps+2*p.found)/3, p.proven || kbps > 2*p.dead()
	}
	p.found, p.foundAt, p.carried = kbps, now, kbps
}

func (p *Pacer) probe(now time.Duration) {
	switch t := min(now-p.foundAt, 6*time.Second).Seconds(); p.found {
	case 0:
		p.pace = p.full()
	case p.dead():
		p.pace = p.found
	default:
		p.pace = min(p.full(), plan.Kbps(float64(p.found)*0.94*math.Exp2(t*t*t/12)))
	}
	if p.pace < p.full() || p.suspect {
		p.fullAt = now
	} else if now >= p.fullAt+trustAfter {
		p.found = 0
	}
}
