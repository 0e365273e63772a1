package pathrate

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A path's rate can be seen only while it has more to carry than it can. So those spells are timed, from one arrival to
// another, and added up into samples. A burst that is over within a round trip has no such spell. It can show only that
// the path carries more than was thought.
//
// A path has more than it can carry while bytes are overdue: written over a round trip and its jitter ago, and not yet acknowledged. So it has
// once its socket has had unsent bytes for a whole round trip. Neither test asks what the estimate would have delivered. One that did would take a far path
// that is given little for a slow one, and so confirm whatever it believed.

const (
	// A path's rate is a mean over about its last memoryBytes, or its last memoryTime of backlog if that is less.
	memoryBytes, memoryTime = 256 << 10, 3 * plan.Slot
	// A sample spans several polls and leastSampleBytes, so that it matters little when in a poll the bytes came, and which were acknowledged together.
	leastSampleTime, leastSampleBytes = 2 * UnsentTime, 8 * packetBytes
	// trainBytes may pass even a slow path at once, after a rest: a radio sends frames together, and a shaper saves up. The longest are twice that.
	trainBytes = 16 << 10
	// limitLife is how long a path that is at its limit can go without showing it, since every segment begins with a burst.
	limitLife = plan.SegmentTime + plan.Slot
	// longRepair is longer than TCP takes over a lost packet, even if it is lost twice.
	longRepair = 2 * plan.Slot
	// shareLife is how long a path must get only its share of a slow wire for that to be taken as its rate.
	shareLife = 2 * forgetAfter
	// peakLife is how long it takes for the best rate that a path has shown to count for nothing.
	peakLife = 3 * forgetAfter
	// fadeTime is how long a path must be far under its peak, in every sample, for that to be no run of losses.
	fadeTime = 3 * plan.Slot
)

// sampler is the state of a path's measuring.
type sampler struct {
	writes     writes
	emptyAt    time.Duration // when the socket may last have had nothing unsent
	timing     bool          // bytes have arrived, and the socket has been kept full since
	backlogged bool          // as of the last poll
	// These are as of the last arrival.
	wasBacklogged bool
	resent        int
	lastArrived   int
	lag           time.Duration // of this spell behind the estimate, which may be only that of a late poll
	// At drainedAt, with no backlog since, a poll found that all of a full socket had arrived, which was drainedBytes.
	drainedAt    time.Duration
	drainedBytes int

	sampleBytes  int
	sampleTime   time.Duration
	sampleFrom   time.Duration // when its first spell began
	limitedUntil time.Duration // it was lately given all that it can carry
	lastSample   plan.Kbps
	known        bool          // it has been measured over a whole wire
	steadyFor    time.Duration // the samples since the last change took so long, up to memoryTime
	// peakKbps is the best that two samples in a row have shown lately, at peakAt.
	peakKbps plan.Kbps
	peakAt   time.Duration
	lowFor   time.Duration // the samples in a row that were under half of it took so long
}

