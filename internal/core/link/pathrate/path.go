// Package pathrate estimates what a link's wire carries (wire.go, capacity.go, trial.go),
// and what each path over it carries (path.go, sample.go, writes.go, overestimate.go, jam.go, stuck.go, jitter.go).
//
// The kernel's congestion control owns each path: it decides how many bytes are in flight, and it repairs losses.
// The link decides only whose bytes go next, and how fast it writes in all. Order counts only for bytes that are still
// in the link's process, so it leaves a socket no more unsent bytes than the path takes in a moment.
//
// Estimates go to the plan and to the phones, and that of a slow wire sets the
// pace. They are of rates alone, with bytes that have arrived beyond a lost packet counted as delivered. So jitter
// and loss, which make bytes late and leave rates as they were, are not taken for a slow wire.
//
// Times are readings of the link's monotonic clock.
package pathrate

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	packetBytes = 1448 // of a full TCP segment
	headerBytes = 66   // Ethernet, IP and TCP

	// UnsentTime is how much of a path's time may wait unsent in its socket. That must last from one poll to the next,
	// and it is what a tap can find in its way.
	UnsentTime                        = 16 * time.Millisecond
	leastUnsentBytes, mostUnsentBytes = 4 * packetBytes, 256 << 10
	// crawlTime bounds leastUnsentBytes on a very slow path. What waits in its socket holds up the statuses, cannot be taken back, and
	// reaches the phone only as whole frames, so seconds of it would have the phone lose its grant and hang up.
	crawlTime = plan.Slot

	// forgetAfter is when a rate that nothing has confirmed is doubted, so that the path is tried again.
	forgetAfter = 10 * time.Second
	// A signal is believed up to trustedKbps, and no rate falls under floorKbps.
	trustedKbps, floorKbps plan.Kbps = 64_000, 20
)

// Reading is what the kernel says of one connection.
type Reading struct {
	// Of the bytes written, Unsent have not left, and InFlight have left and are not known to have arrived.
	Unsent, InFlight int
	// Resent counts all the bytes that the connection has sent again.
	Resent        int
	RTT, LeastRTT time.Duration // the first is smoothed
	// Kbps is the rate of delivery over a recent round trip.
	Kbps plan.Kbps
	// WindowBytes is the congestion window, unless that is BBR's. Others shrink with every loss, and so are often what limits
	// a path. BBR's only follows what the path has been getting, which says nothing on whose fault that was.
	WindowBytes int
	// AllowedKbps is the most that the congestion control would send now, by its window and by its pace.
	AllowedKbps plan.Kbps
	// Choked means that the phone is not reading, which says nothing about path or wire.
	Choked bool
}

// Pending is the bytes that have been written and are not known to have arrived.
func (r Reading) Pending() int { return r.Unsent + r.InFlight }

// windowKbps is what the congestion window would carry with no queue in the way.
func (r Reading) windowKbps() plan.Kbps {
	if r.WindowBytes == 0 {
		return plan.Unlimited
	}
	return plan.RateOf(r.WindowBytes, r.LeastRTT)
}

// Path is the flow of bytes to one phone. Set Wire and Viewer, and call Signal before anything else.
type Path struct {
	Wire   *Wire
	Viewer plan.ViewerID
	// LeastFeed is a rate that the path is known to carry when it is served first, whatever share it has lately had.
	LeastFeed plan.Kbps

	guess, kbps plan.Kbps
	measured    time.Duration // when kbps was last set
	reading     Reading       // as of the last poll, plus what was written since
	polled      time.Duration
	read        bool // there has been a poll
	// calmRTT is the least smoothed round trip since the connection's first trains, which are too few to smooth. delivered counts up to those.
	calmRTT   time.Duration
	delivered int
	firstRTT  time.Duration // the smoothed one at the first poll, which is that of the handshake
	// usualRTT is a mean over the times when neither path nor wire had a backlog. Under jitter it is far longer than calmRTT.
	usualRTT time.Duration
	lately   plan.Kbps // follows kbps down only over a second or so
	pressed  stint
	// countedIn is the wire's last count that had it. A viewer has one path in each, and so one vote in a trial.
	countedIn int
	sampler
	over      overestimate
	jam       jam
	stuck     stuck
	progress  time.Duration // when bytes last arrived, or there were none to arrive
	restarted time.Duration
}

// Signal takes the rate that the phone's radio reports, zero if none, as a first guess. A change voids the measurement.
func (p *Path) Signal(now time.Duration, kbps plan.Kbps) {
	guess := plan.Guess
	if kbps > 0 {
		guess = min(max(kbps.Payload(), floorKbps), trustedKbps)
	}
	if guess != p.guess {
		p.guess, p.kbps, p.lastSample, p.measured = guess, guess, guess, now
		p.peakKbps, p.over, p.known, p.jam = 0, overestimate{}, false, jam{}
	}
}

