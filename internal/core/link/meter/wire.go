package meter

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	// burstTime is how much of the wire's time may be written at once, to make up for a late timer.
	burstTime = 10 * time.Millisecond
	// fillPercent is what the rates of the paths in use may add up to, against the pace. It grows by the pace for each
	// widenEvery that the link is behind.
	fillPercent = 125
	widenEvery  = 100 * time.Millisecond
	// A busy link falls behind while it writes under keepUpPercent of what it is thought to carry. At slowAfter behind, it is slower.
	keepUpPercent = 97
	slowAfter     = 100 * time.Millisecond
	// measureTime is the length of one measurement. It holds some round trips, and dozens of polls.
	measureTime = plan.Slot / 2
	// A link that has not been busy for a measurement in forgetWireAfter, which is more than the time from one segment to
	// the next, has room to spare. It is taken to carry its whole pace again.
	forgetWireAfter = plan.SegmentTime + plan.Slot
	// leastPercent of its pace is the least that a link is taken to carry.
	leastPercent = 2
	// heavyPercent is how far over nominal segments may run before the plan hears of it. Buffers absorb that much.
	heavyPercent = 104
)

// Cost is what a write of so many bytes takes on the wire.
func Cost(bytes int) int { return bytes + (bytes+packetBytes-1)/packetBytes*headerBytes }

// AckCost is what acknowledging a phone's message takes on the wire.
const AckCost = headerBytes

// Wire paces a link's writes, and estimates how much the link carries. Its rates include headers.
//
// The link always writes at the rate that it was told, if its sockets take that. Two things can hold it back: the wire
// may have slowed, or the process may be short of processor time. Both look the same, and are measured alike: the link is
// busy, which means that it has more to send than it can, and yet it falls behind. What it delivers then is what it carries.
//
// A weak or lossy path cannot cause that, since what one socket does not take goes to the next in the queue. But were
// there no end to that, a wire that is only a little slow would draw in every path, and a tap would get only an equal
// share of it. So the link serves no more paths at once than should fill the wire, and more as it falls behind.
type Wire struct {
	pace     plan.Kbps
	tokens   int
	filledAt time.Duration

	ranAt  time.Duration // the pump's last run
	busy   bool          // as that left it
	behind int           // bytes, since the link became busy
	// The paths in use could last have taken more than the whole wire at crowdedAt. share was then an equal share of it.
	crowdedAt time.Duration
	share     plan.Kbps

	from       time.Duration // when the running measurement began
	delivered  int           // since then
	measuredAt time.Duration
	// carried has the estimate after each of the last measurements, the newest first. Others hear only the highest, since
	// phones and plans that heard of every short stop of the network would give up rungs for seconds.
	carried [3]plan.Kbps

	overheadBytes int       // in this slot, other than in frames of video sent for the first time
	overheadKbps  plan.Kbps // a moving average
	// The video sent, as published and as nominal. Both fade by a fortieth every slot.
	realBytes, nominalBytes int
}