// measure takes in a reading before it replaces the last.
func (p *Path) measure(now time.Duration, r Reading, arrived int) {
	// A packet or two at the end of a burst are no backlog, since they may be lost, or their acknowledgement delayed.
	due := r.LeastRTT + p.jitter()
	overdue := r.Pending() - p.writes.since(now-due)
	if r.Unsent == 0 {
		p.emptyAt = now
	}
	backlogged, took, full := overdue > 2*packetBytes || now > p.emptyAt+due, now-p.progress, p.Room() == 0
	if overdue <= packetBytes && !backlogged { // the path ran dry at some time since the last poll, so the spell is news only if no such end fits the estimate
		// The last bytes make up for late polls with half of their time at most. With all of it, an estimate that is a little high would always fit.
		fits := p.kbps.Time(arrived)
		took = min(max(fits-p.lag, fits/2, p.polled-p.progress), took)
	}
	// The wait for a repair is not the path's rate. But a path that has faded is so slow that TCP times out and sends whole trains again,
	// or takes a second over a packet. That is no repair, and shows its rate.
	resent := r.Resent - p.resent
	kbps, repaired := plan.RateOf(arrived, took), 0 < resent && resent < trainBytes/2 && r.RTT < took && took < longRepair
	// Whether a spell counts is settled at its start. To go by its end would pick out the slow ones. Only a wait
	// that no jitter explains counts nonetheless, or a path that passes each write as one train would never be timed.
	limited := p.wasBacklogged || p.backlogged && p.queued(r) && p.Quiet() > r.LeastRTT+longQueue
	if p.timing && arrived > 0 && !repaired && (limited || kbps > p.kbps && now >= p.limitedUntil) {
		if p.sampleBytes == 0 {
			p.sampleFrom = now - took
		}
		p.sampleBytes, p.sampleTime = p.sampleBytes+arrived, p.sampleTime+took
		p.lag += took - p.kbps.Time(arrived)
	}
	if !p.timing || arrived > 0 && !backlogged {
		p.lag = 0
	}
	proven, drained := r.Kbps-plan.RateOf(2*trainBytes, r.LeastRTT), full && r.Pending() == 0
	// Once may have been a train. So may any number of short parts, each of which the path pays for afterwards. So they count only
	// as far as they follow each other closely, and not at all on a path that has just shown its limit.
	if drained && p.drainedBytes > 0 && now >= p.limitedUntil {
		proven = max(proven, plan.RateOf(min(arrived, p.drainedBytes), now-p.drainedAt))
	}
	if drained {
		p.drainedAt, p.drainedBytes = now, arrived
	} else if backlogged {
		p.drainedBytes = 0
	}
	p.timing = !r.Choked && (backlogged || full) && (p.timing || arrived > 0)
	p.backlogged = backlogged
	if arrived > 0 {
		p.wasBacklogged, p.resent, p.lastArrived = backlogged, r.Resent, arrived
	}

	if earned := p.over.count(now, arrived); earned > p.kbps && !backlogged {
		p.set(now, earned)
	}
	if backlogged {
		p.over.wait(now, p.queued(p.reading) || p.Quiet() > r.LeastRTT+longQueue)
	} else {
		p.over.raise(now, p.kbps, p.guess, p.measured)
	}

	switch {
	case arrived == 0 && overdue > 2*packetBytes && took > longRepair && !r.Choked && p.Wire.servesOthers(now):
		// Its phone may hang up before there are two samples, so the silence must serve: not even the longest train has passed.
		// On a path that has never carried much, trains are no longer than what is in flight. A strong one may only have stopped for a moment.
		// A shaper lets a train pass at once, and the silence then pays for that.
		train := min(max(r.InFlight, p.lastArrived, 2*packetBytes, p.over.mostKbps.Bytes(took)/16), 2*trainBytes)
		p.lastSample, p.peakKbps, p.over.kbps = plan.RateOf(train, took), 0, 0
		p.set(now, max(min(p.kbps, p.lastSample), floorKbps))
	case p.sampleTime >= leastSampleTime && max(p.sampleBytes, p.kbps.Bytes(p.sampleTime)) >= leastSampleBytes:
		p.endSample(now, r)
	case arrived > 0 && !backlogged && proven > p.kbps:
		memory := min(memoryBytes, p.kbps.Bytes(plan.Slot)+trainBytes)
		p.set(now, p.kbps+(min(proven, 4*p.kbps)-p.kbps)*plan.Kbps(min(arrived, memory))/plan.Kbps(memory))
	}
}

