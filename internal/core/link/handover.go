package link

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// In an orderly handover the old sender's grants end a moment before the new one's begin. From then on it sends no video, so the two never
// share the link's budget, and little is in flight on the connections that phones are about to close. If it told them that it had no plan,
// they would ask for the lowest rung, although the next edge is about to send what they have asked for. So it still says that there is
// one, and they keep the grants that they have, as promise 4 allows.

// partingFor is how long after its final plan a link does so. That gives the next plan a whole slot to come.
const partingFor = 2 * plan.Slot

// followSender shortens the life of the grants that the ledger has just accepted, if the link is shared.
func (l *Link) followSender(orders *proto.Orders) {
	sender, shared := orders.Senders.Of(l.ID)
	if !shared {
		return
	}
	l.ledger.Expire(orders.Born + sender.Stage.GrantLife())
	if sender.Edge != l.Edge || sender.Stage == plan.Steady {
		l.control.calledAt = 0
	} else if l.control.calledAt == 0 {
		l.control.calledAt = l.tickedAt
	}
	switch {
	case sender.Edge == l.Edge && sender.Stage == plan.Final:
		l.control.partsUntil = orders.Born + partingFor
	case sender.Edge == l.Edge || sender.Pending:
		l.control.partsUntil = 0
	}
}

// callKbps is what the next edge's handshakes take of the wire while the link's phones are called to it. A sender that did not leave
// them room would fill the wire's queue, and take that for a slow wire or slow paths, for which fans lose their places.
func (l *Link) callKbps(now time.Duration) plan.Kbps {
	const handshakeBytes = 4 << 10 // with a chain of two certificates
	if at := l.control.calledAt; at == 0 || now > at+proto.CallSpread {
		return 0
	}
	return min(plan.RateOf(len(l.paths)*handshakeBytes, proto.CallSpread), l.wire.Kbps().Payload())
}

// parted tells whether the link has just been left to its successor.
func (l *Link) parted(now time.Duration) bool {
	return now < l.control.partsUntil && !l.ledger.Fresh(now)
}

// planned tells whether the link has grants in force, or its successor is about to.
func (l *Link) planned(now time.Duration) bool {
	return l.ledger.Fresh(now) || l.parted(now)
}

// inherit starts from the last sender's estimates. On a slow wire or a busy radio, first guesses would overbook the link for seconds.
func (l *Link) inherit(now time.Duration, from proto.Estimates) {
	c := &l.control
	if now > c.inheritsUntil {
		c.inherited = nil
	}
	if from.WireKbps == 0 {
		return
	}
	if l.wire.Inherit(now, from.WireKbps); l.radio != nil && from.FreeAir > 0 {
		l.radio.Inherit(now, from.FreeAir, from.UsualAir)
	}
	c.inherited, c.inheritsUntil = map[plan.ViewerID]proto.Measurement{}, now+plan.GrantLife
	for _, m := range from.Paths {
		c.inherited[m.Viewer] = m
	}
	for _, p := range l.paths {
		p.inherit(now)
	}
}

// inherit takes the last sender's estimates in place of any that are older.
func (p *Path) inherit(now time.Duration) {
	if m, has := p.link.control.inherited[p.viewer.id]; has {
		p.meter.Inherit(p.link.control.inheritsUntil-plan.GrantLife, m.Kbps)
		p.solo.Inherit(now, m.SoloKbps*100/plan.Kbps(100).Payload())
	}
}
