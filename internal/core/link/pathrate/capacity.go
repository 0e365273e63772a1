package pathrate

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// When a wire slows, sockets fill and the link delivers less than it writes. That shows in two ways: it suddenly delivers far less than its
// paths have lately carried, or it delivers the same amount again and again though nearly all its paths have more. Many weak paths can do either,
// so these only begin a trial (trial.go). One that convicts the wire holds for a while, in which the link follows what it finds each time that it looks for more.
//
// A thrifty link begins no trial, since it may be the processor that is slow. Its slack then shows any shortage (package ceiling).

const (
	// measureTime is the least length of one measurement. It holds dozens of polls.
	measureTime = 200 * time.Millisecond
	// A wire on which nothing arrives for gapTime may have stopped.
	gapTime = measureTime / 4
	// A busy link that delivers keepUpPercent of its pace is keeping up.
	keepUpPercent = 97
	// holdTime is the longest that a link stays under a slow wire's rate before it looks for more.
	holdTime = plan.SegmentTime
	// stopTime is the longest stop of the network that the plan does not hear of.
	stopTime = time.Second
	// leastLevels is how many measurements in a row must agree to begin a trial, if nothing else points to the wire.
	leastLevels = 4
)

// capacity is what is known of how much a wire carries.
type capacity struct {
	// announced follows carried, which is the estimate. They last agreed, or the link was not busy, at announcedAt.
	carried, announced plan.Kbps
	announcedAt        time.Duration
	// found is the rate at which the wire was last full, or 0 if a trial has cleared it since.
	found plan.Kbps
	// growAt is when the estimate next grows, if the wire has outgrown that rate. Otherwise it is 0.
	growAt time.Duration
	// The estimate was last set or confirmed at settledAt, and so many bytes have been spent since.
	settledAt time.Duration
	spent     int

	running   spell // the measurement, which leaves out what arrives before countFrom
	countFrom time.Duration
	last      plan.Kbps // the one before it, in this busy spell
	starving  bool      // that one was starved
	// So many measurements in a row were pressed, and near their mean, which is level.
	levels int
	level  plan.Kbps
	// passing says that the last measurement was of a dead wire or of a lack of processor time, and so of no rate that lasts.
	passing bool

	trial   trial
	verdict verdict
}

// spell adds up some ticks.
type spell struct {
	from, time time.Duration
	// delivered includes bytes that were sent again. Of those that arrived, late came over paths that had a backlog. Those paths wanted so many.
	delivered, arrived, late, wanted int
	backlogs                         time.Duration // summed over the paths
	// In a trial, so many bytes came over paths whose rates can be compared with those before it.
	timed int
	// foreign is the part of delivered that other edges are only reckoned to have sent.
	foreign int
}

func (s *spell) add(tick spell) {
	if s.time == 0 {
		s.from = tick.from
	}
	s.time, s.delivered, s.arrived, s.late = s.time+tick.time, s.delivered+tick.delivered, s.arrived+tick.arrived, s.late+tick.late
	s.wanted, s.backlogs, s.timed = s.wanted+tick.wanted, s.backlogs+tick.backlogs, s.timed+tick.timed
	s.foreign += tick.foreign
}

func (s *spell) kbps() plan.Kbps { return plan.RateOf(s.delivered, s.time) }

// pressed tells whether most bytes came over paths that had more to carry, as they do on a full wire.
func (s *spell) pressed() bool { return 10*s.late >= 7*s.arrived }

// starved tells whether those paths were also getting far less than they lately did.
func (s *spell) starved() bool { return s.pressed() && 2*s.wanted >= 3*s.delivered }

// forget goes back to the rate in the venue file.
func (w *Wire) forget() {
	w.carried, w.announced, w.rate, w.trial, w.verdict.prior = w.pace, w.pace, w.pace, trial{}, 0
}

// Inherit takes another edge's estimate of a slow wire.
func (w *Wire) Inherit(now time.Duration, kbps plan.Kbps) {
	if kbps < w.carried {
		w.carried, w.announced = kbps, kbps
		w.wholeAt, w.verdict.provenUntil = now-8*holdTime, now+2*holdTime // it looks for more as gently as after a long sag
		w.hold(now)
	}
}

func (c *capacity) settle(now time.Duration) { c.running, c.settledAt, c.spent = spell{}, now, 0 }

