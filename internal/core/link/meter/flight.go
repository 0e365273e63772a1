package meter

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// flight sums up the paths that have bytes on their way. It is counted afresh at each tick.
type flight struct {
	// These are of the paths that are moving. Bytes beyond what a path's own rate explains wait for that path, and are left out.
	bytes, paths           int
	roundTrips, queueTimes time.Duration
	// wanted is what all would deliver if the wire were no limit, and waiting is how many they are. The last probe was held up on so many of them.
	wanted          plan.Kbps
	waiting, heldUp int
}

// Recount starts the count of a tick.
func (w *Wire) Recount() { w.flight = flight{} }

// Count adds a path, which must be the only one of its viewer. No one phone can fill the wire, nor take more than its
// congestion window allows, and one that is not reading takes none of it.
func (w *Wire) Count(p *Path) {
	f, r := &w.flight, p.reading
	if r.Choked || r.Pending() == 0 {
		return
	}
	roundTrip := max(p.roundTrip(), p.usualRTT-unsentTime/2) // by a shorter one the link would only measure its own bound
	freeTrip := roundTrip
	if w.probes.jammed() { // the usual one may have some of the wire's queue in it
		freeTrip = p.roundTrip()
	}
	rate := plan.RateOf(r.Pending(), freeTrip+p.kbps.Time(r.Pending()))
	f.wanted, f.waiting = f.wanted+min(rate, r.windowKbps(), w.carried/4), f.waiting+1
	if p.waited {
		f.heldUp++
	}
	if p.flowing() {
		f.bytes, f.paths = f.bytes+min(r.Pending(), p.kbps.Bytes(2*(roundTrip+unsentTime))), f.paths+1
		f.roundTrips, f.queueTimes = f.roundTrips+roundTrip, f.queueTimes+r.RTT-r.LeastRTT
	}
}

// queueTime is how long packets wait in queues, on average.
func (f *flight) queueTime() time.Duration {
	return f.queueTimes / time.Duration(max(LeastWitnesses+1, f.paths))
}

// queueTime is how long a path's packets may wait without that being the path's own doing. On a slow wire some wait twice as long as
// the average. On a clear one, a long average is only that of many weak paths.
func (w *Wire) queueTime() time.Duration {
	switch usual := w.flight.queueTime(); {
	case w.probes.clear() && usual > longQueue:
		return longQueue
	case w.slow():
		return 2 * usual
	default:
		return usual
	}
}

// full tells whether more is in flight than a wire of some rate should have: a round trip and a half, and a little for late polls
// and ticks.
func (f *flight) full(kbps plan.Kbps, late time.Duration) bool {
	return f.bytes >= kbps.Bytes(f.roundTrips*3/2/time.Duration(max(1, f.paths))+2*unsentTime+late)
}
