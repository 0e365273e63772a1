// Package admission decides which viewers one edge serves on one link, and how many bytes it may send there. It does no I/O, and times
// are readings of one monotonic clock.
//
// A plan settles both, but only for the viewers that it names, at the link's sender, and for plan.GrantLife. Promise 4 owes the lowest
// rung to others too: newcomers, phones that reach only another edge, and everybody while the controllers are down. Serving them all
// alike on a full link would stall them all. The invariants are:
//
//   - Only a viewer with a share in the plan in force is entitled to more than the lowest rung. Package ledger bounds those shares.
//   - Any other viewer is entitled to that rung while the link has room for it beside all who rank before it (list.go).
//   - Edges that hear each other send no more on a link than five slots' bytes in any four slots (budget.go, loans.go).
//   - Room that an edge out of hearing may be using is neither sent in nor offered to the plan (passes.go, list.go).
//
// It does not choose whose bytes go first, which is package schedule's job.
package admission

import (
	"iter"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/estimate"
	"github.com/kestrel-fabric/kestrel/internal/core/link/ledger"
	"github.com/kestrel-fabric/kestrel/internal/core/loan"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// Link is what admission asks of its link.
type Link interface {
	// Viewers are all that it remembers, in any order. Connected are those that have a path, in a fixed order.
	Viewers() iter.Seq[Viewer]
	Connected() iter.Seq[Viewer]
	// Viewer finds one, or is nil.
	Viewer(plan.ViewerID) Viewer
	// SoloKbps is the payload that one would get with a radio to itself.
	SoloKbps(plan.ViewerID) plan.Kbps
	Claims() loan.Board
	// Bookable is the most that a plan may grant, if no other edge sends.
	Bookable() plan.Kbps
	// Overloaded tells whether it has no processor time to spare for a viewer who waits.
	Overloaded() bool
	// Leaving tells whether phones and plan are asked to use other links.
	Leaving(now time.Duration) bool
}

// Config is what an Admission works with. Shared and Edges may change.
type Config struct {
	ID        plan.LinkID
	Edge      plan.EdgeID
	Ladder    plan.Ladder
	Ledger    *ledger.Ledger
	Estimator *estimate.Estimator
	Link      Link
	// Shared says that other edges may send on the link too, and Edges how many there are with this one.
	Shared bool
	Edges  int
}

// Admission is one link's, at one edge. It is not safe for concurrent use.
type Admission struct {
	Config
	// These are as of the newest plan.
	placement *proto.Placement // nil unless that names a sender for a shared link
	withheld  bool
	born      time.Duration // its true date; the ledger's is earlier if its grants are to end early
	// changes counts those of the placement, of withheld and of the dismissal.
	changes int
	// A plan last made this edge the sender at sentUntil.
	sentUntil  time.Duration
	partsUntil time.Duration // see handover.go
	calledAt   time.Duration // likewise; 0 unless its phones are being called to the next edge

	budget    budget
	passes    passes
	list      list
	dismissal dismissal

	startedAt, tickedAt time.Duration
}

// New has no plan.
func New(now time.Duration, config Config) *Admission {
	return &Admission{Config: config, startedAt: now, tickedAt: now}
}

// Place takes in which edge some orders have send on the link, and tells whether that is news. Follow takes in the rest.
func (a *Admission) Place(now time.Duration, orders *proto.Orders, table proto.Table) (changed bool) {
	a.followLoan(now, orders, table)
	was := a.placement
	sender, named := orders.Senders.Of(table.Link)
	if a.placement = nil; named {
		is := &proto.Placement{Edge: sender.Edge, Backup: sender.Backup, Born: orders.Born, Moving: sender.Stage != plan.Steady}
		changed = was == nil || was.Edge != is.Edge || was.Backup != is.Backup || was.Moving != is.Moving || a.withheld != table.Withheld
		a.placement, a.withheld = is, table.Withheld
	}
	if changed {
		a.changes++
	}
	if !a.Guest() {
		a.sentUntil = now
	}
	return changed
}

// Follow puts the grants of those orders in force, in the current slot of the ledger. The caller then calls Seat.
func (a *Admission) Follow(now time.Duration, orders *proto.Orders, table proto.Table) {
	a.Ledger.Fence(orders.ID.Epoch)
	// If the orders have expired since the fence passed them, the link must still let go of what it held.
	if a.Ledger.Accept(now, orders.Born, plan.Plan{ID: orders.ID, Grants: table.Grants}) != nil || table.Withheld {
		a.Ledger.Expire(now)
	}
	_, a.born = a.Ledger.Accepted()
	a.followSender(orders)
	a.followDismissal(orders)
}

// Seat entitles every viewer by a new plan.
func (a *Admission) Seat(now time.Duration) {
	a.Review(now)
	a.fillUp(now)
	for v := range a.Link.Viewers() {
		a.Entitle(now, v)
	}
}

// Review follows the other edges' claims, and gives places if no plan does. Call it often, and in the next tick once Asked.
func (a *Admission) Review(now time.Duration) {
	a.reviewLoan(now)
	a.list.awaitedKbps, a.list.takeoverKbps = 0, 0
	if a.GivesPlaces(now) {
		a.givePlaces(now, a.watchers(now))
	} else if a.budget.others.LapsedKbps > 0 {
		a.watchers(now)
	}
}

// EndTick ends one.
func (a *Admission) EndTick(now time.Duration) { a.tickedAt = now }

// Placement is the link's sender and backup by the newest plan, or nil.
func (a *Admission) Placement() *proto.Placement { return a.placement }

// Changes differs whenever there is news of the link's sender, which even a phone that is not watching is told.
func (a *Admission) Changes() int { return a.changes }

// Born is the date of the newest plan, which is what phones go by.
func (a *Admission) Born() time.Duration { return a.born }

// Guest tells whether the link is shared, and no plan or the newest has another edge send on it.
func (a *Admission) Guest() bool {
	return a.Shared && (a.placement == nil || a.placement.Edge != a.Edge)
}

// SentElsewhere tells whether a fresh plan has another edge send. With none, any edge is as good as another.
func (a *Admission) SentElsewhere(now time.Duration) bool {
	return a.Guest() && a.placement != nil && now < a.placement.Born+plan.GrantLife
}

// Intrudes tells whether that edge is heard too, and is not handing the link over.
func (a *Admission) Intrudes(now time.Duration) bool {
	return a.SentElsewhere(now) && !a.placement.Moving && a.HearsEveryEdge(now)
}

// Retired tells whether the edge is a guest, and the last slot in which it had grants is over.
func (a *Admission) Retired(now time.Duration) bool {
	return a.Guest() && now > a.sentUntil+plan.GrantLife+plan.Slot
}

// Overdue tells whether the edge should have had a newer plan.
func (a *Admission) Overdue(now time.Duration) bool {
	return a.placement == nil || now > a.placement.Born+loan.OverdueAfter
}

func (a *Admission) edgesHeard(now time.Duration) int {
	return a.Link.Claims().Heard(now, loan.Listed) + a.Link.Claims().Heard(now, loan.Unaware)
}

// HearsEveryEdge tells whether no other edge's claims are overdue.
func (a *Admission) HearsEveryEdge(now time.Duration) bool { return a.edgesHeard(now) >= a.Edges-1 }
