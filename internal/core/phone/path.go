package phone

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

const (
	// A link says how long it will stay quiet. It is given tickGrace more, and is held to this range.
	leastQuiet, mostQuiet, tickGrace = 800 * time.Millisecond, 3 * time.Second, 100 * time.Millisecond
	// repairTime is twice the 200 ms that TCP's timeout adds to the round trip.
	repairTime = 400 * time.Millisecond
	// A message that came later than expected, by up to mostHoldUp, is remembered for holdUpFor.
	mostHoldUp, holdUpFor = 3 * repairTime, 10 * time.Second
	// oversleep is how late a wake-up must be to show that the phone was not running.
	oversleep = 30 * time.Millisecond
	// A link that has served bad bytes is avoided for as long as the buffer lasts, and at least for quarantineFor.
	quarantineFor = 500 * time.Millisecond
)

// Reach says that the phone reaches a link. A SignalKbps of zero means that it cannot read the signal.
type Reach struct {
	Link       plan.LinkID
	SignalKbps plan.Kbps
}

type path struct {
	Reach
	dialer
	claims
	failures
	opening             opening
	heard               time.Duration // when the last message came
	expected            time.Duration // when the next is due
	asked               time.Duration // when a question left that has not been answered; never if none
	rtt                 time.Duration
	quarantinedUntil    time.Duration // until when
	holdUp, holdUpUntil time.Duration // see patience
	told                plan.PathState
}

// claims is what a link has said over its present connection. It counts only while the path is up.
type claims struct {
	ladder  plan.Ladder
	tick    proto.Tick
	granted proto.Granted
	listing listing
	// omitted is when a tick last said that the plan has no grant for the viewer. For named, see noteOmissions.
	omitted, named time.Duration
}

// top is the highest rung that the link can be asked for. Rung 1 stands for any above the lowest: it needs only a plan.
func (c *claims) top() plan.Rung {
	if !c.tick.Planned {
		return 0
	}
	return max(1, c.ladder.Top())
}

// patience is how much longer than expected the link may stay quiet before the path counts as down. A lost packet holds
// up all behind it until TCP's timeout, and the question or the answer may be the one that is lost. So this is two
// timeouts, and the longest hold-up lately. A link that is overloaded is known to be slow.
func (a *path) patience() time.Duration {
	if a.tick.Overloaded {
		return repairTime + 2*a.rtt + mostHoldUp
	}
	return repairTime + 2*a.rtt + a.holdUp
}

// downAt is when the path will count as down, if nothing is heard.
func (a *path) downAt() time.Duration { return a.expected + a.patience() }

func (a *path) quiet() time.Duration { return min(max(a.tick.Next+tickGrace, leastQuiet), mostQuiet) }

func (a *path) hear(now time.Duration) {
	if late := min(now-a.expected, mostHoldUp); late >= a.holdUp || now >= a.holdUpUntil {
		a.holdUp, a.holdUpUntil = max(0, late), now+holdUpFor
	}
	if a.asked < now { // the rest of the frame that prompted a question is no answer to it
		// Answers wait behind video now and then, so follow a shorter round trip faster than a longer one.
		if sample := now - a.asked; sample < a.rtt {
			a.rtt = (a.rtt + sample) / 2
		} else {
			a.rtt += min(sample-a.rtt, 50*time.Millisecond) / 4
		}
	}
	a.heard, a.expected, a.asked = now, now+a.quiet(), never
}

// expectAnswer notes that the link owes an answer.
func (a *path) expectAnswer(now time.Duration) {
	a.asked, a.expected = min(a.asked, now), min(a.expected, now+a.rtt)
}

func (a *path) state(now time.Duration) plan.PathState {
	switch {
	case now < a.quarantinedUntil:
		return plan.Corrupt
	case !a.connected() || now >= a.downAt():
		return plan.Down
	}
	return plan.Up
}

func (p *Phone) up(a *path) bool { return a.state(p.now) == plan.Up }

// kbps is the payload that the path carries while the link is sending on it.
func (a *path) kbps() plan.Kbps {
	return max(1, plan.Path{SignalKbps: a.SignalKbps, MeasuredKbps: a.tick.PathKbps}.Ceiling())
}

// speed is the path's rate, or less if the link has less to give.
func (a *path) speed() plan.Kbps { return max(1, min(a.kbps(), a.tick.SpareKbps)) }

