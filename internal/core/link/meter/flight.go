package meter

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// flight sums up the paths that have bytes on their way. It is counted afresh at each tick.
type flight struct {
	// These are of the paths that are moving. Bytes beyond what a path's own rate explains wait for that path, and are left out.
	bytes, paths                       int
	roundTrips, leastTrips, queueTimes time.Duration
	// wanted is what all would deliver if the wire were no limit, and waiting is how many they are.
	wanted  plan.Kbps
	waiting int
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
	roundTrip := max(r.LeastRTT, p.usualRTT-unsentTime/2) // by a shorter one the link would only measure its own bound
	rate := plan.RateOf(r.Pending(), roundTrip+p.kbps.Time(r.Pending()))
	f.wanted, f.waiting = f.wanted+min(rate, r.windowKbps(), w.carried/4), f.waiting+1
	if p.flowing() {
		f.bytes, f.paths = f.bytes+min(r.Pending(), p.kbps.Bytes(2*(roundTrip+unsentTime))), f.paths+1
		f.roundTrips, f.leastTrips, f.queueTimes = f.roundTrips+roundTrip, f.leastTrips+r.LeastRTT, f.queueTimes+r.RTT-r.LeastRTT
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

// queued tells whether packets wait in queues for far longer than jitter explains.
func (f *flight) queued() bool {
	return f.queueTime() > (f.roundTrips-f.leastTrips)*3/2/time.Duration(max(1, f.paths))+2*unsentTime
}

// roundTrip is the usual one, on average.
func (f *flight) roundTrip() time.Duration { return f.roundTrips / time.Duration(max(1, f.paths)) }

// bounded tells whether a slow wire has all in flight that it should. That is the usual round trip, half of the least so that a rise shows,
// and a little for late polls and ticks. Any more would stand in a queue, ahead of pieces that are needed sooner.
//
// A bound that is too low would be measured in place of the wire, and confirm itself. So it gives way to probes that pass: by a quarter
// once buffers have had time to recover from the fall, and wholly if the bytes stand in queues that can only be the paths' own.
func (w *Wire) bounded() bool {
	f, kbps := &w.flight, w.carried
	switch clear := w.probes.clear(); {
	case !w.slow() || w.thrifty || clear && f.queueTime() > longQueue*3/2:
		return false
	case clear && w.tickedAt >= w.wholeAt+2*plan.SegmentTime:
		kbps += kbps / 4
	}
	return f.bytes >= kbps.Bytes(f.roundTrip()+f.leastTrips/time.Duration(max(1, 2*f.paths))+2*unsentTime+w.Late())
}
