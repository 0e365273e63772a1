package phone

import "time"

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
	connectWithin = 400 * time.Millisecond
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
	blind bool
	seed  uint32 // the state of random

	stage   stage
	dialAt  time.Duration // when to dial if it is idle, and otherwise when it did
	greeted time.Duration
}

func (d *dialer) accepted() {
	if d.stage == connecting {
		d.stage = handshaking
	}
}

// welcomed is false if no Welcome was expected.
func (d *dialer) welcomed() bool {
	expected := d.stage == connecting || d.stage == handshaking
	if expected {
		d.stage = connected
	}
	return expected
}

// lost waits for between a half and one and a half of the pause, so that a link's phones do not all return at once.
func (d *dialer) lost(now time.Duration, rejected bool) {
	pause := redialPause
	if rejected {
		pause = rejectedPause
	}
	d.stage, d.dialAt = idle, now+pause/2+pause*time.Duration(d.random()>>22)/(1<<10)
}

// next says what is to be done now. dead says that a connection has been silent for too long.
func (d *dialer) next(c *clock, dead bool) (hangUp, dial bool) {
	if dead || d.stage != idle && d.stage != connected && c.reached(d.giveUpAt()) {
		d.stage, d.dialAt, hangUp = idle, c.now, true // waiting for an answer was pause enough
	}
	if d.stage == idle && c.reached(d.dialAt) {
		d.stage, d.dialAt, dial = connecting, c.now, true
		c.reached(d.giveUpAt())
	}
	return hangUp, dial
}

func (d *dialer) giveUpAt() time.Duration {
	switch {
	case d.blind:
		return d.dialAt + greetWithin/2
	case d.stage == connecting:
		return d.dialAt + connectWithin
	}
	return d.dialAt + greetWithin
}

// random is a counter put through MurmurHash3's finalizer. Unlike math/rand's generators it needs only 32-bit
// arithmetic, so a phone in a browser can draw the same numbers.
func (d *dialer) random() uint32 {
	d.seed += 0x9e3779b9
	x := (d.seed ^ d.seed>>16) * 0x85ebca6b
	x = (x ^ x>>13) * 0xc2b2ae35
	return x ^ x>>16
}