// wait guesses how long the link would keep a request waiting that is due in left.
func (a *path) wait(left time.Duration) time.Duration {
	return max(0, min(a.tick.Backlog, left-max(a.tick.Slack, 0)))
}

func (p *Phone) path(link plan.LinkID) *path {
	for _, a := range p.paths {
		if a.Link == link {
			return a
		}
	}
	return nil
}

// Move replaces the links that the phone reaches, and uses the first plan.MaxPaths of them. It hangs up on the
// others, and asks again for the pieces that were to come over those.
func (p *Phone) Move(now time.Duration, reach []Reach) {
	p.now = now
	var paths []*path
	for _, r := range reach {
		if len(paths) == plan.MaxPaths || slices.ContainsFunc(paths, func(a *path) bool { return a.Link == r.Link }) {
			continue
		}
		a := p.path(r.Link)
		if a == nil {
			a = &path{Reach: r, asked: never, told: plan.Down}
		} else if a.Reach != r {
			a.Reach, a.tick.PathKbps = r, 0
			p.sendWatch(a)
		}
		paths = append(paths, a)
	}
	for _, a := range p.paths {
		if !slices.Contains(paths, a) {
			p.hangUp(a)
		}
	}
	hadNone := len(p.paths) == 0
	if p.paths = paths; hadNone { // so a tap has found nobody to ask
		p.dealOpenings()
	}
	p.Advance(now)
}

func (p *Phone) sendWatch(to *path) {
	if !to.connected() {
		return
	}
	for _, m := range p.watchFor(to) {
		p.send(to, m)
	}
	to.expectAnswer(p.now)
}

// allowForOversleep gives the links as much more time as the phone itself has overslept. Their bytes may be waiting to be read,
// and asking others for them would only give a phone that cannot keep up more to do.
func (p *Phone) allowForOversleep(overslept time.Duration) {
	if overslept < oversleep {
		return
	}
	for _, a := range p.paths {
		a.heard, a.expected = min(p.now, a.heard+overslept), min(p.now+a.quiet(), a.expected+overslept)
	}
	if p.fetch != nil {
		for _, l := range p.fetch.lanes {
			l.turn = max(l.turn, min(p.now, l.turn+overslept))
		}
	}
}

// Suspects tells whether the phone might now act on a link's silence.
func (p *Phone) Suspects(now time.Duration, link plan.LinkID) bool {
	const pressed = 1500 * time.Millisecond
	a := p.path(link)
	return a != nil && (now >= a.downAt() || p.fetch != nil && now >= p.viewing.due-pressed)
}

// watchPaths keeps each path connected, and brings the next report forward when a path's state has changed.
func (p *Phone) watchPaths() {
	for _, a := range p.paths {
		p.keepConnected(a)
		state := a.state(p.now)
		if state != a.told {
			a.told, p.reportAt = state, min(p.reportAt, p.now+reportSoon)
		}
		switch {
		case state == plan.Corrupt:
			p.wakeAt(a.quarantinedUntil)
		case state == plan.Up:
			p.wakeAt(a.downAt())
		case a.connected():
			p.wakeAt(a.hangupAt())
		}
	}
}

// usable lists the paths that can bring a segment of this rung, if one of them is trusted. Draining links are left out
// while there are others and the segment is not late with those.
func (p *Phone) usable(rung plan.Rung) []*path {
	return p.appendUsable(make([]*path, 0, plan.MaxPaths), rung) // inlined, so the list is on the caller's stack
}

func (p *Phone) appendUsable(paths []*path, rung plan.Rung) []*path {
	trusted := false
	for _, draining := range []bool{false, true} {
		for _, a := range p.paths {
			if p.up(a) && a.tick.Draining == draining && rung <= a.top() {
				paths, trusted = append(paths, a), trusted || !p.distrusts(a)
			}
		}
		if trusted && (draining || p.fetch == nil || p.now < max(p.fetch.chosen+repairTime, p.viewing.due-margin)) {
			return paths
		}
	}
	return paths[:0] // of the paths that are up one is always trusted, so the lowest rung has none only if none is up
}

func (p *Phone) describePaths() []plan.Path {
	paths := make([]plan.Path, len(p.paths))
	for i, a := range p.paths {
		paths[i] = plan.Path{Link: a.Link, State: a.state(p.now), SignalKbps: a.SignalKbps}
	}
	return paths
}
