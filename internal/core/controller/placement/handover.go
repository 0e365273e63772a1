package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// An edge's ledger keeps its own grants within a link's capacity, and knows nothing of another edge's. So no plan may grant on a
// link while an edge other than its sender may hold grants for it. Such a link is Pending. The invariant is:
//
//	If a stored plan has a link that is not Pending, no edge but that link's sender holds a grant for it from an earlier plan.
//
// So the stored plan is all that a new leader needs. An edge is known to hold nothing once any of these is true:
//
//   - It has said that it accepted a plan which took the link from it. Its fence then refuses every older one.
//   - It has said that it accepted the stored plan, that is the link's plan.Final one, and its short life is over.
//   - The last plan that could have given it the link has expired. That takes no word from an edge, which may be cut off and still sending.
//
// A closed connection shows neither.

// followTime is how long a link's phones may take to reach its new sender and to say so, once they may have grants there.
const followTime = 2 * plan.Slot

// expiry is how long a leader waits for a stage's grants to end.
func expiry(s plan.Stage) time.Duration { return onAnyClock(s.GrantLife()) }

// onAnyClock is a time on the slowest clock that a node is taken to have, as read on the fastest.
func onAnyClock(d time.Duration) time.Duration { return d + d/100 }

// handover is a link's change of sender.
type handover struct {
	// from may hold grants, until each has accepted the plan since or a newer one, or else until expiresAt.
	from      []plan.EdgeID
	since     plan.ID
	expiresAt time.Duration
}

// handovers has the last of each link. One that is over stays, since the plan that ended it may fail to be stored.
type handovers struct {
	all map[plan.LinkID]handover
	// datedBy is the latest time from which the grants of any plan that has been sent count.
	datedBy time.Duration
	// Until lostUntil, plans that the store has lost may be in force, with senders that nobody knows.
	lostUntil time.Duration
}

// fence marks the senders that must wait.
func (hs *handovers) fence(now time.Duration, in Input, senders plan.Senders) {
	expiresAt := hs.datedBy + expiry(plan.Steady)
	for i, link := range in.Topology.Shared() {
		next := &senders[i]
		last, known := in.Last.Of(link.ID)
		h, begun := hs.all[link.ID]
		switch {
		case now < hs.lostUntil:
			h = handover{nil, in.Plan, hs.lostUntil}
		case known && !last.Pending && last.Edge == next.Edge:
			continue
		case known && !last.Pending && hs.released(now, in, last):
			h = handover{nil, in.Plan, now}
		case known && !last.Pending:
			h = handover{[]plan.EdgeID{last.Edge}, in.Plan, expiresAt}
		case known && !begun: // an earlier leader began it, maybe from an edge that the venue no longer lists
			h = handover{nil, in.Plan, hs.datedBy + onAnyClock(cmp.Or(last.Wait, plan.Steady.GrantLife()))}
		case !known:
			h = handover{link.Edges, in.Plan, expiresAt}
		}
		if hs.all[link.ID], next.Pending = h, !h.over(now, next.Edge, in.Edges); next.Pending {
			next.Wait = h.expiresAt - now
		}
	}
}

// released tells whether a link's sender has taken in its final grants, and they have ended.
func (hs *handovers) released(now time.Duration, in Input, last plan.Sender) bool {
	return last.Stage == plan.Final && in.Edges[last.Edge].Accepted == in.LastPlan && now >= hs.datedBy+expiry(plan.Final)
}

// over tells whether no edge but one can hold grants. If nobody knows which might, only their expiry shows that.
func (h handover) over(now time.Duration, to plan.EdgeID, edges map[plan.EdgeID]Edge) bool {
	mayHold := func(edge plan.EdgeID) bool { return edge != to && edges[edge].Accepted.Before(h.since) }
	return now >= h.expiresAt || h.from != nil && !slices.ContainsFunc(h.from, mayHold)
}

// settled tells whether a link's phones have had the time to follow its last handover.
func (hs *handovers) settled(now time.Duration, link plan.LinkID) bool {
	h, moved := hs.all[link]
	return !moved || now >= h.expiresAt+followTime
}
