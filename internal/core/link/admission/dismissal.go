package admission

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// An edge that has been taken out of the venue file still has its old one, and its keys. So has the old process of one that was renamed or moved.
// But no plan lends it anything, or leaves it a part of the fifth slot. The invariant is:
//
//	An edge that the plans do not count sends no video on a link that another edge could serve. It only sends phones on.
//
// The controllers say so in its orders, which stand until the next. If a venue's only edge runs twice, nobody else has a use for the fifth slot,
// and the phones have nowhere to go. That process is a guest.

// dismissal is what a link knows of that.
type dismissal struct {
	is bool
	// countedUntil is when the last orders that counted the edge expire. Until then it is a guest, so that its phones have time to leave.
	countedUntil time.Duration
}

func (a *Admission) followDismissal(orders *proto.Orders) {
	if is := a.Shared && orders.Dismissed; is != a.dismissal.is {
		a.dismissal.is = is
		a.changes++
	}
	if !orders.Dismissed {
		a.dismissal.countedUntil = orders.Born + plan.GrantLife
	}
}

// Dismissed tells whether the plans do not count this edge.
func (a *Admission) Dismissed() bool { return a.dismissal.is }

// Silenced tells whether it sends no video for that reason.
func (a *Admission) Silenced(now time.Duration) bool {
	return a.dismissal.is && now >= a.dismissal.countedUntil && (a.placement != nil || a.Edges > 1)
}
