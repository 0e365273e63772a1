package shed

import (
	"math"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	// Step is how often the pace is reviewed, and the longest that a call should take. A part of the base waits for no more than one
	// call of each camera, and those share the origin, so this also bounds its delay.
	Step = media.PartTime
	// Rung 1 is what most fans' fair share needs, and gives way only at a delay of a slot, when edges count their supply as behind. Rung r
	// does at 1/(r+1) of that, but none at less than leastTolerance, which a busy machine can cause by itself.
	mostTolerance, leastTolerance = plan.Slot, 100 * time.Millisecond
	// The backlog gives way at a usual delay of roomDelay, unless it is making room for rung 1. A tap that misses an edge's cache
	// waits as long as the base does, so the origin is not kept near its limit for footage that nobody is waiting for.
	roomDelay = 40 * time.Millisecond
	// usualTime is over how long the usual delay is the mean.
	usualTime = 5 * Step
	// mostTrail is how long a live rung may trail the base. A part may wait for one call, and then go in the next.
	mostTrail = 2 * Step
	// tiredSilence is for how long an origin that is tired may take no part, and yet be working on the calls that go before one.
	tiredSilence = 10 * time.Second
	// floorTime is for how long the quickest answer stands for the route's round trip.
	floorTime = time.Minute
	// The backlog's rate is multiplied by these at each step. With fillLeap, while there is next to no delay, it regains a whole ladder's
	// rate within a seq.
	fillLeap, fillUp, fillDown = 1.7, 1.25, 0.6
	// mostFill, times the ladder's rate, outruns the window's end.
	mostFill = 1.5
	// worthBytes cost an origin more than the call that brings them. The backlog goes in calls of that many, however seldom.
	worthBytes = 256 << 10
)

// pace turns the base's delay into the top rung, and the backlog's rate.
type pace struct {
	ladder  plan.Ladder
	top     plan.Rung
	watched media.Tracks
	gathers bool // the origin has been tired since every rung was last live and on time
	// elsewhere is the highest rung that is live at another origin.
	elsewhere plan.Rung

	// delay is by how much the base's quickest answer in the last two steps exceeded the round trip. So a key frame, or a moment's
	// pause, does not count.
	delay    time.Duration
	usual    time.Duration // is the mean of that excess, which shows a shortage sooner
	quickest least         // by step
	// These are by floorTime. calm is the lowest usual delay, which a route with jitter has by itself.
	roundTrip, calm least
	steppedAt       time.Time
	flooredAt       time.Time
	loweredAt       time.Time
	heardAt         time.Time
	// asked has when each call for the base was made that is still unanswered, and last is the excess of the newest answer.
	asked []time.Time
	last  time.Duration

	trailed  bool // a live rung trailed at the last step
	slowCall bool // a call has taken over a Step since then
	// callBytes is how much the last call would have brought in a Step.
	callBytes int
	// fillBytes is the backlog's rate, by step, and credit is what may be sent of it now.
	fillBytes, credit int
	// These are of the newest seq's time: the backlog's bytes that were taken, and whether a rung gave way.
	filled  int
	lowered bool
}

// least is the lowest of the samples in this period and the last.
type least struct{ now, last time.Duration }

const noSample = time.Duration(math.MaxInt64)

func (l *least) add(d time.Duration)  { l.now = min(l.now, d) }
func (l *least) value() time.Duration { return min(l.now, l.last) }

// turn begins a new period, unless this one has no sample.
func (l *least) turn() {
	if l.now != noSample {
		l.now, l.last = noSample, l.now
	}
}

func newPace(ladder plan.Ladder) pace {
	p := pace{ladder: ladder, top: ladder.Top(), quickest: least{noSample, 0}, roundTrip: least{noSample, noSample}, calm: least{noSample, 0}, callBytes: media.MaxBytes}
	p.fillBytes = p.mostFillBytes()
	return p
}

func (p *pace) mostFillBytes() (bytes int) {
	for _, kbps := range p.ladder {
		bytes += kbps.Bytes(time.Duration(mostFill * float64(Step)))
	}
	return bytes
}

func (p *pace) sample(now time.Time, a Answer) {
	if now.Sub(p.flooredAt) >= floorTime {
		p.flooredAt = now
		p.roundTrip.turn()
		p.calm.turn()
	}
	p.roundTrip.add(a.Took)
	p.quickest.add(a.Took)
	p.last = p.beyondRoundTrip(a.Took)
	weight := float64(min(now.Sub(p.heardAt), 2*Step)) / float64(usualTime)
	p.usual += time.Duration(weight * float64(min(p.last, mostTolerance)-p.usual))
	p.calm.add(min(p.usual, leastTolerance/2))
	p.watched, p.heardAt = a.Watched, now
	p.gathers = (p.gathers || a.Tired) && p.top < p.ladder.Top() || a.Tired && p.last > 2*Step
}

// heard tells whether the origin is taking the base.
func (p *pace) heard(now time.Time) bool { return now.Sub(p.heardAt) < mostTolerance+2*Step }

