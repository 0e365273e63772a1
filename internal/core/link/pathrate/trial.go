package pathrate

import (
	"math"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A slow wire and many weak paths look alike: sockets are full, round trips grow, and the link delivers little. No delay tells them apart,
// since loss and jitter make as much of it, and TCP keeps a full wire's queue short. What does is how they answer when the link holds back.
//
// So the link tries: it lets the queues empty, and writes a fifth less than it has been delivering. If the wire was the limit, it now has room:
// the paths that are served speed up, and far fewer have a backlog. If the paths were, each is as slow as before. Each path is compared
// with itself a moment earlier, so loss, jitter and the round trip cancel out.

const (
	// A relief over convicts shows that the wire is the limit. That of the trial before counts too, up to mostPrior, which is also what a conviction
	// counts for. One over unsure is tried again at once.
	convicts, mostPrior, unsure = 1.7, 1.5, 1.3
	// proofLife is how long a conviction holds.
	proofLife = 3 * plan.SegmentTime
	// Each trial costs the fans some of what they have in hand. So a wire that has been cleared is left alone for a time between these.
	leastClearTime, mostClearTime = 3 * time.Second, 27 * time.Second
	// mostDrains is how often a trial waits again for the queues to empty. After a deep fall it waits thrice as often.
	mostDrains = 4
)

// trial is the state of one. It is zero while there is none.
type trial struct {
	kbps           plan.Kbps // what was being delivered
	earlier        plan.Kbps // the estimate before that
	before, during spell
	// Until from, what was written before is still on its way. The queues have been left to empty so many times.
	from   time.Duration
	drains int
	// stints are of the paths that have had a backlog both before it and since from.
	stints []*stint
}

// verdict is what trials have shown.
type verdict struct {
	prior       float64 // the last relief, as far as it counts for the next
	provenUntil time.Duration
	// The wire was last cleared at clearedAt, of delivering no more than cleared. That holds for clearFor.
	cleared             plan.Kbps
	clearedAt, clearFor time.Duration
	starved             bool // its paths were, before that trial
}

// stint is what one path has delivered while it had a backlog, in the measurement that began at from.
type stint struct {
	from, time time.Duration
	bytes      int
	// With a backlog in the trial that counts from triedFrom, it got so many bytes, where it would have got expected at that rate.
	triedFrom     time.Duration
	got, expected float64
}

// timed takes in what a path has delivered between two polls that both found a backlog.
func (w *Wire) timed(s *stint, took time.Duration, bytes int) {
	switch t := &w.trial; {
	case !t.runs():
		if s.from != w.running.from {
			*s = stint{from: w.running.from}
		}
		s.time, s.bytes = s.time+took, s.bytes+bytes
	case s.from == t.before.from && s.time >= leastSampleTime:
		w.tick.timed += bytes
		if w.tickedAt <= t.from {
			return
		}
		if s.triedFrom != t.from {
			s.triedFrom, s.got, s.expected, t.stints = t.from, 0, 0, append(t.stints, s)
		}
		s.got, s.expected = s.got+float64(bytes), s.expected+float64(s.bytes)*float64(took)/float64(s.time)
	}
}

// faster is the factor by which the paths have sped up: all together, or the median one if that is more. A phone that stalls on purpose can hide
// it from the sum, and many weak paths, which a slow wire does not hold up, can hide it from the median. A packet or two more or less say little.
func (t *trial) faster() float64 {
	if len(t.stints) == 0 {
		return 1
	}
	var got, expected float64
	factors := make([]float64, len(t.stints))
	for i, s := range t.stints {
		got, expected = got+s.got, expected+s.expected
		factors[i] = (s.got + 2*packetBytes) / (s.expected + 2*packetBytes)
	}
	slices.Sort(factors)
	return max((got+trainBytes)/(expected+trainBytes), factors[len(factors)/2])
}

func (t *trial) runs() bool { return t.kbps > 0 }

// relief is about 1 if holding back has changed nothing. It is the factor by which paths have sped up, times the root of that by which
// the backlogs have shrunk for each byte delivered, which is the noisier. Weak paths' grow by a tenth, since they stay while the rest are served less.
func (t *trial) relief() float64 {
	before := t.before.backlogs.Seconds() / float64(max(1, t.before.delivered))
	during := (t.during.backlogs + t.during.time/2).Seconds() / float64(max(1, t.during.delivered))
	faster, fewer := t.faster(), math.Sqrt(1.1*before/during)
	if 4*t.during.timed > t.during.arrived { // many bytes were timed, so there is no relief unless they show some
		fewer = min(fewer, max(1, faster*faster))
	}
	return faster * fewer
}

// drains tells whether the link still lives on what was written before the trial, and may wait for that to end. After a deep fall
// the queues hold seconds, so TCP times out, and much of what passes is sent twice.
func (w *Wire) drains() bool {
	t := &w.trial
	full := t.during.kbps() > w.rate*17/16
	if w.slow() && 3*t.kbps < t.earlier && t.during.wanted > 4*t.during.delivered {
		return t.drains < 3*mostDrains && (full || 4*t.during.delivered > 5*t.during.arrived || 2*t.during.kbps() < w.rate && w.stoppedAt > t.from)
	}
	return t.drains < mostDrains && full
}

// prior is what the last trial counts for in this one. That the wire was full at one rate says nothing of a far lower one at which no path starves.
func (w *Wire) prior() float64 {
	if t := &w.trial; 8*t.kbps < 7*w.found && !t.before.starved() {
		return 1
	}
	return max(1, w.verdict.prior)
}

// mayTry tells whether a trial at so many kbit/s could bring news.
func (w *Wire) mayTry(now time.Duration, kbps plan.Kbps) bool {
	v := &w.verdict
	if w.slow() && w.starving && !v.starved { // holding back relieves a wire that was only just full too little to show
		return true
	}
	return now >= v.clearedAt+v.clearFor || 10*kbps < 7*v.cleared || 4*kbps > 5*v.cleared && now >= v.clearedAt+v.clearFor/3
}

// Trying tells whether the link is holding back only to try a wire that it still takes to be whole, or has just done so. What waits meanwhile
// says nothing about the link.
func (w *Wire) Trying() bool {
	return !w.slow() && (w.trial.runs() || w.verdict.cleared > 0 && w.tickedAt < w.verdict.clearedAt+measureTime)
}

// try begins a trial, after a spell in which the link has delivered so much and no more.
func (w *Wire) try(now time.Duration, kbps, earlier plan.Kbps, before spell) {
	w.rate = kbps * 4 / 5
	if before.starved() { // its queues were still growing
		w.rate = kbps * 7 / 10
	}
	w.rate = max(1, w.rate)
	w.recent = min(w.recent, kbps.Bytes(measureTime/2)) // what arrived before a deep fall would seem to outrun the trial
	w.trial = trial{kbps: kbps, earlier: earlier, before: before, from: now + w.drain() + w.flight.roundTrip()}
	if w.Contended { // the others would fill the room that a trial makes, and several that look for more in long steps would keep the wire full
		w.wholeAt = now - 8*holdTime
		w.convict(now)
	}
}

// observe takes in a tick of a trial, and ends that when it has seen enough.
func (w *Wire) observe(now time.Duration, tick spell) {
	t := &w.trial
	if now > t.from {
		t.during.add(tick)
	}
	switch {
	case w.outruns(t.kbps): // it was a stop, or a lull
		w.release(now)
		w.verdict = verdict{prior: w.verdict.prior}
	case t.during.time < w.span():
	case !w.slow() && 4*t.during.kbps() < 3*w.rate: // it had too little to send, which would have relieved any path
		w.forget()
		w.running, w.levels = spell{}, 0
	case t.relief()*w.prior() > convicts:
		w.convict(now)
	case w.drains():
		t.during, t.stints, t.drains, t.from = spell{}, nil, t.drains+1, now+w.drain()+w.flight.roundTrip()
	case w.carried == t.kbps && 3*t.kbps < t.earlier: // so deep a fall can leave the wire full of bytes sent twice, which hide any relief
		w.trial = trial{}
		w.hold(now)
		w.found = 0
		w.rise(now, 2*w.carried)
	default:
		w.clearWire(now)
	}
}

// convict ends a trial that has shown the wire to be the limit.
func (w *Wire) convict(now time.Duration) {
	w.carried, w.announced = w.trial.kbps, w.trial.kbps
	w.trial, w.verdict = trial{}, verdict{prior: mostPrior, provenUntil: now + proofLife}
	w.hold(now)
}

// clearWire ends a trial that did not find the wire slow. A trial can err, so a wire that the last one found slow is only given a little more, and tried again.
func (w *Wire) clearWire(now time.Duration) {
	relief, kbps, starved, last := w.trial.relief(), w.trial.kbps, w.trial.before.starved(), w.verdict
	w.release(now)
	w.verdict = verdict{prior: min(relief, (unsure+mostPrior)/2), cleared: kbps, clearedAt: now, starved: starved}
	if last.prior == mostPrior {
		return
	}
	if w.slow() {
		w.rise(now, 2*w.carried)
	}
	if relief <= unsure {
		w.verdict.clearFor = min(max(3*last.clearFor, leastClearTime), mostClearTime)
	}
}

// release goes back to the estimate before a trial.
func (w *Wire) release(now time.Duration) {
	w.carried = min(max(w.trial.earlier, w.trial.kbps*5/4), w.pace)
	w.announced, w.rate, w.found, w.trial = w.carried, min(2*w.carried, w.pace), 0, trial{}
	w.settle(now)
}
