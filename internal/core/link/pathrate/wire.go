package pathrate

import (
	"math"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	// burstTime is how much of the wire's time may be written at once, to make up for a late tick.
	burstTime = 10 * time.Millisecond
	// While a fall is being measured, a path is fed as if so many shared what the wire delivers.
	fallShares = 32
	// A slow wire is written to and booked at slowPercent of its estimate, which can be 3% too high. A queue that stands there halves what a weak path brings.
	slowPercent = 95
	// LeastWitnesses is how many phones may well be slow at once, however few a link has.
	LeastWitnesses = 3
)

// Cost is what a write of so many bytes takes on the wire.
func Cost(bytes int) int { return bytes + (bytes+packetBytes-1)/packetBytes*headerBytes }

// AckCost is what acknowledging a phone's message takes on the wire.
const AckCost = headerBytes

// Wire paces a link's writes, and estimates how much the link carries (capacity.go). Its rates include headers.
//
// The link writes at the rate that it was told. A slow wire would draw in every path: a tap would get only an equal share of it, and
// that share would pass for the path's rate. So once a wire has been found slow, the link writes a little under what it carries. Every few
// seconds it writes more, to see whether more arrives.
type Wire struct {
	// Contended says that other senders have parts of the same wire.
	Contended bool

	ticks Ticks
	capacity
	// pace is what the link was told, and rate what it writes at. That is raised at raiseAt.
	pace, rate plan.Kbps
	raiseAt    time.Duration
	// While it looks for more on a wire that is known to be slow, it may have mostPending bytes on their way.
	mostPending int
	tokens      int
	tickBytes   int // that this tick may still write
	filledAt    time.Duration
	flight      flight

	tickedAt, endedAt time.Duration
	tick              spell // since endedAt
	recent            int   // bytes that have arrived in about the last half of a measureTime
	lastSecond        int   // bytes delivered in about the last second, or since the link last kept up with its pace
	// busy says that more paths have a backlog than may be slow by themselves, or that the link has more to send than it can while it is
	// thrifty or looks for more on a slow wire.
	// crowded says that the link delivers less than it did, and that those paths would take twice that.
	busy, crowded bool
	// It was last crowded at crowdedAt, and first so at fellAt, after a second without.
	fellAt, crowdedAt time.Duration

	// The wire was last whole at wholeAt. trickle is the bytes that have arrived since, but for those that were on their way then.
	wholeAt time.Duration
	trickle int
	// Bytes last arrived at arrivedAt. They last did so, or none were on their way, at flowedAt. It was last in a gap at stoppedAt.
	arrivedAt, flowedAt, stoppedAt time.Duration

	handshakes handshakes
	written    int64 // bytes, since the link started

	granted       plan.Kbps // in the last slot
	overheadBytes int       // in this slot, other than in frames of video sent for the first time
	overheadKbps  plan.Kbps // a moving average

	jammedUntil time.Duration // see jam.go
}

// NewWire returns the estimator of a wire that is said to carry told.
func NewWire(now time.Duration, told plan.Kbps) *Wire {
	w := &Wire{filledAt: now, tickedAt: now, endedAt: now}
	w.Tell(told)
	return w
}

// Tell sets the rate that the wire is said to carry. A change voids the measurement.
func (w *Wire) Tell(told plan.Kbps) {
	if pace := told * 995 / 1000; pace != w.pace { // just under, so that a backlog in the network always shrinks
		w.pace = pace
		w.forget()
	}
}

// Kbps is what the link carries, as phones and plans are to hear it.
func (w *Wire) Kbps() plan.Kbps { return w.announced }

// Written is all the bytes that the link has put on the wire.
func (w *Wire) Written() int64 { return w.written }

func (w *Wire) slow() bool { return w.carried < w.pace }

func (w *Wire) recentKbps() plan.Kbps { return plan.RateOf(w.recent, measureTime/2) }

func (w *Wire) latelyKbps() plan.Kbps { return plan.RateOf(w.lastSecond, time.Second) }

// hasRoom tells whether the wire is delivering well under its estimate, though nothing holds it back.
func (w *Wire) hasRoom() bool { return !w.holdsUp() && w.recentKbps() <= w.carried*3/4 }

