package meter

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	// burstTime is how much of the wire's time may be written at once, to make up for a late tick.
	burstTime = 10 * time.Millisecond
	// measureTime is the least length of one measurement. It holds dozens of polls.
	measureTime = 200 * time.Millisecond
	// A wire on which nothing arrives for gapTime may have stopped.
	gapTime = measureTime / 4
	// A busy link that delivers keepUpPercent of its pace is keeping up.
	keepUpPercent = 97
	// stopTime is the longest stop of the network that the plan does not hear of.
	stopTime = time.Second
	// LeastWitnesses is how many phones may well be slow at once, however few a link has.
	LeastWitnesses = 3
)

// Cost is what a write of so many bytes takes on the wire.
func Cost(bytes int) int { return bytes + (bytes+packetBytes-1)/packetBytes*headerBytes }

// AckCost is what acknowledging a phone's message takes on the wire.
const AckCost = headerBytes

// Wire paces a link's writes, and estimates how much the link carries. Its rates include headers.
//
// The link writes at the rate that it was told. Two things can hold it back: the wire may have slowed, or the process may be
// short of processor time. Both look the same, and are measured alike: the link is busy, which means that it has more to send
// than it can, and yet it delivers less than its pace. What it delivers then is what it carries.
//
// One weak or lossy path cannot cause that, since what its socket does not take goes to the next in the queue. Many at once can, so the
// estimate does not fall while probes pass (probe.go). While they wait the wire is full, however little the paths seem to want.
//
// A slow wire would in the same way draw in every path, and a tap would get only an equal share of it. So on a slow wire the link also bounds
// the bytes in flight. That bound is over what the wire can hold, so the link sees at once when it is fast again.
type Wire struct {
	processor
	pace      plan.Kbps
	tokens    int
	tickBytes int // that this tick may still write
	filledAt  time.Duration
	flight    flight
	probes    probes

	tickedAt time.Duration
	recent   int // bytes delivered in about the last half of a measureTime
	// crowded says that the wire is jammed, or that the paths in use could fill it, and take twice what it delivers. Their own rates
	// cannot be seen then.
	crowded, busy bool

	from       time.Duration // when the running measurement began
	delivered  int           // since then
	last       plan.Kbps     // the measurement before it, in this busy spell
	full       plan.Kbps     // the last measurement that was put down to the wire
	measuredAt time.Duration
	// The wire was last whole at wholeAt. trickle is the bytes that have arrived since, but for those that were on their way then.
	wholeAt time.Duration
	trickle int
	// Bytes last arrived, or none were on their way, at flowedAt. It was last in a gap at stoppedAt.
	flowedAt, stoppedAt time.Duration
	// passing says that the last measurement was of a dead wire or of a lack of processor time, and so of no rate that lasts.
	passing bool
	// announced follows carried, which is the estimate. They last agreed, or the link was not busy, at announcedAt.
	carried, announced plan.Kbps
	announcedAt        time.Duration

	handshakes handshakes

	overheadBytes int       // in this slot, other than in frames of video sent for the first time
	overheadKbps  plan.Kbps // a moving average
}

// NewWire returns the meter of a wire that is said to carry told.
func NewWire(now time.Duration, told plan.Kbps) *Wire {
	w := &Wire{filledAt: now, tickedAt: now}
	w.Tell(told)
	return w
}

// Tell sets the rate that the wire is said to carry. A change voids the measurement.
func (w *Wire) Tell(told plan.Kbps) {
	if pace := told * 995 / 1000; pace != w.pace { // just under, so that a backlog in the network always shrinks
		w.pace, w.places, w.allowance, w.carried, w.announced = pace, pace, pace, pace, pace
	}
}

// Kbps is what the link carries, as phones and plans are to hear it.
func (w *Wire) Kbps() plan.Kbps { return w.announced }

func (w *Wire) slow() bool { return w.carried < w.pace }

// hasRoom tells whether probes pass, and the wire is delivering well under its estimate.
func (w *Wire) hasRoom() bool {
	return w.probes.clear() && plan.RateOf(w.recent, measureTime/2) <= w.carried*3/4
}

// suspect tells whether the wire may be what holds paths back.
func (w *Wire) suspect() bool { return w.crowded || w.slow() }

