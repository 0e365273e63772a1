package proto

import "time"

// maxDrift is the most that two monotonic clocks are taken to drift apart: one part in this many.
const maxDrift = 1000

// Clock relates a peer's monotonic clock to this process's, with no shared time. A reading was taken before it arrived, so
// (reading - arrival) is never more than the true offset, and the highest such value is the best.
// The zero Clock has seen no reading.
type Clock struct {
	known  bool
	offset time.Duration
	at     time.Duration // when offset was learned
}

// Observe takes a reading that arrived at now. It returns about when the reading was taken, on this process's clock,
// which is well before now if it lay in a socket.
func (c *Clock) Observe(now, reading time.Duration) time.Duration {
	if !c.known || reading >= c.OnPeer(now) {
		*c = Clock{known: true, offset: reading - now, at: now}
	}
	return now - (c.OnPeer(now) - reading)
}

// OnPeer is a time that the peer's clock had reached when this process's read t.
func (c Clock) OnPeer(t time.Duration) time.Duration {
	return t + c.offset - (t-c.at).Abs()/maxDrift
}

// PhoneClock is a Clock for a peer whose clock stands still while it sleeps. After a sleep the earlier readings overstate the
// offset, and a reading cannot show whether it was held up or its clock was. The zero PhoneClock has seen no reading.
type PhoneClock struct{ best, newest Clock }

// Observe takes a reading that arrived at now.
func (c *PhoneClock) Observe(now, reading time.Duration) {
	if reading < c.best.OnPeer(now)-SilentAfter { // a path that works holds nothing up for so long
		c.best = Clock{}
	}
	c.best.Observe(now, reading)
	c.newest = Clock{known: true, offset: reading - now, at: now}
}

// OnPeer is about what the phone's clock read when this process's read t. A short sleep makes it that much too late.
func (c PhoneClock) OnPeer(t time.Duration) time.Duration { return c.best.OnPeer(t) }

// Reached is a time that the phone's clock had reached when this process's read t, however it slept before its newest reading.
func (c PhoneClock) Reached(t time.Duration) time.Duration { return c.newest.OnPeer(t) }
