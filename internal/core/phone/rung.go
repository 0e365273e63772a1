package phone

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// This file decides which rung is fetched. Every fetch gets its rung from chooseRung, by this rule.
//
// A new segment takes the highest rung that passes four limits:
//
//  1. The grant in hand (see weighGrants). With none, that is the lowest rung.
//  2. The screen, and the ladder.
//  3. The links' slack, which is how early they are serving requests. A link that has been asked for more bytes than it
//     can send is late in whatever order it sends them, so those who ask next must ask for fewer. As slack shrinks the
//     phone gives up first its odd rung (the one above the grant's Base, which its equals hold in turns), then all above
//     its floor, and then the rest.
//  4. Time. The paths together must bring the segment before its deadline.
//
// Once a fetch has begun, its rung can only fall, on one of the occasions below. A fall throws away what has arrived, so
// a late fetch falls only if the lower rung would be done clearly sooner.
//
// The floor is the least rung that is still fair: one under the fan's fair rung. A fan who has settled in is promised
// that rung, and no stall of over a second. Most trouble is a stop of the network that is over within that second. So for
// a short while such a fan holds its floor: it accepts a short stall there, and goes lower only when nothing else would
// keep the stall short.

const (
	// The steps of limit 3. The slack is the mean over the links, weighted by the grant's split, but the last step needs
	// every link to be that late.
	slackForOddRung  = 900 * time.Millisecond
	slackForBaseRung = 400 * time.Millisecond
	slackForSettled  = 150 * time.Millisecond // replaces slackForBaseRung for a fan who has settled in
	slackForAnyRung  = -200 * time.Millisecond

	// startWithin is the most that a fan who is waiting is made to wait for a rung above the lowest.
	startWithin = 50 * time.Millisecond
	// restartGain is how much sooner a lower rung must be done for a late fetch to start again.
	restartGain = 80 * time.Millisecond

	// settledAfter is how many segments a fan has played when it has settled in.
	settledAfter = 5
	// It holds its floor for holdFloorFor after its paths were last healthy, at the price of a stall of up to shortStall.
	holdFloorFor, shortStall = 2500 * time.Millisecond, 600 * time.Millisecond
	// recentFor is how long a lost rung still counts as the fair one. Where nearly all hold the odd rung it is their fair
	// one, and each is without it for less than this.
	recentFor = 30 * time.Second
)

// occasion is why a rung is being chosen.
type occasion int

const (
	newSegment      occasion = iota
	sizeCorrected            // the manifest gives another size than the listing did
	rungUnavailable          // no path that is believed can bring the fetch's rung
	linksLate                // the slack or the grant may have shrunk since the fetch began
	fetchLate                // the fetch is forecast to miss its deadline
)

// chooseRung returns the rung at which to fetch o. On all occasions but newSegment, o is the offer of the fetch under
// way. Only fetchLate needs the outlook. It changes nothing.
func (p *Phone) chooseRung(why occasion, o offer, ahead outlook) plan.Rung {
	f, due := p.fetch, p.viewing.due
	switch why {
	case newSegment:
		return p.highestInTime(o)
	case sizeCorrected:
		return min(f.rung, p.highestInTime(o))
	case rungUnavailable:
		return min(f.rung-1, p.highestInTime(o))
	case linksLate:
		if p.now < due && f.joiner.Holds(f.layout.All()) == 0 && p.holdsGrant() { // nothing has arrived, so a fall wastes nothing
			return min(f.rung, p.affordable())
		}
	case fetchLate:
		// Any fall is put off while a link that lacked the segment may yet get it in good time. One past the floor is put
		// off for as long as it can be, since most hold-ups pass.
		retrying := p.now < due-distrustDelay && slices.ContainsFunc(f.lanes, func(l *lane) bool { return p.now < l.refused })
		if rung, done := p.lowerInTime(ahead.lanes); !retrying && done < ahead.done-restartGain && (rung >= p.floor() || done > due-margin) {
			return rung
		}
	}
	return f.rung
}

// highestInTime applies all four limits.
func (p *Phone) highestInTime(o offer) plan.Rung {
	rung := min(p.affordable(), plan.Rung(len(o.sizes)-1))
	for ; rung > 0; rung-- {
		if p.heldAt(rung) && len(p.usable(rung)) < len(p.paths) { // the other paths may well be back in time
			break
		}
		if p.speed(rung).Time(o.sizes[rung]) <= max(startWithin, p.deadline(rung, margin)-p.now) {
			break
		}
	}
	return rung
}

