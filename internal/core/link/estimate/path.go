package estimate

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/capacity"
	"github.com/kestrel-fabric/kestrel/internal/core/link/pathrate"
	"github.com/kestrel-fabric/kestrel/internal/core/link/solo"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// Path is what is known of one connection. Call Start first.
type Path struct {
	// Owner is the caller's.
	Owner any
	// Newest says that it is its viewer's newest path. The wire counts each viewer once, by that.
	Newest bool
	// RTT is the smoothed round trip, as of the last poll.
	RTT time.Duration

	link        *Estimator
	added       bool
	rate        pathrate.Path
	solo        solo.Rate
	flow        capacity.Flow
	burst       burst
	astrayUntil time.Duration
	inFlight    int // 1 + its place among the link's, or 0
}

// burst is what has been acknowledged on a path since it was last written to with nothing pending.
type burst struct {
	from, polledAt time.Duration
	bytes          int
}

// Start begins with what was measured of the viewer's last path, unless that is nil.
func (p *Path) Start(now time.Duration, on *Estimator, viewer plan.ViewerID, last *Path) {
	p.rate = pathrate.Path{Wire: on.wire, Viewer: viewer}
	if p.rate.Signal(now, 0); last != nil {
		p.rate.Resume(&last.rate)
		p.solo = last.solo
	}
}

// Greeted says that the end of a handshake is in flight.
func (p *Path) Greeted(now time.Duration) { p.rate.Wrote(now, 0) }

// Leave follows Remove for a path that is moving to another link. It returns what was measured here.
func (p *Path) Leave() *Path {
	p.rate.Leave()
	return &Path{link: p.link, rate: p.rate, solo: p.solo}
}

// Join comes before Add at that link. If the phone has changed radio, its solo rate is void.
func (p *Path) Join(on *Estimator, roamed bool) {
	p.rate.Join(on.wire)
	if p.rate.LeastFeed = 0; roamed {
		p.solo = solo.Rate{}
	}
}

// Signal takes the rate that the phone's radio reports, or the last sender's estimate, as a first guess.
func (p *Path) Signal(now time.Duration, kbps plan.Kbps) {
	p.rate.Signal(now, kbps)
	p.inherit(now)
}

func (p *Path) inherit(now time.Duration) {
	if m, has := p.link.inherited[p.rate.Viewer]; has {
		p.rate.Inherit(p.link.inheritedAt, m.Kbps)
		p.solo.Inherit(now, m.SoloKbps*100/plan.Kbps(100).Payload())
	}
}

// TellSolo takes in what the Wi-Fi says of the path's solo rate, headers included.
func (p *Path) TellSolo(now time.Duration, kbps plan.Kbps) { p.solo.Tell(now, kbps) }

// SoloKbps is what it would carry with a radio to itself, headers included.
func (p *Path) SoloKbps() plan.Kbps { return max(2, min(p.solo.Kbps(), p.link.Kbps)) }

// Airtime is what so many bytes in its socket take of the radio.
func (p *Path) Airtime(bytes int) time.Duration { return p.SoloKbps().Time(pathrate.Cost(bytes)) }

// Kbps is the rate for its phone, and Measured that for the plan, as in pathrate.Path.
func (p *Path) Kbps(now time.Duration) plan.Kbps { return p.could(now, p.rate.Kbps()) }

// Measured is 0 while there is only the first guess.
func (p *Path) Measured(now time.Duration) plan.Kbps { return p.could(now, p.rate.Measured()) }

// could is what a path would carry if it needed to. On a radio it is measured beside a few others, which says little unless it is
// still behind them. One low reading must not hold it at a rung whose parts are too short to give another.
func (p *Path) could(now time.Duration, measured plan.Kbps) plan.Kbps {
	const few = 4
	if !p.flow.Prompt(now) && p.flow.Late() {
		return measured
	}
	return max(measured, min(p.rate.LeastFeed, few*measured), p.rate.LeastFeed/few)
}

// HasRoom tells whether its socket is worth a write, and Left how many bytes it takes.
func (p *Path) HasRoom() bool { return p.rate.Room() > 0 && !p.dark() }

// dark tells whether its phone has most likely left the radio. What it was sent is then in no queue, and more would only wait for TCP's back-off.
func (p *Path) dark() bool {
	return p.link.window != nil && p.Quiet() > proto.RepairTime*3/2+2*p.RTT
}

// Left may be over 0 although the path has no room.
func (p *Path) Left() int { return p.rate.Left() }

// LongestWrite is the most bytes that keep the link's pace smooth, and no other phone waiting for the air.
func (p *Path) LongestWrite() int {
	bytes := min(p.Left(), p.link.wire.MostBytes())
	if w := p.link.window; w != nil {
		return min(bytes, p.SoloKbps().Bytes(w.LongestWrite()))
	}
	return bytes
}

