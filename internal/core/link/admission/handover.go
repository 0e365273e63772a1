package admission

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
func (a *Admission) followSender(orders *proto.Orders) {
	sender, shared := orders.Senders.Of(a.ID)
	if !shared {
		return
	}
	a.Ledger.Expire(orders.Born + sender.Stage.GrantLife())
	if sender.Edge != a.Edge || sender.Stage == plan.Steady {
		a.calledAt = 0
	} else if a.calledAt == 0 {
		a.calledAt = a.tickedAt
	}
	switch {
	case sender.Edge == a.Edge && sender.Stage == plan.Final:
		a.partsUntil = orders.Born + partingFor
	case sender.Edge == a.Edge || sender.Pending:
		a.partsUntil = 0
	}
}

// callKbps is what the next edge's handshakes take of the wire while the link's phones are called to it. A sender that did not leave
// them room would fill the wire's queue, and take that for a slow wire or slow paths, for which fans lose their places.
func (a *Admission) callKbps(now time.Duration, paths int) plan.Kbps {
	const handshakeBytes = 4 << 10 // with a chain of two certificates
	if at := a.calledAt; at == 0 || now > at+proto.CallSpread {
		return 0
	}
	return min(plan.RateOf(paths*handshakeBytes, proto.CallSpread), a.Estimator.Wire.Kbps().Payload())
}

// parted tells whether the link has just been left to its successor.
func (a *Admission) parted(now time.Duration) bool {
	return now < a.partsUntil && !a.Ledger.Fresh(now)
}

// Planned tells whether the link has grants in force, or its successor is about to.
func (a *Admission) Planned(now time.Duration) bool {
	return a.Ledger.Fresh(now) || a.parted(now)
}

// Mute tells whether the edge may send no video at all.
func (a *Admission) Mute(now time.Duration) bool { return a.parted(now) || a.Silenced(now) }
