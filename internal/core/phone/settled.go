package phone

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A fan who has settled in is promised a rung within one of its fair one, and no stall of over a second. Most trouble
// is a stop of the network that is over within that second, so such a fan holds on to its floor, and falls further
// only when the trouble lasts or nothing else will do.

const (
	// settledAfter is how many segments a fan has played when it has settled in.
	settledAfter = 5
	// It holds on for holdOnFor after the last calm moment, at the price of a stall of up to shortStall.
	holdOnFor, shortStall = 2500 * time.Millisecond, 600 * time.Millisecond
	// usualFor is how long a lost rung is remembered. Where nearly all hold the odd rung, it is their fair one, and
	// each is without it for less than this.
	usualFor = 30 * time.Second
)

// footing is what a phone remembers of better times.
type footing struct {
	usual      plan.Rung // the highest lately granted
	usualUntil time.Duration
	calmAt     time.Duration // when all paths last were up and on time
	fallen     bool          // the last segment was under the floor
}

func (p *Phone) noteFooting() {
	if _, grant := p.grant(); grant.Rung >= p.usual || p.now >= p.usualUntil {
		p.usual, p.usualUntil = grant.Rung, p.now+usualFor
	}
	if !slices.ContainsFunc(p.paths, func(a *path) bool { return a.state(p.now) != plan.Up || a.tick.Slack < 0 }) {
		p.calmAt = p.now
	}
}

func (p *Phone) settled() bool { return p.viewing.played >= settledAfter }

func (p *Phone) holdsOn() bool { return p.settled() && !p.fallen && p.now < p.calmAt+holdOnFor }

// floor is the least rung that is still fair. For a newcomer that is one under what all of its equals were granted.
// But even an odd rung may be a fan's fair one, since a plan books less than the links have.
func (p *Phone) floor() plan.Rung {
	_, grant := p.grant()
	if p.settled() {
		return max(0, min(grant.Rung, p.usual-1))
	}
	return max(0, min(grant.Rung, grant.Base)-1)
}

// lastFair tells whether a short stall is better than going under this rung.
func (p *Phone) lastFair(rung plan.Rung) bool { return rung == p.floor() && p.holdsOn() }

// inTime is the latest that a segment of this rung may be done, if it is to have so much time to spare.
func (p *Phone) inTime(rung plan.Rung, spare time.Duration) time.Duration {
	if p.lastFair(rung) {
		return p.viewing.due + shortStall
	}
	return p.viewing.due - spare
}
