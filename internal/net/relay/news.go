package relay

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// News hears one connection to an origin, and dates its announcements on this process's clock.
//
// A reading of the origin's clock arrives no sooner than it was taken, so the one that came quickest is the best. News
// that lay in a socket while this process was paused then keeps its age.
type News struct {
	to   media.Subscriber
	zero time.Time // when the origin's clock read 0, at the latest
	set  time.Time
}

// Subscribe asks the origin for its news. The caller gives every message that comes to Hear.
func (c *Conn) Subscribe(to media.Subscriber) *News {
	c.Send(&proto.Subscribe{})
	return &News{to, c.start, c.start}
}

// Hear passes a message on if it is news.
func (n *News) Hear(m proto.Message) {
	switch m := m.(type) {
	case *proto.Pulse:
		n.date(m.Now)
	case *proto.Described:
		n.to.Describe(m.Description, m.Saved)
	case *proto.Announced:
		m.Born = n.date(m.At)
		n.to.Announce(m.Announcement)
	case *proto.CaughtUp:
		n.to.CaughtUp(m.Whole)
	}
}

func (n *News) date(reading time.Duration) time.Time {
	const drift = 5000 // two quartz clocks stretch by less than one in this many
	now := time.Now()
	n.zero, n.set = n.zero.Add(now.Sub(n.set)/drift), now
	if latest := now.Add(-reading); latest.Before(n.zero) {
		n.zero = latest
	}
	return n.zero.Add(reading)
}
