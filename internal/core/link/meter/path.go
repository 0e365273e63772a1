// Package meter measures, from what phones acknowledge, what each path carries and what the link's wire carries.
//
// Deadline order counts only while the queue is in the link's process. So a link writes just under its wire's rate,
// and keeps no more in flight on a path than the path drains in a moment. Both rates can change without notice,
// and the same symptom, bytes that are acknowledged late, has two causes: where most bytes in flight are late it
// is the wire, and otherwise it is that phone's path.
//
// Times are readings of the link's monotonic clock.
package meter

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	packetBytes = 1448 // of a full TCP segment
	headerBytes = 66   // Ethernet, IP and TCP

	// windowTime is how much may wait in the network ahead of a path, which is what a tap can find in its way.
	windowTime     = 16 * time.Millisecond
	minWindowBytes = 4 * packetBytes
	maxWindowBytes = 1 << 20

	// lateAfter is how long after they should have drained bytes count as late.
	lateAfter = 30 * time.Millisecond
	// stuckAfter is when a path that drains nothing stops being evidence about the wire.
	stuckAfter = 600 * time.Millisecond

	// A sample of a path's rate covers at least sampleTime and sampleBytes, or else longSample.
	sampleTime  = 80 * time.Millisecond
	sampleBytes = 48 << 10
	longSample  = 500 * time.Millisecond
	// forgetAfter is when a measurement that nothing has confirmed is doubled, so that the path is tried again.
	forgetAfter = 10 * time.Second

	// A path must show that it carries more than this, or a false signal would put a megabyte in the network.
	trustedKbps plan.Kbps = 64_000
	floorKbps   plan.Kbps = 20
)

// Reading is what the kernel says of one connection.
type Reading struct {
	Unacked int           // bytes written and not yet acknowledged
	RTT     time.Duration // the least seen
	Choked  bool          // the phone is not reading, which says nothing about path or wire
}

// Path is the flow of bytes to one phone. Call Signal before anything else.
type Path struct {
	ceiling, kbps plan.Kbps
	measured      time.Duration // when kbps last changed or was confirmed
	reading       Reading       // as of the last poll, plus what was written since
	polled        time.Duration
	progress      time.Duration // when bytes last drained, or there were none to drain

	// The mark is a place in the stream that should be acknowledged by markBy.
	markBytes  int
	markBy     time.Duration
	markMissed bool
	late       bool
	// A weak path can hand over a whole window at once after a long wait, so marks are timed too.
	markAt    time.Duration
	markSize  int
	markFair  bool // neither the wire nor the phone has held it up
	slowBytes int  // of the slow marks in a row
	slowTime  time.Duration

	// A sample runs while the path is never without bytes to carry.
	sampling   bool
	sampleFrom time.Duration
	sampled    int
	dry        int // polls in a row that found a full window gone
}

// Signal sets the rate that the radio allows, zero if unknown. A change voids the measurement.
func (p *Path) Signal(now time.Duration, kbps plan.Kbps) {
	ceiling := max(floorKbps, plan.Path{SignalKbps: kbps}.Ceiling())
	if ceiling == p.ceiling {
		return
	}
	if p.ceiling, p.kbps, p.measured = ceiling, min(ceiling, trustedKbps), now; kbps == 0 {
		p.kbps = plan.Guess
	}
}

// Kbps is the path's rate, as far as is known.
func (p *Path) Kbps() plan.Kbps { return p.kbps }

// Measured is the path's rate if that is under what its signal allows, and otherwise 0.
func (p *Path) Measured() plan.Kbps {
	if p.kbps < p.ceiling {
		return p.kbps
	}
	return 0
}

func (p *Path) window() int {
	return min(max(p.kbps.Bytes(p.reading.RTT+windowTime), minWindowBytes), maxWindowBytes)
}

// refillBytes is the least that is worth a write.
func (p *Path) refillBytes() int {
	return min(max(p.kbps.Bytes(windowTime), minWindowBytes), maxWindowBytes) * 3 / 5
}

// Room is how many bytes may be written now.
func (p *Path) Room() int {
	if room := p.window() - p.reading.Unacked; room >= p.refillBytes() && !p.reading.Choked {
		return room
	}
	return 0
}

// InFlight is the bytes that were unacknowledged at the last poll, and those written since.
func (p *Path) InFlight() int { return p.reading.Unacked }

// Unpolled is how long it has been since anything was known to be acknowledged or not.
func (p *Path) Unpolled(now time.Duration) time.Duration { return now - p.polled }

// Choked tells whether the phone had stopped reading at the last poll.
func (p *Path) Choked() bool { return p.reading.Choked }

// Flowing tells whether the path's bytes are draining at about its rate.
func (p *Path) Flowing() bool { return !p.late && !p.reading.Choked }

