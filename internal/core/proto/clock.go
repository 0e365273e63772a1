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