// endSample lowers the rate only on two low samples in a row, and does not blame a path for a wire that may be holding it up unless
// the path has a queue of its own, or was sending nearly all that its congestion window allows, as Cubic does under loss. Any sample beats a blind guess.
func (p *Path) endSample(now time.Duration, r Reading) {
	sample := max(plan.RateOf(p.sampleBytes, p.sampleTime), floorKbps)
	kbps := max(sample, min(p.lastSample, p.kbps))
	// One high sample may hold the end of a train. And noise must be doubted both ways, or the estimate would ride on top of it.
	if now < p.limitedUntil || p.near(sample) {
		kbps = min(kbps, max(p.lastSample, p.kbps))
	}
	p.known = p.known || !p.Wire.slow() && p.kbps != p.guess
	if twice := min(sample, p.lastSample); 2*twice > 3*p.kbps { // no train is as long as two samples, so the path has healed
		p.limitedUntil = 0
		p.set(now, min(twice, p.mostHealed(now)))
	} else if p.known && kbps < p.kbps && p.Wire.explains(kbps, r) {
		p.set(now, p.kbps-plan.Kbps(float64(p.kbps-kbps)*min(1, float64(p.sampleTime)/float64(shareLife))))
	} else if own := p.queued(r) || 5*kbps > 3*r.windowKbps(); own || kbps > p.kbps || p.kbps == plan.Guess || !p.Wire.holdsUp() {
		p.set(now, p.mean(kbps))
		if own {
			p.limitedUntil = now + limitLife
		}
	}
	if sample < p.kbps {
		p.over.kbps = 0
	}
	// Losses make some samples low. A fade makes them all low.
	if p.lowFor += p.sampleTime; 2*sample > p.peak(now) {
		p.lowFor = 0
	}
	if twice := min(sample, p.lastSample); now < p.limitedUntil || p.lowFor > fadeTime {
		p.peakKbps = 0
	} else if p.lastSample != p.guess && twice > p.peak(now) {
		p.peakKbps, p.peakAt = twice, now
	}
	p.sampleBytes, p.sampleTime, p.lastSample = 0, 0, sample
}

// mostHealed bounds what two high samples show. A slow path is fed several times its rate, since leastUnsentBytes is much for it. So its samples can
// be made of many short parts, each of which passed at once and was paid for in the rest that followed. It is therefore believed only up to twice
// what the last sample brought with those rests counted.
func (p *Path) mostHealed(now time.Duration) plan.Kbps {
	if p.kbps.Bytes(2*UnsentTime) >= leastUnsentBytes {
		return plan.Unlimited
	}
	return max(p.kbps, 2*plan.RateOf(p.sampleBytes, now-p.sampleFrom))
}

// explains tells whether a path's sample may be only its share of a slow wire. A plan that took that for the path's rate could give
// no more of the wire to a viewer who has nothing else.
func (w *Wire) explains(sample plan.Kbps, r Reading) bool {
	return w.slow() && !w.hasRoom() && (r.RTT-r.LeastRTT <= r.LeastRTT/4+UnsentTime+2*w.flight.queueTime() || 3*sample*plan.Kbps(w.flight.waiting) > w.carried)
}

// mean is the estimate with a sample taken in. One near it is noise, and goes into the mean of rates since the last change. Any other is a
// change, and goes into a short mean of the time that a byte takes, so that a fade shows at once.
func (p *Path) mean(kbps plan.Kbps) plan.Kbps {
	old, sample := float64(p.kbps), float64(kbps)
	if p.near(kbps) {
		p.steadyFor = min(p.steadyFor+p.sampleTime, memoryTime)
		weight := min(1, max(float64(p.kbps.Bytes(p.sampleTime))/memoryBytes, float64(p.sampleTime)/float64(p.steadyFor)))
		return plan.Kbps(0.5 + (1-weight)*old + weight*sample)
	}
	p.steadyFor = leastSampleTime
	weight := min(1, max(float64(p.sampleBytes)/memoryBytes, float64(p.sampleTime)/float64(plan.Slot)))
	return plan.Kbps(0.5 + 1/((1-weight)/old+weight/sample))
}

func (p *Path) near(kbps plan.Kbps) bool { return 3*kbps > 2*p.kbps && 2*kbps < 3*p.kbps }

func (p *Path) peak(now time.Duration) plan.Kbps {
	return p.peakKbps * plan.Kbps(max(0, p.peakAt+peakLife-now).Milliseconds()) / plan.Kbps(peakLife.Milliseconds())
}

func (p *Path) set(now time.Duration, kbps plan.Kbps) {
	p.kbps, p.measured = min(kbps, plan.Unlimited), now
}
