package meter

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	// burstTime is how much of the wire's time may be written at once, to make up for a late timer.
	burstTime = 10 * time.Millisecond
	// fillPercent is what the rates of the paths in use may add up to, against what the link carries. It grows by 100 for each
	// slowAfter that the link is behind.
	fillPercent = 125
	// A busy link falls behind while it writes under keepUpPercent of what it is thought to carry. At slowAfter behind, it is slower.
	keepUpPercent = 97
	slowAfter     = 70 * time.Millisecond
	// measureTime is the length of one measurement. It holds some round trips, and dozens of polls.
	measureTime = 200 * time.Millisecond
	// recentTime is a few polls of each path: the soonest that a fall of the wire can show.
	recentTime = 2 * unsentTime
	// A link that has not been busy for a measurement in forgetWireAfter, which is more than the time from one segment to
	// the next, has room to spare. It is taken to carry its whole pace again.
	forgetWireAfter = plan.SegmentTime + plan.Slot
	// stopTime is the longest stop that others do not hear of, which is 1 s, and a measurement on each side of it.
	stopTime = time.Second + 2*measureTime
	// leastPercent of its pace is the least that a link is taken to carry.
	leastPercent = 2
	// Segments may run between lightPercent and heavyPercent of nominal before the plan hears of it.
	lightPercent, heavyPercent = 92, 104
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
	processor
	pace     plan.Kbps
	tokens   int
	filledAt time.Duration

	ranAt  time.Duration // the pump's last run
	busy   bool          // as that left it
	behind int           // bytes, since the link became busy
	recent int           // bytes delivered in about the last recentTime
	// The paths in use could lately have taken more than the whole wire, until crowdedUntil. share was then an equal share of it.
	crowdedUntil time.Duration
	share        plan.Kbps

	from       time.Duration // when the running measurement began
	delivered  int           // since then
	last       plan.Kbps     // the measurement before it, in this busy spell
	measuredAt time.Duration
	// announced follows carried, which is the estimate. They last agreed, or the link was not busy, at announcedAt.
	carried, announced plan.Kbps
	announcedAt        time.Duration

	overheadBytes   int       // in this slot, other than in frames of video sent for the first time
	overheadKbps    plan.Kbps // a moving average
	lately, justNow weights   // of the last 20 s or so, and of the last second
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
		w.pace, w.allowance = pace, pace
		w.forget()
	}
}

func (w *Wire) forget() { w.carried, w.announced = w.pace, w.pace }

// Kbps is what the link carries, as phones and plans are to hear it.
func (w *Wire) Kbps() plan.Kbps { return w.announced }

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

// Open tells whether the link may write video now.
func (w *Wire) Open(now time.Duration) bool {
	if more := w.pace.Bytes(min(now-w.filledAt, time.Second)); more > 0 {
		w.tokens, w.filledAt = min(w.tokens+more, w.pace.Bytes(burstTime+w.Late())+packetBytes), now
	}
	return w.tokens > 0
}

// OpensIn is how long it will be before Open, which has just returned false, may be true.
func (w *Wire) OpensIn() time.Duration { return w.pace.Time(max(0, 1-w.tokens)) }

// MostBytes is the longest write that keeps the pace smooth.
func (w *Wire) MostBytes() int { return max(w.pace.Bytes((burstTime+w.Late())/2), 2*packetBytes) }

// Video counts a frame that costs so much on the wire.
func (w *Wire) Video(cost int) {
	w.deliver(cost)
	w.tokens -= cost
	w.behind = max(0, w.behind-cost)
}

// Weigh counts video as it was published, and as it would be at its rung's nominal bitrate.
func (w *Wire) Weigh(real, nominal int) {
	w.lately = weights{w.lately.real + real, w.lately.nominal + nominal}
	w.justNow = weights{w.justNow.real + real, w.justNow.nominal + nominal}
}

// Overhead counts bytes on the wire that bring no new video.
func (w *Wire) Overhead(cost int) {
	w.Video(cost)
	w.overheadBytes += cost
}

// pend follows the bytes that are written and have not arrived. What the wire has delivered is all that was spent on it,
// which includes the headers of short packets, less these.
func (w *Wire) pend(more int) { w.deliver(-more * (packetBytes + headerBytes) / packetBytes) }

func (w *Wire) deliver(cost int) { w.delivered, w.recent = w.delivered+cost, w.recent+cost }

// lag is how far behind the link is.
func (w *Wire) lag() time.Duration { return w.carried.Time(w.behind) }

