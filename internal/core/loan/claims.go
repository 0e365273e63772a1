package loan

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// An edge that hears no plans cannot borrow through them, and a sender that hears none does not know what they have lent. So after each
// plan, or else once a slot, every edge tells every other what it keeps of each link. The invariant is:
//
//	A guest, or a sender whose grants have run out, takes as a loan only what the edges that it hears have not kept.
//
// A sender with a plan keeps all that it has not lent, and lends to those who ask as the leader would. With no plans at all, each
// edge keeps no more than its phones' part of the link, so room passes to where the phones go.
//
// An edge that is not heard is taken for dead. No rule can do better (journal/bugs/n-link-1-guests-beside-the-sender.md).

// OverdueAfter is the age at which a plan or a claim should have been followed by another.
const OverdueAfter = 3 * plan.Slot / 2

// Wait is how long after its claims an edge tells the next, unless a plan comes first. It gives a plan that is expected some time to be late.
func Wait(planned bool) time.Duration {
	if planned {
		return plan.Slot * 9 / 8
	}
	return plan.Slot
}

// Claim is what an edge tells the others of one shared link.
type Claim struct {
	// Asks says that no plan tells it what it may send. If one does, Backup is the link's.
	Asks   bool        `json:"asks,omitempty"`
	Backup plan.EdgeID `json:"backup"`
	// KeepsKbps is what it may send, unless a guest's own part is more. The others are as in plan.Status, if it asks.
	// A sender that does not gives LowestKbps for its successor.
	KeepsKbps  plan.Kbps `json:"keeps_kbps"`
	LowestKbps plan.Kbps `json:"lowest_kbps"`
	NeedKbps   plan.Kbps `json:"need_kbps"`
}

// Claims are all of one edge's. They are not changed once they have been told.
type Claims map[plan.LinkID]Claim

// Board has the last claims of the other edges.
type Board map[plan.EdgeID]posted

type posted struct {
	claims, before Claims
	at             time.Duration
	relation       Relation
}

// Relation is how two edges' venue files agree. While one has been added or removed, they may not, and neither can tell whose is newer.
// They share the link all the same.
type Relation int

const (
	// Listed edges each list the other.
	Listed Relation = iota
	// Unlisted is an edge that the reader does not list.
	Unlisted
	// Unaware is one that does not list the reader, and so leaves it no part of the fifth slot.
	Unaware
)

// Post replaces an edge's claims.
func (b Board) Post(now time.Duration, from plan.EdgeID, relation Relation, claims Claims) {
	b[from] = posted{claims, b[from].claims, now, relation}
}

// Heard counts the edges of one relation whose claims are not overdue.
func (b Board) Heard(now time.Duration, relation Relation) (edges int) {
	for _, p := range b {
		if now <= p.at+OverdueAfter && p.relation == relation {
			edges++
		}
	}
	return edges
}

// Others is the sum of the claims on one link.
type Others struct {
	// KeptKbps is by all of them, and PlannedKbps by those that hear plans.
	KeptKbps, PlannedKbps plan.Kbps
	// These are of those that ask.
	LowestKbps, AskedKbps plan.Kbps
	// LapsedKbps is the last LowestKbps of those that have just fallen silent. Their phones are looking for another edge.
	LapsedKbps plan.Kbps
	// OtherBackup says that a fresh plan has a backup which is not the edge that reads the board.
	OtherBackup bool
}

// On adds up the claims that are not overdue. None counts for more than the link's capacity.
// Edges' slots are not in phase, so what one without grants gives up is free only from its next claim on. A plan's loan counts at once: fans would stall for it.
func (b Board) On(now time.Duration, link plan.LinkID, capacity plan.Kbps, reader plan.EdgeID) (o Others) {
	within := func(kbps plan.Kbps) plan.Kbps { return min(max(kbps, 0), capacity) }
	for _, p := range b {
		c, has := p.claims[link]
		switch overdue := now - p.at - OverdueAfter; {
		case !has || overdue > plan.AwaySlots*plan.Slot:
		case overdue > 0:
			o.LapsedKbps += within(c.LowestKbps)
		case c.Asks:
			o.KeptKbps += within(max(c.KeepsKbps, p.before[link].KeepsKbps))
			o.LowestKbps, o.AskedKbps = o.LowestKbps+within(c.LowestKbps), o.AskedKbps+within(c.NeedKbps)
		default:
			o.KeptKbps += within(c.KeepsKbps)
			o.PlannedKbps, o.OtherBackup = o.PlannedKbps+within(c.KeepsKbps), o.OtherBackup || c.Backup != reader
		}
	}
	return o
}

// Leave is what an edge with no plan may take, if the lowest rung for its phones comes to lowest.
func (o Others) Leave(capacity, lowest plan.Kbps) plan.Kbps {
	part := capacity - o.PlannedKbps
	if o.LowestKbps > 0 {
		part = part * lowest / (lowest + o.LowestKbps)
	}
	return max(0, min(part, capacity-o.KeptKbps))
}