// Declarable is the link's byte budget, as payload. It fits the pace, with room for one burst in a slot. A link that
// carries less declares half as much again as it does, or it could never find that it carries more. An overloaded
// one sends in fewer slots than there are, and needs twice that.
func (w *Wire) Declarable() plan.Kbps {
	kbps := w.Kbps() * 3 / 2
	if w.overloaded {
		kbps *= 2
	}
	return min(w.pace*98/100, kbps)
}

// Begin starts a tick, which was due at due.
func (w *Wire) Begin(now, due time.Duration) {
	wasThrifty := w.thrifty
	w.probes.forget(now)
	if !w.slow() {
		w.wholeAt = now
	}
	if now <= w.wholeAt+measureTime {
		w.trickle = 0
	}
	w.woke(now, now-w.tickedAt, now-due)
	if w.thrifty && !wasThrifty { // late polls have made it seem crowded and slow
		w.carried, w.announced = w.pace, w.pace
	}
	w.tickBytes = w.pace.Bytes(min(w.tickTime(now-w.tickedAt), time.Second))
	w.recent, w.tickedAt = int(time.Duration(w.recent)*(measureTime/2)/(measureTime/2+now-w.tickedAt)), now
	if !w.busy {
		w.from, w.delivered, w.last, w.announcedAt = now, 0, w.carried, now
	}
	if more := w.pace.Bytes(min(now-w.filledAt, time.Second)); more > 0 {
		w.tokens, w.filledAt = min(w.tokens+more, w.pace.Bytes(burstTime+w.Late())+packetBytes), now
	}
}

// Open tells whether the link may write more video in this tick.
func (w *Wire) Open() bool {
	return min(w.tokens, w.tickBytes) > 0 && !w.bounded()
}

// MostBytes is the longest write that keeps the pace smooth.
func (w *Wire) MostBytes() int { return max(w.pace.Bytes((burstTime+w.Late())/2), 2*packetBytes) }

// Video counts a frame that costs so much on the wire.
func (w *Wire) Video(cost int) {
	w.deliver(cost)
	w.tokens, w.tickBytes, w.flight.bytes = w.tokens-cost, w.tickBytes-cost, w.flight.bytes+cost
}

func (w *Wire) deliver(cost int) { w.delivered, w.recent = w.delivered+cost, w.recent+cost }

// Overhead counts bytes on the wire that bring no new video.
func (w *Wire) Overhead(cost int) {
	w.Video(cost)
	w.overheadBytes += cost
}

// pend follows the bytes that are written and have not arrived. What the wire has delivered is all that was spent on it,
// which includes the headers of short packets, less these.
func (w *Wire) pend(more int) { w.deliver(-more * (packetBytes + headerBytes) / packetBytes) }

// arrived takes in the bytes that a poll has found to have arrived.
func (w *Wire) arrived(now time.Duration, bytes int) {
	w.pend(-bytes)
	if bytes > 0 {
		w.trickle, w.flowedAt = w.trickle+bytes, now
	}
}

// End ends a tick. held says that the link had to leave bytes unwritten for which a socket had room. So many viewers may be
// slow on purpose, and cannot show that the wire is.
func (w *Wire) End(now time.Duration, held bool, liars int) {
	f := &w.flight
	if f.waiting == 0 {
		w.flowedAt = now
	} else if now > w.flowedAt+gapTime {
		w.stoppedAt = now
	}
	w.probes.liars, w.probes.shortQueue = liars, f.queued() && f.queueTime() < f.roundTrip()
	doubted := max(liars, LeastWitnesses)
	witnesses := f.waiting - doubted
	recent := plan.RateOf(w.recent, measureTime/2)
	// A slow wire that fills little by little is at first taken for slow paths, which then never seem to want all that it is said to carry.
	// So probes alone may show it. Under long jitter a few often wait together by chance, so the round trips must bear them out.
	jammed := w.probes.jammed() && w.probes.waited > doubted && f.queued()
	w.crowded = witnesses > 0 && (jammed || f.wanted*plan.Kbps(witnesses)/plan.Kbps(f.waiting) >= max(w.carried, 2*recent))
	w.busy = held || w.crowded && !w.thrifty
	if !held {
		w.backlog = 0
	}
	switch {
	case w.busy && now >= w.from+w.span()+4*w.Late():
		w.measure(now, witnesses > 0 && (jammed || 2*f.wanted >= 3*recent) || w.overloaded)
	case w.slow() && !w.probes.jammed() && 2*recent > 3*w.carried: // a burst, too short to measure, has passed faster than it could have
		w.carried = min(recent*3/2, w.pace)
		w.announced, w.measuredAt = max(w.announced, w.carried), now
	case now > w.measuredAt+plan.SegmentTime+plan.Slot:
		w.rest(now)
	}
}