// beyondRoundTrip is how much of some time was not the route's.
func (p *pace) beyondRoundTrip(took time.Duration) time.Duration {
	return max(0, took-p.roundTrip.value())
}

// tolerance is the delay at which a live rung gives way.
func (p *pace) tolerance(rung plan.Rung) time.Duration {
	if p.watched == 0 || rung <= p.elsewhere {
		return leastTolerance
	}
	if rung == 1 {
		return mostTolerance
	}
	return max(leastTolerance, mostTolerance/time.Duration(rung+1))
}

// open is the highest rung that may be sent at this moment. A rung is held back at the first sign of a delay, which costs nothing if
// that passes. It ceases to be live only if that lasts.
func (p *pace) open(now time.Time) plan.Rung {
	delay, rung := p.last, p.ladder.Top()
	if len(p.asked) > 0 {
		delay = max(delay, p.beyondRoundTrip(now.Sub(p.asked[0])))
	}
	for rung > 0 && delay > p.tolerance(rung) {
		rung--
	}
	return rung
}

// room tells whether the origin seems to have some for more than is live.
func (p *pace) room() bool {
	return p.usual <= p.calm.value()+roomDelay || !p.gathers && p.roomForFirst()
}

// roomForFirst is room for a rung 1 that fans cannot get.
func (p *pace) roomForFirst() bool {
	return p.tolerance(p.top+1) == mostTolerance && p.usual <= mostTolerance/2
}

// step is given how long the most urgent live part has waited, and tells whether a step was due.
func (p *pace) step(now time.Time, trail time.Duration) bool {
	if now.Sub(p.steppedAt) < Step*9/10 { // the base's answers come a Step apart, give or take
		return false
	}
	heard := p.heard(now)
	if p.quickest.now != noSample {
		p.delay = p.beyondRoundTrip(p.quickest.value())
	} else if !heard && len(p.asked) == 0 && (!p.gathers || now.Sub(p.heardAt) > tiredSilence) { // the camera has stopped, or the origin has. No rung would help either by giving way.
		p.delay, p.usual, p.last = 0, 0, 0
	}
	p.steppedAt = now
	p.quickest.turn()

	was, trails := p.top, heard && p.top > 0 && p.beyondRoundTrip(trail) > mostTrail+p.tolerance(p.top)-leastTolerance
	if trails && p.trailed {
		p.top = max(0, p.top-1)
	}
	for p.top > 0 && (p.delay > p.tolerance(p.top) || p.usual > p.tolerance(p.top) && p.delay > roomDelay) {
		p.top--
	}
	if p.tolerance(1) == mostTolerance && (was > 1 || now.Sub(p.loweredAt) < plan.SegmentTime) { // the delay may be that of rungs which have just gone
		p.top = max(p.top, min(was, 1))
	}
	switch {
	case p.top < was:
		p.fillBytes, p.lowered, p.loweredAt = 0, true, now
	case trails || p.slowCall || !p.room():
		p.fillBytes = int(float64(p.fillBytes) * fillDown)
	case max(p.usual/2, p.last) < roomDelay/4:
		p.fillBytes = int(float64(p.fillBytes)*fillLeap) + p.ladder[0].Bytes(Step)/4
	default:
		p.fillBytes = int(float64(p.fillBytes)*fillUp) + p.ladder[0].Bytes(Step)/4
	}
	p.fillBytes = min(p.fillBytes, p.mostFillBytes())
	p.trailed, p.slowCall, p.credit = trails && p.top == was, false, min(p.credit, 0)+p.fillBytes
	return true
}

// mostBytes bounds a call that has more than one part's time in it.
func (p *pace) mostBytes() int {
	if max(p.last, p.usual) > roomDelay { // the last call may date from before the shortage
		return min(p.callBytes, worthBytes)
	}
	return p.callBytes
}

func (p *pace) taken(took time.Duration, bytes int, backlog bool) {
	took = max(p.beyondRoundTrip(took), time.Millisecond)
	p.slowCall, p.callBytes = p.slowCall || took > Step, int(min(media.MaxBytes, int64(bytes)*int64(Step)/int64(took)))
	if backlog {
		p.credit, p.filled = p.credit-bytes, p.filled+bytes
	}
}

// raise is for the start of a seq. It is given the bytes of each rung in the last, and whether any older one is in the backlog.
func (p *pace) raise(bytes [plan.MaxRungs]int, backlog bool) {
	was := p.top
	if p.gathers && !p.lowered && p.roomForFirst() { // it adds no call, so a probe would cost more than the rung
		p.top++
	}
	for !p.lowered && p.top < p.ladder.Top() && p.room() && (p.filled >= bytes[p.top+1] || !backlog && p.top == was) {
		p.top++
		p.filled -= bytes[p.top]
		p.fillBytes = max(0, p.fillBytes-bytes[p.top]/int(plan.SegmentTime/Step))
	}
	p.filled, p.lowered = 0, false
}
