package link

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Any edge that shares a link takes its phones, since it cannot know that their sender has not just failed them. But only the
// sender has grants. At any other edge the link is a guest: it finishes begun segments and serves the lowest rung, as with no plan,
// and tells its phones where to go. It cannot see how full the wire is, so it lends nobody idle capacity.
//
// Promise 1 lets all edges together send five slots' bytes in any four slots. The sender may use four, so the guests have the fifth
// between them, however many phones come. The plan tells the sender what they sent, and it leaves them that much of the wire.
//
// A guest that hears no plans cannot tell whether any edge does, and promise 4 owes all its phones the lowest rung. It keeps to its part
// for as long as that carries them.

// sharedSlots is the length of the time in which the guests may send one slot's bytes.
const sharedSlots = 4

// guest is what a link has sent as one, in this slot and in those before it.
type guest struct{ sent [sharedSlots]int }

func (g *guest) turn() { copy(g.sent[1:], g.sent[:]); g.sent[0] = 0 }

// Guest tells whether the link is shared, and no plan or the newest has another edge send on it.
func (l *Link) Guest() bool {
	return l.settings.Shared && (l.control.placement == nil || l.control.placement.Edge != l.Edge)
}

// sentElsewhere tells whether a fresh plan has another edge send. With none, any edge is as good as another.
func (l *Link) sentElsewhere(now time.Duration) bool {
	at := l.control.placement
	return l.Guest() && at != nil && now < at.Born+plan.GrantLife
}

// guestBytes is this edge's part of the fifth slot. Most of it is the backup's, since that is where phones go.
func (l *Link) guestBytes() int {
	all, others := l.wire.MostDeclarable().Bytes(plan.Slot), l.settings.Edges-2
	switch at := l.control.placement; {
	case others <= 0:
		return all
	case at != nil && at.Backup == l.Edge:
		return all * 3 / 4
	}
	return all / 4 / others
}

// budget is the payload that may still be sent in this slot.
func (l *Link) budget(now time.Duration) int {
	if !l.Guest() {
		return l.ledger.Budget()
	}
	left := l.guestBytes()
	if !l.sentElsewhere(now) && float64(len(l.viewers)*l.Ladder[0].Bytes(sharedSlots*plan.Slot))*headroom > float64(left) {
		return l.ledger.Budget()
	}
	for _, sent := range l.guest.sent {
		left -= sent
	}
	return max(0, min(left, l.ledger.Budget()))
}

// spend counts payload against the budget.
func (l *Link) spend(bytes int) {
	if l.ledger.Spend(bytes); l.Guest() {
		l.guest.sent[0] += bytes
	}
}

// declarable is the whole link's capacity. An edge with no grants may be seeing only its share of the wire, which says nothing of that.
func (l *Link) declarable(now time.Duration) plan.Kbps {
	if l.settings.Shared && !l.ledger.Fresh(now) {
		return l.wire.MostDeclarable()
	}
	return l.wire.Declarable()
}

// leaveRoom takes what the guests have lately sent out of the pace and of the offer. No edge is believed to send more than it may.
func (l *Link) leaveRoom(now time.Duration) {
	if kbps := min(l.control.guestKbps, l.wire.Kbps()/sharedSlots); kbps > 0 && l.ledger.Fresh(now) {
		l.wire.Foreign(kbps.Bytes(min(now-l.tickedAt, plan.Slot)))
	}
}