// count takes a tick into the measurement, if the link was busy.
func (w *Wire) count(now time.Duration, tick spell) {
	if now < w.countFrom {
		return
	}
	if w.busy {
		w.running.add(tick)
		return
	}
	w.levels, w.last, w.starving, w.announcedAt = 0, w.carried, false, now
	if !w.slow() || w.rate <= w.carried || w.ticks.Thrifty { // a slow wire is spared, so it may be full only in short bursts, which add up
		w.running = spell{}
	}
}

// estimate is called at the end of each tick that is not a trial's.
func (w *Wire) estimate(now time.Duration) {
	switch {
	case w.running.time >= w.span()+4*w.ticks.Late:
		w.measure(now)
	case w.slow() && w.outruns(w.carried): // a burst, too short to measure, has passed faster than it could have
		w.rise(now, w.recentKbps()*3/2)
	case w.slow() && w.announced == w.carried && w.carried > w.pace*keepUpPercent/100:
		w.forget()
	case w.slow() && w.growAt > 0 && now > w.growAt:
		w.growAt = now + holdTime
		w.rise(now, w.carried*3/2)
	case w.passing && now > w.settledAt+plan.SegmentTime+plan.Slot, now > w.settledAt+holdTime+3*plan.Slot && w.rate >= min(w.pace, w.carried*3/2):
		w.rest(now)
	case w.rate < w.pace && now >= w.raiseAt:
		w.raise(now)
	}
}

// raise has the link write more to a slow wire, to see whether more arrives. Its steps are longer while a sag is young, and so likely to end.
func (w *Wire) raise(now time.Duration) {
	if w.rate <= w.carried { // what arrives in the next round trip was written before
		roundTrip := w.flight.roundTrip()
		w.running, w.countFrom = spell{}, now+roundTrip
		w.mostPending = max(w.flight.pending, w.carried.Bytes(roundTrip)) + w.carried.Bytes(roundTrip*3/4+2*UnsentTime)
	}
	rate := max(w.rate, w.carried)
	step := rate / 4
	if now < w.wholeAt+2*plan.SegmentTime {
		step = rate
	}
	w.rate, w.raiseAt = min(rate+step, 4*w.carried, w.pace), now+w.span()+w.flight.roundTrip()
}

// span is the length of a measurement, which acknowledgements that come in bunches must not sway. A fall must be seen at once.
// Once it has been announced, there is more time.
func (w *Wire) span() time.Duration {
	if w.slow() && !w.trial.runs() && w.announced == w.carried {
		return max(measureTime, 4*w.flight.roundTrip())
	}
	return max(measureTime, 2*w.flight.roundTrip())
}

// rise raises the estimate, and lets the link look for more.
func (w *Wire) rise(now time.Duration, kbps plan.Kbps) {
	w.carried, w.verdict.provenUntil = min(kbps, w.pace), 0
	w.announced, w.rate = max(w.announced, w.carried), min(max(w.rate, w.carried*3/2), w.pace)
	w.settle(now)
}

// rest is called when nothing has lately filled the wire, though the link would have let it. That may be only because the plan and the phones have spared
// a slow one, so it tries just a little more, and less if the plan would book that. A wire that has shown no rate of its own gets the rate in the venue file again.
func (w *Wire) rest(now time.Duration) {
	switch used := plan.RateOf(w.spent, now-w.settledAt); {
	case w.passing:
		w.carried = w.pace
	case used < w.carried/2 && w.granted < w.carried*3/4:
		w.carried = min(w.carried*3/2, w.pace)
	case used < w.carried/2 || used > w.carried*4/5:
		w.carried = min(w.carried*9/8+1, w.pace)
	}
	w.announced, w.rate, w.settledAt, w.spent, w.passing = w.carried, max(w.rate, w.carried), now, 0, false
}