// Kbps is the payload that the path has been seen to carry, or else the first guess. The phone deals by it.
func (p *Path) Kbps() plan.Kbps { return p.kbps }

// Measured is what the plan is told, or zero while there is only the first guess. On a path that loses packets the estimate dips
// with each run of losses. A plan that followed it down would leave the path parts too short to show that it carries more. So the plan
// hears the best that such a path has lately done, unless a queue or a long fade has shown its limit. It also hears any overestimate (overestimate.go),
// and no dip that a slow wire may have caused (jam.go).
func (p *Path) Measured() plan.Kbps {
	if p.kbps == p.guess {
		return 0
	}
	kbps := max(p.kbps, p.over.kbps)
	if p.reading.Resent > 0 {
		kbps = max(kbps, p.peak(p.polled))
	}
	if p.Wire.slow() {
		kbps = max(kbps, p.jam.high.kbps)
	}
	return kbps
}

// Resume takes over what an earlier connection has shown of the same path. A path that has faded is often the reason why
// a phone dials again, and its first guess would choke it again.
func (p *Path) Resume(earlier *Path) {
	p.guess, p.kbps, p.lastSample, p.measured = earlier.guess, earlier.kbps, earlier.lastSample, earlier.measured
	p.over, p.jam, p.stuck = earlier.over, earlier.jam, earlier.ending()
}

// Inherit takes another edge's measurement, if there is one, in place of the first guess or of one from before it came.
func (p *Path) Inherit(came time.Duration, kbps plan.Kbps) {
	if kbps > 0 && (p.kbps == p.guess || p.measured < came) {
		p.kbps, p.lastSample, p.measured = max(kbps, floorKbps), max(kbps, floorKbps), came
	}
}

// Leave takes the path off its wire.
func (p *Path) Leave() { p.Wire.pend(-p.Pending()) }

// Join puts a path that has left one wire on another.
func (p *Path) Join(w *Wire) {
	p.Wire, p.countedIn = w, 0
	w.pend(p.Pending())
}

// feedKbps is the rate at which the socket must be refilled. It may be twice the estimate, so that one that is too low
// is found out.
func (p *Path) feedKbps() plan.Kbps {
	return max(min(max(p.kbps, p.reading.AllowedKbps), 2*p.kbps, p.Wire.mostFeed()), p.LeastFeed)
}

// roundTrip is the usual one when the path is calm, less what ticks and trains add. Where jitter is long the least is a rare stroke of luck, and a link that went by
// that would keep too little in flight, and then find its wire slow.
func (p *Path) roundTrip() time.Duration {
	return min(max(p.reading.LeastRTT, p.calmRTT-UnsentTime/2), p.reading.LeastRTT+mostJitter*2/3)
}

// RoundTrip is how long an acknowledgement takes with no queue in the way. It allows for little jitter, since on a radio
// the handshakes that seem to show that have waited in the link's own queue.
func (p *Path) RoundTrip() time.Duration {
	return p.reading.LeastRTT + min(p.jitter()/2, UnsentTime/2)
}

// waiting is the bytes that stand in a queue. Those are the unsent ones, and any in flight beyond three round trips. BBR
// keeps less than that, unless a burst on a very short round trip has made it take the path for far faster than it is.
func (p *Path) waiting() int {
	return p.reading.Unsent + max(0, p.reading.InFlight-p.feedKbps().Bytes(3*p.roundTrip()))
}

// mostUnsent lasts through a bunch of acknowledgements too. BBR would take a socket that ran dry in each for a program with little to send, and
// never open its window to what jitter holds up.
func (p *Path) mostUnsent() int {
	least := min(max(p.kbps.Bytes(crawlTime), packetBytes), leastUnsentBytes)
	return min(max(p.feedKbps().Bytes(UnsentTime+p.Wire.ticks.Late+p.jitter()*2/3), least), mostUnsentBytes)
}

// Room is how many bytes may be written now. It is 0 until a write is worth its cost.
func (p *Path) Room() int {
	most := p.mostUnsent()
	if room := most - p.waiting(); room >= most*3/5 && !p.reading.Choked {
		return room
	}
	return 0
}

// Left is how many bytes a write that has been begun may still take.
func (p *Path) Left() int { return max(0, p.mostUnsent()-p.waiting()) }