// span is the length of a measurement. A fall must be seen at once. Once it has been announced, there is time for several round trips.
func (w *Wire) span() time.Duration {
	if w.slow() && w.announced == w.carried {
		return max(measureTime, 4*w.flight.roundTrip())
	}
	return measureTime
}

// rest is called when not even a key frame has kept the link busy. That may be only because the plan and the phones have spared a slow
// wire, so it tries just a little more. A wire that has shown no rate of its own is taken at its word again.
func (w *Wire) rest(now time.Duration) {
	switch {
	case w.passing:
		w.carried = w.pace
	case w.hasRoom():
		w.carried = min(w.carried*3/2, w.pace)
	case !w.probes.jammed(): // hardly anybody uses it, or it may be nearly full already
		w.carried = min(w.carried*9/8+1, w.pace)
	}
	w.announced, w.measuredAt, w.passing = w.carried, now, false
}

// measure ends a measurement. witnessed says that the link is visibly held up. Without that, it may be only its own bound on the
// bytes in flight that it has measured, and believing that would lower the bound again and again.
func (w *Wire) measure(now time.Duration, witnessed bool) {
	least := max(1, w.pace/50)
	kbps := min(max(plan.RateOf(w.delivered, now-w.from), least), w.pace)
	// Probes that pass clear the wire, but not at the rate at which it was last found full. There the bound on the bytes in
	// flight keeps its queue short, and a rise that has come to nothing must be taken back.
	if w.probes.clear() && !w.overloaded {
		witnessed = witnessed && w.slow() && alike(kbps, w.full)
	} else if witnessed {
		w.full = kbps
	}
	// One low measurement proves nothing, since what is written at its end arrives in the next.
	switch {
	case kbps > w.pace*keepUpPercent/100:
		w.carried = w.pace
	case w.slow() && alike(kbps, w.carried) && (witnessed || kbps > w.carried):
		w.carried = (3*w.carried + kbps) / 4
	case kbps > w.carried && kbps < 2*w.carried && w.probes.jammed(): // it is full, so this is all that it carries
		w.carried = (w.carried + kbps) / 2
	case kbps > w.carried: // the bound on the bytes in flight may hide most of the rise
		w.carried = min(kbps*3/2, w.pace)
	case witnessed && (max(kbps, w.last) < w.carried*keepUpPercent/100 || kbps < w.carried*2/3):
		w.carried = kbps
	}
	// A deep fall may be a short stop of the network, and a plan that followed every one would give up rungs for seconds.
	// So one that follows a gap waits until two measurements agree that bytes still flow, or it has lasted too long for a stop.
	if now > w.stoppedAt+stopTime || 3*kbps >= 2*w.announced || alike(kbps, w.last) && kbps > 2*least || now >= w.announcedAt+stopTime+2*measureTime {
		w.announced, w.announcedAt = w.carried, now
	}
	w.passing = w.thrifty || now > w.wholeAt+plan.Slot && plan.RateOf(w.trickle, now-w.wholeAt) < least/10
	w.from, w.delivered, w.last, w.measuredAt = now, 0, kbps, now
}

func alike(a, b plan.Kbps) bool { return 8*a > 7*b && 8*b > 7*a }

// EndSlot is called once a slot, with the rates that were granted and sent, and the lowest rung for all who reach the link. A phone has
// two links or more, so half of that is about what they need of this one. turnsAway says that the plan has some of them waiting.
func (w *Wire) EndSlot(granted, sent, lowest plan.Kbps, turnsAway bool) {
	w.adjust(granted, sent, max(lowest/2, w.pace/10), w.pace, turnsAway)
	w.overheadKbps += (plan.RateOf(w.overheadBytes, plan.Slot) - w.overheadKbps) / 8
	w.overheadBytes = 0
}

// Bookable is so many percent of what a plan could grant, allowing for what else the wire carries.
func (w *Wire) Bookable(percent int) plan.Kbps {
	if w.lowestOnly {
		return min(w.pace.Payload()*plan.Kbps(percent)/100, w.Declarable(), w.places)
	}
	return min(max(0, w.Kbps()-w.overheadKbps).Payload()*plan.Kbps(percent)/100, w.Declarable(), w.allowance)
}