// measure ends a measurement.
func (w *Wire) measure(now time.Duration) {
	m, earlier, least := w.running, w.announced, max(1, w.pace/50)
	if w.slow() { // other edges may have sent less than they were lent, so their bytes cannot show that the wire carries more
		m.delivered -= min(m.foreign, max(0, m.delivered-w.carried.Bytes(m.time)))
	}
	if w.slow() && m.starved() { // nor can bytes that TCP has sent again, which may only have joined the queue
		m.delivered = min(m.delivered, max(w.carried.Bytes(m.time), m.arrived*9/8))
	}
	kbps, dead := min(max(m.kbps(), least), w.pace), plan.RateOf(m.arrived, m.time) < least/20
	if !dead && !w.ticks.Thrifty {
		kbps = min(max(m.kbps(), 1), w.pace)
	}
	w.compare(kbps)
	w.starving = m.starved()
	w.noteGrowth(now, kbps)
	var suspected plan.Kbps
	switch proven := now < w.verdict.provenUntil; {
	case kbps > w.pace*keepUpPercent/100:
		w.forget()
	case w.ticks.Thrifty && w.slow() && alike(kbps, w.carried):
		w.carried, w.settledAt = (3*w.carried+kbps)/4, now
	case kbps > w.carried*3/2 && !w.ticks.Thrifty && !m.pressed() && w.flight.isClear(): // bursts that a low plan keeps short show only a part of it
		w.rise(now, 3*kbps)
	case kbps > w.carried && (w.ticks.Thrifty || kbps > 2*w.last):
		w.rise(now, kbps*3/2)
	case kbps > w.carried && !alike(kbps, w.carried):
		w.rise(now, kbps)
	case w.ticks.Thrifty: // it may be the processor that is slow
		w.settledAt = now
	case dead && m.starved() && !proven: // there is nothing to try
		w.carried, w.settledAt = least, now
	case !m.pressed() || kbps >= w.rate*92/100 && (!w.slow() || !m.starved()): // it is not full
	case proven && w.slow() && (alike(kbps, w.carried) || alike(kbps, w.found)):
		if alike(kbps, w.found) { // a rise that has come to nothing is taken back
			w.carried = w.found
		}
		w.carried = (w.carried + kbps) / 2
		w.hold(now)
		w.drain()
	case w.mayTry(now, kbps):
		suspected = w.suspect(now, kbps)
	}
	w.passing = w.ticks.Thrifty || now > w.wholeAt+plan.Slot && plan.RateOf(w.trickle, now-w.wholeAt) < least/10
	// A deep fall may be a short stop of the network, and a plan that followed every one would give up rungs for seconds.
	// So one that follows a gap waits until two measurements agree that bytes still flow, or it has lasted too long for a stop.
	if now > w.stoppedAt+stopTime || 3*w.carried >= 2*w.announced || alike(kbps, w.last) && kbps > 2*least || now >= w.announcedAt+stopTime+2*measureTime {
		w.announced, w.announcedAt = w.carried, now
		if suspected > 0 {
			w.try(now, suspected, earlier, m)
		}
	} else if suspected > 0 {
		w.carried = earlier
	}
	w.running, w.last = spell{}, kbps
}

// noteGrowth takes in a measurement. A wire that delivers a quarter more than when it was last full has no known limit, and the plan books only the
// estimate, so in a light picture it may never be asked to show more. Its estimate therefore grows by half in every holdTime, until its paths starve
// or it is found full.
func (w *Wire) noteGrowth(now time.Duration, kbps plan.Kbps) {
	if w.starving || w.ticks.Thrifty {
		w.growAt = 0
	} else if w.growAt == 0 && w.found > 0 && 4*kbps > 5*w.found {
		w.growAt = now + holdTime
	}
}

// compare counts the measurements that agree.
func (c *capacity) compare(kbps plan.Kbps) {
	switch {
	case !c.running.pressed():
		c.levels = 0
	case c.levels > 0 && 10*max(kbps-c.level, c.level-kbps) < kbps:
		c.levels++
		c.level += (kbps - c.level) / plan.Kbps(c.levels)
	default:
		c.levels, c.level = 1, kbps
	}
}

// suspect returns the rate at which to try a wire that may have been full in the running measurement, or 0. A sudden fall
// is believed meanwhile, since fans would run dry before the verdict.
func (w *Wire) suspect(now time.Duration, kbps plan.Kbps) plan.Kbps {
	starved, lately := w.running.starved(), w.latelyKbps()
	switch {
	case starved && 3*kbps < 2*w.carried && 4*kbps < 3*lately && (4*w.recentKbps() > 3*kbps || 4*kbps < lately):
		w.carried = kbps
		return kbps
	case !w.slow() && alike(kbps, w.pace): // too little is missing to be worth a trial
	case starved && 10*kbps < 9*lately && (w.levels >= 2 || w.last < w.carried*keepUpPercent/100 && 5*lately > 4*w.carried):
		w.carried = kbps
		return kbps
	case !w.slow() && 16*kbps < w.pace && !starved: // a wire that slow would have starved its paths
	case w.levels >= leastLevels, w.levels >= 2 && w.slow() && (starved || alike(kbps, w.found)):
		return w.level
	case now < w.jammedUntil && w.rate > w.carried: // so slow a wire is busy in spells too short for two measurements
		return kbps
	case w.slow() && alike(kbps, w.carried):
		w.settledAt, w.spent = now, 0
	}
	return 0
}

func alike(a, b plan.Kbps) bool { return 8*a > 7*b && 8*b > 7*a }
