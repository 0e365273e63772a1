package link

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// An edge that has been taken out of the venue file still has its old one, and its keys. But no plan lends it anything, and no other edge
// hears its claims or leaves it a part of the fifth slot. The invariant is:
//
//	An edge that the others do not count sends no video on a shared link. It only sends phones on.
//
// The controllers say so in its orders, which stand until the next. With no fresh orders, the other edges say so too, if most of those that it hears refuse its claims.

// dismissal is what a link knows of that.
type dismissal struct {
	ordered, is bool
	// countedUntil is when the last orders that counted the edge expire. Until then it is a guest, so that its phones have time to leave.
	countedUntil time.Duration
}

func (l *Link) followDismissal(now time.Duration, orders *proto.Orders) {
	if l.dismissal.ordered = orders.Dismissed; !orders.Dismissed {
		l.dismissal.countedUntil = orders.Born + plan.GrantLife
	}
	l.reviewDismissal(now)
}

// reviewDismissal also ends the downloads of stock players, which would otherwise wait for ever.
func (l *Link) reviewDismissal(now time.Duration) {
	d := &l.dismissal
	if is := l.settings.Shared && (d.ordered || now >= d.countedUntil && l.Claims.Refused(now)); is != d.is {
		d.is = is
		l.control.changes++
	}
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
	return l.dismissal.is && now >= l.dismissal.countedUntil
}