// LeftFor is the same for a socket that may hold so much of the path's time. That is only for a wire whose rate is not in doubt.
func (p *Path) LeftFor(lasting time.Duration) int {
	if p.link.OnWiFi() || p.link.wire.Measuring() {
		return 0
	}
	return min(p.rate.LeftFor(lasting), p.link.wire.MostBytes())
}

// Quiet is how long it has delivered nothing of what it has been given.
func (p *Path) Quiet() time.Duration { return p.rate.Quiet() }

// Choked tells whether its phone is not reading.
func (p *Path) Choked() bool { return p.rate.Choked() }

// HeldByItself tells whether it is full, and the wire is not why.
func (p *Path) HeldByItself() bool { return p.rate.HeldByItself() }

// AwaitsTurns tells whether it is full, with over a turn of a radio on its way. One that has less is held up by TCP.
func (p *Path) AwaitsTurns() bool { return p.flow.Held() > capacity.Turn && !p.HasRoom() }

// Wrote counts a write. The result says that the connection's congestion control should first start afresh.
func (p *Path) Wrote(now time.Duration, bytes int) (restart bool) {
	if p.rate.Pending() == 0 {
		p.burst = burst{from: now, polledAt: now}
	}
	restart = p.rate.Wrote(now, bytes)
	if w := p.link.window; w != nil {
		if !p.Astray(now) {
			p.rate.LeastFeed = p.SoloKbps() / 2
		}
		w.Wrote(now, &p.flow, p.Airtime(bytes), p.rate.RoundTrip())
	}
	p.Track()
	return restart
}

// Polled takes in what the kernel says of the connection.
func (p *Path) Polled(now time.Duration, reading pathrate.Reading) {
	arrived := max(0, p.rate.Pending()-reading.Pending())
	p.rate.Polled(now, reading)
	if w := p.link.window; w != nil {
		w.Polled(now, &p.flow, p.Airtime(arrived), p.Airtime(reading.Pending()), p.rate.RoundTrip())
		if p.learnSolo(now, reading, arrived); reading.Choked || p.dark() {
			w.Drop(&p.flow)
		}
	}
	p.Track()
}

// learnSolo follows a poll that has found so many bytes acknowledged. Late writes alone may be waiting for TCP. Late round trips
// show a queue, unless nothing arrives.
func (p *Path) learnSolo(now time.Duration, reading pathrate.Reading, arrived int) {
	e := p.link
	e.learner.Arrived(&p.solo, p.Airtime(arrived), p.flow.Prompt(now))
	p.solo.Queued(now, p.flow.Late() && e.window.Late(reading.RTT-p.rate.RoundTrip()) && p.Quiet() < flowingWithin)
	if p.burst.bytes += arrived; arrived > 0 {
		e.arrivedAt = now
		airtime := e.Air.Of(max(now-p.burst.from-reading.LeastRTT, capacity.Turn))
		p.solo.Carried(plan.RateOf(pathrate.Cost(p.burst.bytes), airtime))
		p.solo.Spurted(plan.RateOf(pathrate.Cost(arrived), e.Air.Of(now-p.burst.polledAt)+capacity.Turn))
	}
	p.burst.polledAt = now
}

// QueuedElsewhere tells whether its packets wait in a queue that this radio does not explain: over twice as long as is late here,
// although they take little of its time. A roam need lose no packet, and that is then its only sign. Until the locator tells of it,
// all that the path is sent takes turns from the fans of another radio.
func (p *Path) QueuedElsewhere() bool {
	return p.flow.Late() && p.link.window.Late((p.RTT-p.rate.RoundTrip())*2/5) && p.rate.Kbps() < p.SoloKbps()/10
}

// Doubtful tells whether its last poll calls for a Review.
func (p *Path) Doubtful() bool {
	return p.link.window != nil && (p.Quiet() > proto.MostQuiet || p.QueuedElsewhere())
}

// Review looks for signs of a roam.
func (p *Path) Review(now time.Duration) {
	e := p.link
	if !p.Doubtful() {
		return
	}
	p.astrayUntil, p.rate.LeastFeed = now+plan.SegmentTime, 0
	if now > e.arrivedAt+proto.MostQuiet && len(e.inFlight) > pathrate.LeastWitnesses {
		e.desertedUntil = now + desertedFor
	}
}

// Astray tells whether it has lately shown any. Its phone may now be on another radio, at a lower rate, and the news is seconds late.
func (p *Path) Astray(now time.Duration) bool { return now < p.astrayUntil }

// flowingWithin is how lately a path must have been acknowledged for its round trip to tell of the radio's queue.
const flowingWithin = 100 * time.Millisecond
