package paths

import (
	"github.com/kestrel-fabric/kestrel/internal/core/phone/clock"
	"time"
)

// The phone keeps one connection to each link that it reaches. It decides when to dial and when to give up, and its
// caller has no timers of its own: it dials and hangs up as the Work says, and reports how far each dial has come.
//
//	idle --Work.Dials--> connecting --Accepted--> handshaking --Welcome--> connected
//
// On the way the caller asks for the Greeting, and puts it in the request that opens the WebSocket. Lost and Work.Hangups
// lead from any stage back to idle. After either, the caller says nothing more of that connection.

const (
	// connectWithin limits TCP's handshake. TCP repeats a lost SYN after 1 s and then ever more rarely, so a new dial
	// finds a link that has come back sooner.
	connectWithin = 250 * time.Millisecond
	// One dial in patientEvery waits until just before TCP would repeat its SYN, since the round trip may be that long.
	patientEvery, patientWithin = 4, 950 * time.Millisecond
	// One in longestEvery waits a second more. TCP repeats the SYN meanwhile, so no two are further apart for it.
	longestEvery = 3 * patientEvery
	// A path that had no need of patience has none for quickFor after it falls silent. Most likely its packets are being lost, and not delayed.
	quickFor = 8 * time.Second
	// greetWithin limits the time from the dial to the Welcome. It is long, since a link that is slow to do handshakes is
	// only made slower by new ones. A blind dial gets half, which ends before TCP's 4 s between two SYNs.
	greetWithin = 8 * time.Second
	// redialPause is the mean pause between two dials, and rejectedPause that after a link has turned the phone away.
	redialPause, rejectedPause = 150 * time.Millisecond, 3 * time.Second
)

type stage int

const (
	idle        stage = iota
	connecting        // waits for TCP
	handshaking       // waits for TLS and the Welcome
	connected
)

// dialer is the stage of one path's connection.
type dialer struct {
	blind  bool
	seed   uint32
	stage  stage
	failed bool // the last dial or connection did
	// redials says that its connection was reset, and that the one dial which follows that has not ended (redial.go).
	// redialled says that the present connection came of it.
	redials, redialled bool
	// misses counts the dials that TCP did not answer in time. An answer leaves it alone, so a path that needed patience has it at once the next time.
	misses int
	dialAt time.Duration // when to dial if it is idle, and otherwise when it did
	// hurried says that this dial's turn to be patient has been put off, as every one is until quickUntil.
	hurried    bool
	quickUntil time.Duration
	// roundTrip is the least that the path's last connection had. Any edge is about as far.
	roundTrip time.Duration
}

func (d *dialer) lost(now, pause time.Duration) {
	d.seed = d.seed*1664525 + 1013904223 // a generator that a browser can follow, in 32 bits
	d.stage, d.failed, d.redials, d.dialAt = idle, true, false, now+d.spread(pause)
}

func (d *dialer) welcomed() {
	if d.stage, d.failed, d.redials, d.redialled = connected, false, false, d.redials; d.hurried {
		d.misses = 0
	}
}

// spread is between a half and one and a half of a pause, so that a link's phones do not all dial at once.
func (d *dialer) spread(pause time.Duration) time.Duration {
	return pause/2 + pause*time.Duration(d.seed>>22)/(1<<10)
}

// within is anywhere from nothing to some time, evenly over a hall's phones.
func (d *dialer) within(most time.Duration) time.Duration { return d.spread(most) - most/2 }

// giveUp tells whether to hang up now, on a dial that has taken too long or a connection that is dead. That wait was pause enough.
func (d *dialer) giveUp(c *clock.Clock, dead bool) bool {
	over := dead || (d.stage == connecting || d.stage == handshaking) && c.Reached(d.giveUpAt())
	if over && d.stage == connecting && !d.hurried {
		d.misses++
	}
	if dead {
		d.hurry(c.Now + quickFor)
	}
	if over {
		d.stage, d.failed, d.redials, d.dialAt = idle, true, false, c.Now
	}
	return over
}

// hurry follows the silence of a connection that worked.
func (d *dialer) hurry(until time.Duration) {
	if d.misses%patientEvery != patientEvery-1 {
		d.quickUntil = until
	}
}

// dial tells whether to dial now. Only one of a path's two dials is patient at a time, so that the other soon finds a network that has returned.
func (d *dialer) dial(c *clock.Clock, other *leg) bool {
	due := d.stage == idle && c.Reached(d.dialAt)
	if due {
		d.stage, d.dialAt, d.hurried = connecting, c.Now, false
		d.hurried = d.patient() && (c.Now < d.quickUntil || other != nil && other.patient())
		c.Reached(d.giveUpAt())
	}
	return due
}

// awaitsEdge tells whether a dial is under way that the network may well have carried.
func (d *dialer) awaitsEdge() bool { return d.stage == handshaking || d.blind && d.stage == connecting }

func (d *dialer) patient() bool {
	return d.stage == connecting && !d.hurried && d.misses%patientEvery == patientEvery-1
}

func (d *dialer) giveUpAt() time.Duration {
	switch {
	case d.blind:
		return d.dialAt + greetWithin/2
	case d.patient() && d.misses%longestEvery == longestEvery-1:
		return d.dialAt + time.Second + patientWithin
	case d.patient():
		return d.dialAt + patientWithin
	case d.stage == connecting:
		return d.dialAt + min(max(connectWithin, d.roundTrip*5/4), patientWithin)
	}
	return d.dialAt + greetWithin
}
