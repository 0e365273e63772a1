package link

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// In an orderly handover the old sender's grants end a moment before the new one's begin. In that moment it begins no segment above
// the lowest rung. If it told its phones so, they would ask for the lowest, although the next edge is about to send what they have
// asked for. So it still says that there is a plan, and they keep the grants that they have, as promise 4 allows.

// partingFor is how long after its final plan a link does so. That gives the next plan a whole slot to come.
const partingFor = 2 * plan.Slot

// followSender shortens the life of the grants that the ledger has just accepted, if the link is shared.
func (l *Link) followSender(orders *proto.Orders) {
	sender, shared := orders.Senders.Of(l.ID)
	if !shared {
		return
	}
	l.ledger.Expire(orders.Born + sender.Stage.GrantLife())
	switch {
	case sender.Edge == l.Edge && sender.Stage == plan.Final:
		l.control.partsUntil = orders.Born + partingFor
	case sender.Edge == l.Edge || sender.Pending:
		l.control.partsUntil = 0
	}
}

// planned tells whether the link has grants in force, or its successor is about to.
func (l *Link) planned(now time.Duration) bool {
	return l.ledger.Fresh(now) || now < l.control.partsUntil
}