// holdsUp tells whether a path that waits may be waiting for the wire. It is not while the link writes under what that carries, nor
// if a trial has just cleared the wire.
func (w *Wire) holdsUp() bool {
	if w.trial.runs() {
		return w.trial.during.time == 0
	}
	return w.mayTry(w.tickedAt, w.recentKbps()) && (w.crowded || w.slow() && w.busy && w.rate > w.carried && alike(w.carried, w.found))
}

// mostFeed bounds the rate at which any one socket is filled, until a fall has been measured. If it is the wire's, sockets that were all filled
// at their paths' own rates would hold seconds of it, and TCP would time out and send them again. The bound lasts no longer, since it also slows strong paths in a crowd of weak ones.
func (w *Wire) mostFeed() plan.Kbps {
	if !w.crowded || w.tickedAt >= w.fellAt+measureTime+gapTime || w.ticks.Thrifty || w.trial.runs() || !w.mayTry(w.tickedAt, w.recentKbps()) {
		return math.MaxInt
	}
	return max(w.recentKbps()/fallShares, floorKbps)
}

// servesOthers tells whether a path on which nothing has long arrived is alone in that.
func (w *Wire) servesOthers(now time.Duration) bool {
	return !w.holdsUp() && w.arrivedAt > 0 && now < w.arrivedAt+plan.Slot
}

// outruns tells whether bytes have just arrived far faster than a rate, by more than a few trains that came together.
func (w *Wire) outruns(kbps plan.Kbps) bool {
	return w.recent > kbps.Bytes(measureTime/2)*3/2+2*trainBytes
}

// Declarable is the link's byte budget, as payload. It fits the pace, with room for one burst in a slot. A link that
// carries less declares half as much again as it does, or it could never find that it carries more.
func (w *Wire) Declarable() plan.Kbps {
	return min(w.MostDeclarable(), w.Kbps()*3/2)
}

// MostDeclarable is Declarable for a wire that is whole.
func (w *Wire) MostDeclarable() plan.Kbps { return w.pace * 98 / 100 }

// Ticks is how a link's worker is running. Readings and writes that come seldom must be taken and sized differently.
type Ticks struct {
	// Late is how long the worker may well be kept from running, and Most how much of the wire's time this tick may write.
	Late, Most time.Duration
	// Thrifty says that it makes fewer and longer writes.
	Thrifty bool
}

// Begin starts a tick.
func (w *Wire) Begin(now time.Duration, ticks Ticks) {
	wasThrifty := w.ticks.Thrifty
	if !w.slow() {
		w.wholeAt = now
	}
	if now <= w.wholeAt+measureTime {
		w.trickle = 0
	}
	if w.ticks = ticks; w.ticks.Thrifty && !wasThrifty { // late polls have made it seem crowded and slow
		w.forget()
	}
	w.tickBytes = w.pace.Bytes(min(ticks.Most, time.Second))
	w.recent, w.tickedAt = int(time.Duration(w.recent)*(measureTime/2)/(measureTime/2+now-w.tickedAt)), now
	rate := w.rate
	if now < w.verdict.provenUntil && w.flight.pending > w.mostPending { // writing more has only built a queue
		rate = min(rate, w.carried*slowPercent/100)
	}
	if more := rate.Bytes(min(now-w.filledAt, time.Second)); more > 0 {
		w.tokens, w.filledAt = min(w.tokens+more, w.rate.Bytes(burstTime+w.ticks.Late)+packetBytes), now
	}
}

// Open tells whether the link may write more video in this tick.
func (w *Wire) Open() bool { return min(w.tokens, w.tickBytes) > 0 }

// MostBytes is the longest write that keeps the pace smooth.
func (w *Wire) MostBytes() int { return max(w.rate.Bytes((burstTime+w.ticks.Late)/2), 2*packetBytes) }

// Video counts a frame that costs so much on the wire.
func (w *Wire) Video(cost int) {
	w.tick.delivered += cost
	w.written += int64(cost)
	w.tokens, w.tickBytes, w.spent = w.tokens-cost, w.tickBytes-cost, w.spent+cost
}

// Overhead counts bytes on the wire that bring no new video.
func (w *Wire) Overhead(cost int) {
	w.Video(cost)
	w.overheadBytes += cost
}

// Foreign counts payload that another edge has put on the wire.
func (w *Wire) Foreign(bytes int) {
	w.Video(framed(bytes))
	w.written, w.tick.foreign = w.written-int64(framed(bytes)), w.tick.foreign+framed(bytes)
}