// LeftFor is the same for a socket that may hold so much of the path's time. It is 0 if that is under a train, which passes
// at once and would make the path seem faster. One that has ever shown its limit may be overrated just so, and needs the longest train.
func (p *Path) LeftFor(lasting time.Duration) int {
	if bytes := p.kbps.Bytes(lasting); bytes < trainBytes || p.limitedUntil > 0 && bytes < 2*trainBytes {
		return 0
	}
	return min(p.kbps.Bytes(lasting), mostUnsentBytes) - p.waiting()
}

// HeldByItself tells whether the path's next piece waits for the path, and not for the link or its wire.
func (p *Path) HeldByItself() bool { return p.Room() == 0 && !p.Wire.holdsUp() }

// Pending is the bytes that had not arrived at the last poll, and those written since.
func (p *Path) Pending() int { return p.reading.Pending() }

// Choked tells whether the phone had stopped reading at the last poll.
func (p *Path) Choked() bool { return p.reading.Choked }

// Quiet is for how long bytes have been pending with none arriving.
func (p *Path) Quiet() time.Duration { return p.polled - p.progress }

// flowing tells whether the path is taking its share of the wire. One that waits out a timeout is not.
func (p *Path) flowing() bool { return p.Quiet() <= 2*(p.reading.RTT+UnsentTime) }

// queued tells whether the path's packets wait in a queue of its own, which shows that it is given all that it can carry.
func (p *Path) queued(r Reading) bool {
	return r.RTT-r.LeastRTT > r.LeastRTT/4+UnsentTime+p.Wire.queueTime()
}

// Wrote counts bytes written to the connection, and tells whether its congestion control should first start afresh.
//
// That is so once a slot, unless the path has a queue. BBR takes each part that met a loss for a sign of a slower path, and
// parts are too short for it to find out otherwise, so its estimate would only ever fall. It would also nearly stop for 200 ms in
// every 10 s to measure the round trip, and hold up any tap that came then. A restart keeps the window.
// A thrifty link spares itself that where nothing has been lost.
func (p *Path) Wrote(now time.Duration, bytes int) (restart bool) {
	restart = now >= p.restarted+plan.Slot && (!p.Wire.ticks.Thrifty || p.reading.Resent > 0) && (p.Pending() == 0 || !p.queued(p.reading))
	if p.Pending() == 0 {
		p.polled, p.progress = now, now
	}
	if p.reading.Unsent == 0 || now > p.polled+UnsentTime && p.Room() > 0 { // it has been left with room
		p.emptyAt = now
	}
	p.reading.Unsent += bytes
	p.writes.add(now, p.reading.LeastRTT+p.jitter(), bytes)
	p.Wire.pend(bytes)
	if restart {
		p.restarted = now
	}
	return restart
}

// NextPoll is when a poll is likely to find room, or to find that everything has arrived if there is room already.
func (p *Path) NextPoll() time.Duration {
	wait := p.reading.RTT + p.kbps.Time(p.reading.Unsent)
	if p.Room() == 0 {
		wait = p.feedKbps().Time(p.waiting() - p.mostUnsent()/3)
	}
	if p.Wire.Measuring() {
		wait = min(wait, UnsentTime)
	}
	return p.polled + min(max(wait, 3*time.Millisecond, p.Quiet()/8), 100*time.Millisecond)
}

// Polled takes in a reading, and tells the wire what it has carried since the last.
func (p *Path) Polled(now time.Duration, r Reading) {
	arrived := max(0, p.Pending()-r.Pending())
	p.Wire.arrived(now, arrived, p.backlogged)
	p.lately = max(p.kbps, p.lately-plan.RateOf(p.lately.Bytes(min(now-p.polled, time.Second)), time.Second))
	if p.read { // a stock player's connection has a history
		p.Wire.Overhead(Cost(max(0, r.Resent-p.reading.Resent)))
	} else {
		p.judgeHandshake(now, r)
	}
	p.settle(r, arrived)
	if p.usualRTT == 0 || p.usualRTT > 2*r.RTT {
		p.usualRTT = r.RTT
	} else if r.Pending() == 0 && !p.backlogged && !p.Wire.holdsUp() {
		p.usualRTT += (r.RTT - p.usualRTT) / 8
	}
	backlogged := p.backlogged
	p.measure(now, r, arrived)
	p.outlastJam(now)
	if backlogged && p.backlogged && !r.Choked && p.countedIn == p.Wire.flight.round {
		p.Wire.timed(&p.pressed, now-p.polled, arrived)
	}
	p.reading, p.polled, p.read = r, now, true
	if arrived > 0 || r.Pending() == 0 {
		p.progress = now
	}
}
