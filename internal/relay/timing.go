package relay

import (
	"math"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	// A peer that owes an answer may be silent for between these two times before another is asked.
	leastPatience = 40 * time.Millisecond
	mostPatience  = 400 * time.Millisecond
	// slowKbps is the least that the network between nodes is taken to carry.
	slowKbps plan.Kbps = 50_000
)

// patience grows with the silences from which a peer has lately come back. On a busy machine everyone is late, and
// links that all turned to the origins then would make it busier still.
type patience struct {
	least   time.Duration
	longest time.Duration // silence; it halves every 5 s from seen
	seen    time.Time
}

func (p *patience) lately(now time.Time) time.Duration {
	return time.Duration(float64(p.longest) * math.Exp2(-now.Sub(p.seen).Seconds()/5))
}

func (p *patience) observe(silence time.Duration, now time.Time) {
	// A silence of over a second was a fault, which says nothing of the next one.
	if silence > busyPulse && silence < time.Second && silence > p.lately(now) {
		p.longest, p.seen = silence, now
	}
}

func (p *patience) at(now time.Time) time.Duration {
	return max(p.least, min(2*p.lately(now), mostPatience))
}

// remoteClock places the serving side's clock on this one's. A reading arrives no sooner than it was taken, so the
// one that came quickest is the best, and news that lay in a socket while this process was paused keeps its age.
type remoteClock struct {
	zero time.Time // when the remote clock read 0, at the latest
	set  time.Time
}

func (c *remoteClock) observe(reading time.Duration, now time.Time) {
	const drift = 5000 // two quartz clocks stretch by less than one in this many
	c.zero, c.set = c.zero.Add(now.Sub(c.set)/drift), now
	if latest := now.Add(-reading); latest.Before(c.zero) {
		c.zero = latest
	}
}
