package link

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// In an orderly handover the old sender's grants end a moment before the new one's begin. In that moment it begins no segment above
// the lowest rung. If it told its phones so, they would ask for the lowest, although the next edge is about to send what they have
// asked for. So it goes on repeating the last plan's grants, which phones may keep for plan.GrantLife in any case.

// partingFor is how long after its final plan a link does so. That gives the next plan a whole slot to come.
const partingFor = 2 * plan.Slot

// final is the plan with which the edge gives the link up, and zero unless it is doing so.
type final struct {
	plan.Plan
	born time.Duration
}

// followSender shortens the life of the grants that the ledger has just accepted, if the link is shared.
func (l *Link) followSender(orders *proto.Orders, table proto.Table) {
	sender, shared := orders.Senders.Of(l.ID)
	if !shared {
		return
	}
	l.ledger.Expire(orders.Born + sender.Stage.GrantLife())
	switch {
	case sender.Edge == l.Edge && sender.Stage == plan.Final:
		l.control.final = final{plan.Plan{ID: orders.ID, Grants: table.Grants}, orders.Born}
	case sender.Edge == l.Edge || sender.Pending:
		l.control.final = final{}
	}
}

func (l *Link) parting(now time.Duration) bool {
	return l.control.final.ID.Epoch != 0 && now < l.control.final.born+partingFor
}

// planned tells whether the link has grants in force, or its successor is about to.
func (l *Link) planned(now time.Duration) bool { return l.ledger.Fresh(now) || l.parting(now) }

// granted is what a viewer is told of its grant.
func (l *Link) granted(now time.Duration, id plan.ViewerID) proto.Granted {
	if f := &l.control.final; l.parting(now) {
		if g, granted := f.Grant(id); granted {
			return proto.Granted{Plan: f.ID, Born: f.born, Grant: g}
		}
	} else if g, granted := l.ledger.Grant(now, id); granted {
		accepted, born := l.ledger.Accepted()
		return proto.Granted{Plan: accepted, Born: born, Grant: l.ledger.Shrunk(g)}
	}
	return proto.Granted{}
}