// affordable applies limits 1 to 3.
func (p *Phone) affordable() plan.Rung {
	_, grant := p.grant()
	slack, best := time.Duration(0), -never
	var shares plan.Kbps
	for _, a := range p.usable(min(grant.Rung, 1)) {
		share := max(1, grant.On(a.Link))
		slack += a.tick.Slack.Truncate(time.Millisecond) / time.Millisecond * time.Duration(share)
		shares, best = shares+share, max(best, a.tick.Slack)
	}
	rung := grant.Rung
	switch slack = slack / time.Duration(max(1, shares)) * time.Millisecond; {
	case best < slackForAnyRung && !p.holdsFloor():
		rung = 0
	case slack < slackForSettled, slack < slackForBaseRung && !p.settled():
		rung = p.fairFloor()
	case slack < slackForOddRung:
		rung = max(rung-1, min(rung, grant.Base))
	}
	return min(rung, p.topRung())
}

// topRung is limit 2.
func (p *Phone) topRung() plan.Rung {
	top := max(0, p.ladder().Top())
	if p.config.Rungs > 0 {
		return min(top, plan.Rung(p.config.Rungs-1))
	}
	return top
}

// speed is the rate of all the paths that can bring a segment of this rung.
func (p *Phone) speed(rung plan.Rung) (kbps plan.Kbps) {
	for _, a := range p.usable(rung) {
		kbps += a.speed()
	}
	return kbps
}

// lowerInTime returns the highest rung under the fetch's that would be in time, or else the lowest allowed, and when it
// would be done. That is never if none is allowed.
func (p *Phone) lowerInTime(lanes []forecast) (rung plan.Rung, done time.Duration) {
	f := p.fetch
	_, grant := p.grant()
	done = never
	for r, least := min(f.rung-1, grant.Rung), p.lowestAllowed(lanes); r >= least && done > p.deadline(rung, lastMargin); r-- {
		lower := p.atLower(lanes, r)
		rung, done = r, together(lower, f.sizes[r])+latest(lower).lane.path.rtt
	}
	return rung, done
}

// lowestAllowed is how far a late fetch may fall for now. A fan that holds its floor does so until the last moment at
// which the lowest rung would keep the stall short, or, while every lane is silent, until the stall would be too long.
func (p *Phone) lowestAllowed(lanes []forecast) plan.Rung {
	if !p.holdsFloor() {
		return 0
	}
	lanes, by := p.atLower(lanes, 0), p.viewing.due+shortStall-margin/2
	silent := !slices.ContainsFunc(lanes, func(c forecast) bool { return c.lane.lateness == 0 })
	if silent && p.now < by || together(lanes, p.fetch.sizes[0]) < by {
		return p.floor()
	}
	return 0
}

// deadline is the latest that a segment of this rung may be done, if it is to have so much time to spare.
func (p *Phone) deadline(rung plan.Rung, spare time.Duration) time.Duration {
	if p.heldAt(rung) {
		return p.viewing.due + shortStall
	}
	return p.viewing.due - spare
}

// floor is the rung that is held in trouble. It is never one that some link has not granted, since that may never come.
func (p *Phone) floor() plan.Rung { return min(p.fairFloor(), p.leastGranted()) }

// fairFloor is one under the fair rung. A newcomer takes that to be the grant's Base, which all of its equals were granted.
// A settled fan takes its best recent grant: a plan books less than the links have, so even an odd rung may be fair.
func (p *Phone) fairFloor() plan.Rung {
	_, grant := p.grant()
	if p.settled() {
		return max(0, min(grant.Rung, p.recentBest-1))
	}
	return max(0, min(grant.Rung, grant.Base)-1)
}

func (p *Phone) settled() bool { return p.viewing.played >= settledAfter }

func (p *Phone) holdsFloor() bool {
	return p.settled() && !p.belowFloor && p.now < p.healthyAt+holdFloorFor
}

// heldAt tells whether a short stall is better than going under this rung.
func (p *Phone) heldAt(rung plan.Rung) bool { return rung == p.floor() && p.holdsFloor() }

// rungHistory is what the floor, and the holding of it, depend on besides the present grant.
type rungHistory struct {
	recentBest  plan.Rung // the highest lately granted
	recentUntil time.Duration
	healthyAt   time.Duration // when all paths last were up and on time
	belowFloor  bool          // the last segment was
}

func (p *Phone) noteRungHistory() {
	if _, grant := p.grant(); grant.Rung >= p.recentBest || p.now >= p.recentUntil {
		p.recentBest, p.recentUntil = grant.Rung, p.now+recentFor
	}
	if !slices.ContainsFunc(p.paths, func(a *path) bool { return !p.up(a) || a.tick.Slack < 0 }) {
		p.healthyAt = p.now
	}
}

func (p *Phone) notePlayed(rung plan.Rung) { p.belowFloor = rung < p.floor() }
