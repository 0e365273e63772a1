// Package loan divides a link between its sender and the other edges that serve some of its phones, its guests. It is pure.
//
// A guest borrows through the plan if it hears plans, and otherwise from the other edges directly (claims.go). Whatever
// guests say, a sender with a plan keeps the lowest rung for the phones that it serves.
package loan

import "github.com/kestrel-fabric/kestrel/internal/core/plan"

// SharedSlots is the length of the time in which the guests may send one slot's bytes between them, with no loan.
const SharedSlots = 4

// Spare is what a sender can lend, if the lowest rung for its guests' phones comes to lowest.
// If the wire carries the lowest rung for everyone, each edge may have its phones' part. If not, the sender's phones keep all that they need.
func Spare(sender plan.Status, lowest plan.Kbps) plan.Kbps {
	carries := min(sender.DeclaredKbps, sender.WireKbps.Payload())
	kbps := max(0, carries-sender.NeedKbps-sender.DeclaredKbps/SharedSlots)
	if all := sender.LowestKbps + lowest; lowest > 0 && all <= carries {
		kbps = max(kbps, carries*lowest/all)
	}
	return kbps
}

// Offer is what a plan may grant of a sender's link, beside guests that take so much for phones which the plan does not count. Those may be
// hostile, so they cost the sender's phones rungs, but no places.
func Offer(sender plan.Status, taken plan.Kbps) plan.Kbps {
	return max(sender.BookableKbps-taken, min(sender.BookableKbps, sender.NeedKbps))
}