// Quiet is for how long bytes have been in flight with none acknowledged.
func (p *Path) Quiet() time.Duration { return p.polled - p.progress }

// Wrote counts bytes written to the connection.
func (p *Path) Wrote(now time.Duration, bytes int) {
	if p.reading.Unacked == 0 {
		p.polled, p.progress = now, now
	}
	if p.reading.Unacked += bytes; p.markBytes <= 0 {
		p.mark(now)
	}
}

func (p *Path) mark(now time.Duration) {
	p.markBytes = p.reading.Unacked - packetBytes // the last packet's acknowledgement may be delayed
	p.markAt, p.markSize, p.markFair = now, p.reading.Unacked, true
	p.markBy, p.markMissed = now+p.reading.RTT+p.kbps.Time(p.reading.Unacked)+lateAfter, false
}

// NextPoll is when a poll is likely to find room, or to find everything gone if there is room already.
func (p *Path) NextPoll() time.Duration {
	wait := p.reading.RTT + p.kbps.Time(p.reading.Unacked)
	if p.Room() == 0 {
		wait = p.kbps.Time(p.reading.Unacked - p.window() + p.refillBytes()*17/16)
	}
	return p.polled + min(max(wait, 3*time.Millisecond, p.Quiet()/4), 100*time.Millisecond)
}

// Polled takes in a reading, and returns the bytes that have drained since the last. While the wire is suspect, a
// slow path is not to blame.
func (p *Path) Polled(now time.Duration, r Reading, wireSuspect bool) (drained int) {
	drained = max(0, p.reading.Unacked-r.Unacked)
	wasFull, elapsed := p.Room() == 0, now-p.polled
	p.reading, p.polled = r, now
	if drained > 0 || r.Unacked == 0 {
		p.progress = now
	}
	p.markFair = p.markFair && !wireSuspect && !r.Choked
	if p.markBytes -= drained; p.markBytes <= 0 {
		p.timeMark(now)
		p.late = p.markMissed && r.Unacked > packetBytes
		p.mark(now)
	} else if now > p.markBy {
		p.markMissed, p.late = true, true
	}

	busy := r.Unacked > p.kbps.Bytes(r.RTT)/2+packetBytes && !r.Choked && !wireSuspect
	switch {
	case !busy:
		p.sampling = false
	case !p.sampling:
		p.sampling, p.sampleFrom, p.sampled = drained > 0, now, 0
	default:
		p.sample(now, drained)
	}
	if wasFull {
		if p.dry++; r.Unacked > packetBytes || plan.RateOf(drained, elapsed) < p.kbps {
			p.dry = 0
		} else if p.dry >= 2 {
			p.set(now, p.kbps*3/2)
		}
	}
	if now > p.measured+forgetAfter && p.ceiling < plan.Unlimited {
		p.set(now, 2*p.kbps)
	}
	return drained
}

// timeMark lowers the rate when marks in a row have taken far too long. One alone may be a lost packet.
func (p *Path) timeMark(now time.Duration) {
	if p.markSize <= 2*packetBytes {
		return
	}
	took := now - p.markAt - p.reading.RTT
	if !p.markMissed || !p.markFair || now < p.markBy+lateAfter || plan.RateOf(p.markSize, took) > p.kbps/2 {
		p.slowBytes, p.slowTime = 0, 0
		return
	}
	if p.slowBytes > 0 {
		p.set(now, plan.RateOf(p.slowBytes+p.markSize, p.slowTime+took))
	}
	p.slowBytes, p.slowTime = p.slowBytes+p.markSize, p.slowTime+took
}

func (p *Path) sample(now time.Duration, drained int) {
	p.sampled += drained
	elapsed := now - p.sampleFrom
	if drained == 0 || elapsed < sampleTime || p.sampled < sampleBytes && elapsed < longSample {
		return
	}
	switch kbps := plan.RateOf(p.sampled, elapsed); {
	case kbps < p.kbps/2:
		p.set(now, kbps)
	case p.kbps < p.ceiling || kbps < p.kbps*2/3: // a busy wire takes a little from every path
		p.set(now, (p.kbps+kbps)/2)
	}
	p.sampleFrom, p.sampled = now, 0
}

func (p *Path) set(now time.Duration, kbps plan.Kbps) {
	p.kbps, p.measured = min(max(kbps, floorKbps), p.ceiling), now
}

// Flight sums up the bytes in flight on a link's paths.
type Flight struct {
	Bytes, LateBytes, LatePaths int
	// Liars is how many of the paths may be late on purpose.
	Liars int
}

// Add counts one path, unless it says nothing about the wire.
func (f *Flight) Add(p *Path) {
	if p.reading.Choked || p.Quiet() > stuckAfter {
		return
	}
	if f.Bytes += p.reading.Unacked; p.late {
		f.LateBytes += p.reading.Unacked
		f.LatePaths++
	}
}
