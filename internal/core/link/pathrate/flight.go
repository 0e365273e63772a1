package pathrate

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// longQueue is more than packets wait at a wire that is paced.
const longQueue = 6 * UnsentTime

// flight sums up the paths that have bytes on their way. It is counted afresh at each tick.
type flight struct {
	round            int // numbers the counts
	waiting, pending int // how many they are, and their bytes
	// These are of the paths that have more than they can carry. wanted is what they would deliver at the rates that they lately had.
	backlogged int
	wanted     plan.Kbps
	// These are of the paths that are moving.
	flowing                int
	roundTrips, queueTimes time.Duration
}

// Recount starts the count of a tick.
func (w *Wire) Recount() { w.flight = flight{round: w.flight.round + 1} }

// Share is what one path adds to a count. It changes only when the path is written to or polled.
type Share struct {
	pending              int
	wanted               plan.Kbps
	roundTrip, queueTime time.Duration
	backlogged, flowing  bool
}

// Share is zero for a phone that is not reading. None takes more than its congestion window allows.
func (p *Path) Share() Share {
	r := &p.reading
	if r.Choked || r.Pending() == 0 {
		return Share{}
	}
	s := Share{pending: r.Pending(), queueTime: r.RTT - r.LeastRTT, backlogged: p.backlogged, flowing: p.flowing()}
	s.roundTrip = max(r.LeastRTT, p.usualRTT-UnsentTime/2) // under jitter the least is a rare stroke of luck
	if p.backlogged {
		s.wanted = min(plan.RateOf(s.pending, s.roundTrip+max(p.kbps, p.lately).Time(s.pending)), r.windowKbps())
	}
	return s
}

// Count adds a path, which must be the only one of its viewer.
func (w *Wire) Count(p *Path) {
	p.countedIn = w.flight.round
	w.CountShare(p.Share())
}

// CountShare is Count for a path that is not polled in this tick. No one phone can fill the wire.
func (w *Wire) CountShare(s Share) {
	if s.pending == 0 {
		return
	}
	f := &w.flight
	f.waiting, f.pending = f.waiting+1, f.pending+s.pending
	if s.backlogged {
		f.backlogged, f.wanted = f.backlogged+1, f.wanted+min(s.wanted, w.carried/4)
	}
	if s.flowing {
		f.flowing, f.roundTrips, f.queueTimes = f.flowing+1, f.roundTrips+s.roundTrip, f.queueTimes+s.queueTime
	}
}

// Measuring tells whether paths are polled more often than usual, since stale readings would blur the wire's measurements.
func (w *Wire) Measuring() bool { return !w.ticks.Thrifty && (w.slow() || w.trial.runs() || w.crowded) }

// queueTime is how long packets wait in queues, on average.
func (f *flight) queueTime() time.Duration {
	return f.queueTimes / time.Duration(max(LeastWitnesses+1, f.flowing))
}

// queueTime is how long a path's packets may wait without that being the path's own doing. On a slow wire some wait twice as long as
// the average. On a clear one, a long average is only that of many weak paths.
func (w *Wire) queueTime() time.Duration {
	switch usual := w.flight.queueTime(); {
	case !w.holdsUp() && usual > longQueue:
		return longQueue
	case w.slow():
		return 2 * usual
	default:
		return usual
	}
}

// roundTrip is the usual one, on average.
func (f *flight) roundTrip() time.Duration { return f.roundTrips / time.Duration(max(1, f.flowing)) }

// isClear tells whether nothing waits.
func (f *flight) isClear() bool { return f.backlogged == 0 && f.queueTime() < UnsentTime }
