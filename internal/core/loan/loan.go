// Package loan divides a link between its sender and the other edges that serve some of its phones, its guests. It is pure.
//
// A guest borrows through the plan if it hears plans, and otherwise from the other edges directly (claims.go). Whatever
// guests say, a sender with a plan keeps the lowest rung for the phones that it serves.
package loan

import "github.com/kestrel-fabric/kestrel/internal/core/plan"

// Spare is what a sender can lend, and the most that it leaves to guests in all, if the lowest rung for their phones comes to lowest.
// If the wire carries the lowest rung for everyone, that comes first. If not, the sender's phones also keep what refills their buffers.
func Spare(sender plan.Status, lowest plan.Kbps) (kbps, most plan.Kbps) {
	kbps = max(0, sender.DeclaredKbps*3/4-sender.NeedKbps)
	most = kbps + sender.DeclaredKbps/4
	if spare := min(sender.DeclaredKbps, sender.WireKbps.Payload()) - sender.LowestKbps; lowest <= spare {
		return max(kbps, spare), max(most, spare)
	}
	return kbps, most
}