// pend follows the bytes that are written and have not arrived. What the wire has delivered is all that was spent on it,
// which includes the headers of short packets, less these.
func (w *Wire) pend(more int) { w.tick.delivered -= framed(more) }

// framed is what so many bytes take in full packets.
func framed(bytes int) int { return bytes * (packetBytes + headerBytes) / packetBytes }

// arrived takes in the bytes that a poll has found to have arrived. late says that their path had a backlog.
func (w *Wire) arrived(now time.Duration, bytes int, late bool) {
	w.pend(-bytes)
	cost := framed(bytes)
	w.tick.arrived, w.recent = w.tick.arrived+cost, w.recent+cost
	if late {
		w.tick.late += cost
	}
	if bytes > 0 {
		w.trickle, w.arrivedAt, w.flowedAt = w.trickle+bytes, now, now
	}
}

// End ends a tick. held says that the link had to leave bytes unwritten for which a socket had room. So many viewers may be
// slow on purpose, and cannot show that the wire is.
func (w *Wire) End(now time.Duration, held bool, liars int) {
	w.reviewJam(now)
	f := &w.flight
	if f.waiting == 0 {
		w.flowedAt = now
	} else if now > w.flowedAt+gapTime {
		w.stoppedAt = now
	}
	witnesses := max(0, f.backlogged-max(liars, LeastWitnesses))
	wanted := f.wanted * plan.Kbps(witnesses) / plan.Kbps(max(1, f.backlogged))
	tick := w.tick
	tick.from, tick.time = w.endedAt, now-w.endedAt
	tick.wanted, tick.backlogs = wanted.Bytes(min(tick.time, time.Second)), time.Duration(f.backlogged)*tick.time
	w.tick, w.endedAt = spell{}, now
	w.lastSecond = int(float64(w.lastSecond+tick.delivered) / (1 + tick.time.Seconds()))
	if held && w.recentKbps() > w.pace*keepUpPercent/100 {
		w.lastSecond = w.pace.Bytes(time.Second)
	}
	if w.trial.runs() {
		w.observe(now, tick)
		return
	}
	w.count(now, tick)
	w.busy = witnesses > 0 && !w.ticks.Thrifty || held && (w.ticks.Thrifty || w.slow() && w.rate > w.carried)
	w.crowded = witnesses > 0 && wanted >= 2*w.recentKbps() && 5*w.recentKbps() < 4*min(w.rate, w.latelyKbps())
	if w.crowded {
		if now > w.crowdedAt+time.Second {
			w.fellAt = now
		}
		w.crowdedAt = now
	}
	w.estimate(now)
}

// hold keeps the link under its estimate for a while. That is short at first, since the first measurement is rough and many sags are soon over.
func (w *Wire) hold(now time.Duration) {
	w.rate, w.raiseAt = w.carried*slowPercent/100, now+min(holdTime, (now-w.wholeAt)/8)
	w.levels, w.found, w.growAt = 0, w.carried, 0
	w.settle(now)
}

// drain stops writes until the bytes that stand in queues have passed, or for a measureTime if that is less, and returns for how long.
func (w *Wire) drain() time.Duration {
	queued := max(0, w.flight.pending-w.rate.Bytes(w.flight.roundTrip()+UnsentTime))
	w.tokens = -min(queued, w.rate.Bytes(measureTime))
	return w.rate.Time(-w.tokens)
}

// EndSlot is called once a slot, with the rate that was granted.
func (w *Wire) EndSlot(granted plan.Kbps) {
	w.overheadKbps += (plan.RateOf(w.overheadBytes, plan.Slot) - w.overheadKbps) / 8
	w.overheadBytes, w.granted = 0, granted
}

// Pace is just under what the wire is said to carry.
func (w *Wire) Pace() plan.Kbps { return w.pace }

// Bookable is so many percent of what a plan could grant, allowing for what else the wire carries.
func (w *Wire) Bookable(percent int) plan.Kbps {
	kbps := w.Kbps()
	if kbps < w.pace && !w.ticks.Thrifty {
		kbps = kbps * slowPercent / 100
	}
	return min(max(0, kbps-w.overheadKbps).Payload()*plan.Kbps(percent)/100, w.Declarable())
}
