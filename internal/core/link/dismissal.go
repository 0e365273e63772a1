package link

import (
	"slices"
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

func (l *Link) followDismissal(now time.Duration, orders *proto.Orders) {
	if is := l.settings.Shared && orders.Dismissed; is != l.dismissal.is {
		l.dismissal.is = is
		l.control.changes++
	}
	if !orders.Dismissed {
		l.dismissal.countedUntil = orders.Born + plan.GrantLife
	}
	l.reviewDismissal(now)
}

// reviewDismissal ends the downloads of stock players, which would otherwise wait for ever.
func (l *Link) reviewDismissal(now time.Duration) {
	if !l.silenced(now) {
		return
	}
	for _, p := range slices.Clone(l.queue) {
		if !p.isPhone() {
			l.Closed(p)
		}
	}
}

func (l *Link) silenced(now time.Duration) bool {
	return l.dismissal.is && now >= l.dismissal.countedUntil && (l.control.placement != nil || l.settings.Edges > 1)
}