// explains tells whether a path's low rate may be the wire's fault. While a busy link delivers well under its pace that is
// so for all, since congestion control gives way to other paths' queues as well as to its own. On a wire that is only
// crowded it is so down to half of an equal share.
func (w *Wire) explains(kbps plan.Kbps) bool {
	return w.busy && w.recent < w.pace.Bytes(recentTime)*85/100 || w.ranAt < w.crowdedUntil && kbps > w.share/2
}

// Begin starts a run of the pump, which was due at due.
func (w *Wire) Begin(now, due time.Duration) {
	w.woke(now-w.ranAt, now-due)
	if w.busy {
		w.behind = min(w.behind+(w.carried*keepUpPercent/100).Bytes(min(now-w.ranAt, time.Second)), w.pace.Bytes(time.Second))
	} else {
		w.behind, w.from, w.delivered, w.last, w.announcedAt = 0, now, 0, w.carried, now
	}
	w.recent, w.ranAt = int(int64(w.recent)*int64(recentTime)/int64(recentTime+now-w.ranAt)), now
}

// End ends a run. It was paced if the pace or the budget stopped it, and otherwise by the paths in use.
func (w *Wire) End(paced bool, f Fill) {
	crowded := !paced && (f.Full || f.wanted >= 2*w.carried)
	if w.busy = paced || crowded; crowded {
		w.crowdedUntil, w.share = w.ranAt+measureTime, w.carried/plan.Kbps(max(1, f.paths))
	}
}

// Measure ends a measurement if one is due. witnessed tells whether too many viewers are waiting for all to be liars.
func (w *Wire) Measure(now time.Duration, witnessed func() bool) {
	if !w.busy || now < w.from+measureTime+4*w.Late() {
		if now > w.measuredAt+forgetWireAfter {
			w.forget()
		}
		return
	}
	kbps := min(max(plan.RateOf(w.delivered, now-w.from), w.least()), w.pace)
	// One low measurement proves nothing, since what is written at its end arrives in the next.
	switch slower := w.lag() >= slowAfter || !alike(max(kbps, w.last), w.carried); {
	case kbps > w.pace*keepUpPercent/100:
		w.carried, w.behind = w.pace, 0
	case w.carried < w.pace && alike(kbps, w.carried):
		w.carried = (3*w.carried + kbps) / 4
	case kbps > w.carried: // the limit on the paths in use may hide most of the rise
		w.carried = min(2*kbps, w.pace)
	case slower && witnessed():
		w.carried, w.behind = kbps, 0
	}
	// A deep fall may be a short stop of the network, and phones that heard of every one would give up rungs for seconds.
	// So it waits until two measurements agree that bytes still flow, or it has lasted too long for a stop.
	if 3*kbps >= 2*w.announced || alike(kbps, w.last) && kbps > 2*w.least() || now >= w.announcedAt+stopTime {
		w.announced, w.announcedAt = w.carried, now
	}
	w.from, w.delivered, w.last, w.measuredAt = now, 0, kbps, now
}

func alike(a, b plan.Kbps) bool { return 8*a > 7*b && 8*b > 7*a }

func (w *Wire) least() plan.Kbps { return max(1, w.pace*leastPercent/100) }

// EndSlot is called once a slot, with the rate that is granted, and the lowest rung for all who reach the link. A phone has two
// links or more, so overload takes only bitrate away while the link offers half of that.
func (w *Wire) EndSlot(granted, lowest plan.Kbps) {
	w.adjust(granted, max(lowest/2, w.pace/10), w.pace)
	w.overheadKbps += (plan.RateOf(w.overheadBytes, plan.Slot) - w.overheadKbps) / 8
	w.overheadBytes = 0
	w.lately.fade(40)
	w.justNow.fade(2)
}

// Bookable is so many percent of what a plan could grant. Grants are in nominal bitrates, so it allows for what else
// the wire carries, and for segments that are not of their nominal size. It follows light ones quickly, since time that
// the wire stands idle is lost. It follows heavy ones slowly, since buffers and the phones themselves deal with a few.
func (w *Wire) Bookable(percent int) plan.Kbps {
	kbps := max(0, w.Kbps()-w.overheadKbps).Payload() * plan.Kbps(percent) / 100
	scale := min(1, w.lately.lightness()*heavyPercent/100) * max(1, w.justNow.lightness()*lightPercent/100)
	return min(plan.Kbps(float64(kbps)*scale), w.Declarable(), w.allowance)
}

// weights adds up video as it was published, and as it would be at its rung's nominal bitrate.
type weights struct{ real, nominal int }

// fade forgets one part in so many.
func (s *weights) fade(slots int) {
	s.real -= s.real / slots
	s.nominal -= s.nominal / slots
}

// lightness is 1 if nothing was sent.
func (s *weights) lightness() float64 {
	if s.real <= 1 {
		return 1
	}
	return float64(s.nominal) / float64(s.real)
}