// NewWire returns the meter of a wire that is said to carry told.
func NewWire(now time.Duration, told plan.Kbps) *Wire {
	w := &Wire{filledAt: now, ranAt: now}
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

func (w *Wire) forget() { w.carried = [...]plan.Kbps{w.pace, w.pace, w.pace} }

// Kbps is what the link carries.
func (w *Wire) Kbps() plan.Kbps { return slices.Max(w.carried[:]) }

// Declarable is the link's byte budget, as payload. It fits the pace, with room for one burst in a slot. A link that
// carries less declares half as much again as it does, or it could never find that it carries more.
func (w *Wire) Declarable() plan.Kbps { return min(w.pace*98/100, w.Kbps()*3/2) }

// Open tells whether the link may write video now.
func (w *Wire) Open(now time.Duration) bool {
	if more := w.pace.Bytes(now - w.filledAt); more > 0 {
		w.tokens, w.filledAt = min(w.tokens+more, w.pace.Bytes(burstTime)+packetBytes), now
	}
	return w.tokens > 0
}

// OpensIn is how long it will be before Open, which has just returned false, may be true.
func (w *Wire) OpensIn() time.Duration { return w.pace.Time(max(0, 1-w.tokens)) }

// MostBytes is the longest write that keeps the pace smooth.
func (w *Wire) MostBytes() int { return max(w.pace.Bytes(burstTime/2), 2*packetBytes) }

// Video counts a frame that costs so much on the wire.
func (w *Wire) Video(cost int) {
	w.tokens -= cost
	w.behind = max(0, w.behind-cost)
}

// Weigh counts video as it was published, and as it would be at its rung's nominal bitrate.
func (w *Wire) Weigh(real, nominal int) {
	w.realBytes += real
	w.nominalBytes += nominal
}

// Overhead counts bytes on the wire that bring no new video.
func (w *Wire) Overhead(cost int) {
	w.Video(cost)
	w.overheadBytes += cost
}

func (w *Wire) carry(arrived, resent int) {
	w.delivered += (arrived + resent) * (packetBytes + headerBytes) / packetBytes
	w.Overhead(Cost(resent))
}

// explains tells whether a path's rate may be only its share of a crowded wire.
func (w *Wire) explains(kbps plan.Kbps) bool {
	return w.share > 0 && w.ranAt < w.crowdedAt+measureTime && (kbps > w.share/2 || w.carried[0] < w.pace || w.carried[0].Time(w.behind) > slowAfter/3)
}

// Fill sums up the paths that are in use: those that have all that they can take for now, and are taking it.
type Fill struct {
	wire  *Wire
	paths int
	kbps  plan.Kbps
	// Full says that they should fill the wire.
	Full bool
}

// Fill starts a sum.
func (w *Wire) Fill() Fill { return Fill{wire: w} }

// Add counts a path that has no room. No one phone can fill the wire.
func (f *Fill) Add(p *Path) {
	if w := f.wire; p.Flowing() {
		f.paths, f.kbps = f.paths+1, f.kbps+min(p.kbps, w.carried[0]/4)
		f.Full = f.kbps >= w.carried[0]*fillPercent/100+w.carried[0]*plan.Kbps(w.carried[0].Time(w.behind))/plan.Kbps(widenEvery)
	}
}

// Begin starts a run of the pump.
func (w *Wire) Begin(now time.Duration) {
	if w.busy {
		w.behind += (w.carried[0] * keepUpPercent / 100).Bytes(now - w.ranAt)
	} else {
		w.behind, w.from, w.delivered = 0, now, 0
	}
	w.ranAt = now
}

// End ends a run. It was paced if the pace or the budget stopped it, and otherwise by the paths in use.
func (w *Wire) End(paced bool, f Fill) {
	crowded := !paced && (f.Full || f.kbps >= 2*w.carried[0])
	if w.busy = paced || crowded; crowded {
		w.crowdedAt, w.share = w.ranAt, w.carried[0]/plan.Kbps(f.paths)
	}
}

// Measure ends a measurement if one is due. witnessed tells whether too many viewers are waiting for all to be liars.
func (w *Wire) Measure(now time.Duration, witnessed func() bool) {
	if !w.busy || now < w.from+measureTime {
		if now > w.measuredAt+forgetWireAfter {
			w.forget()
		}
		return
	}
	kbps, slow := min(max(plan.RateOf(w.delivered, now-w.from), w.pace*leastPercent/100, 1), w.pace), w.carried[0].Time(w.behind) >= slowAfter
	copy(w.carried[1:], w.carried[:])
	switch was := w.carried[0]; {
	case was < w.pace && 10*kbps > 9*was && 9*kbps < 10*was && kbps < w.pace*keepUpPercent/100: // the same rate, measured again
		w.carried[0] = (3*was + kbps) / 4
	case kbps > was || slow && witnessed():
		w.carried[0], w.behind = kbps, 0
	}
	w.from, w.delivered, w.measuredAt = now, 0, now
}

// EndSlot is called once a slot.
func (w *Wire) EndSlot() {
	w.overheadKbps += (plan.RateOf(w.overheadBytes, plan.Slot) - w.overheadKbps) / 8
	w.overheadBytes = 0
	w.realBytes -= w.realBytes / 40
	w.nominalBytes -= w.nominalBytes / 40
}

// Bookable is so many percent of what a plan could grant. Grants are in nominal bitrates, so it allows for what else
// the wire carries, and for segments that have lately been heavier than nominal.
func (w *Wire) Bookable(percent int) plan.Kbps {
	kbps := max(0, w.Kbps()-w.overheadKbps).Payload() * plan.Kbps(percent) / 100
	if allowed := w.nominalBytes * heavyPercent / 100; w.realBytes > allowed {
		kbps = plan.Kbps(float64(kbps) * float64(allowed) / float64(w.realBytes))
	}
	return kbps
}
