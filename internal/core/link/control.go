package link

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// A link sends every controller the same batch. So a standby is as well informed as the leader, and no link has to find
// out who leads: it takes plans from whoever sends them, and its ledger judges them.

const (
	// batchLead is how long before the leader's next solve a batch is sent.
	batchLead = plan.Slot / 10
	// starvedAfter is how long a link goes without a plan before it tells the standbys.
	starvedAfter = plan.Slot * 3 / 2
)

// control is what a link has heard from the controllers, and has yet to tell them.
type control struct {
	newest    plan.ID // the newest plan that arrived, accepted or not, or the fence with slot 0; zero until fenced
	signature string  // the controller's, of newest
	// born is a time before newest's solve. Both mean nothing until newest has a slot.
	born, arrived time.Duration
	batchedAt     time.Duration
	awaited       time.Duration // as of the last tick
	// awaitedIfHeard is what awaited was at the last batch, should a controller's answer show that the link has been reading.
	awaitedIfHeard time.Duration
	reports        map[plan.ViewerID]plan.Report
	roster         Roster
	spares         []plan.LinkID // as of newest
}

func newControl(now time.Duration) control {
	return control{batchedAt: now, reports: map[plan.ViewerID]plan.Report{}, roster: Roster{}}
}

// passOn puts a report in the next batch. It replaces the viewer's last one there, but their waits add up.
func (c *control) passOn(r plan.Report) {
	r.WaitedMs += c.reports[r.Viewer].WaitedMs
	c.reports[r.Viewer] = r
}

// Join is the first message on a connection to a controller.
func (l *Link) Join(now time.Duration) *proto.Join {
	return &proto.Join{Version: proto.Version, Clock: now, WantsFence: l.control.newest.Epoch == 0}
}

// BatchDue is when to call Batch: just ahead of one of the leader's solves, which come a slot apart. While the link falls
// into step with a new leader, batches come sooner than a slot apart, never much later. Control may change it.
func (l *Link) BatchDue() time.Duration {
	c := &l.control
	if c.newest.Slot == 0 {
		return c.batchedAt + plan.Slot
	}
	earliest := c.batchedAt + batchLead
	return earliest + ((c.born-batchLead-earliest)%plan.Slot+plan.Slot)%plan.Slot
}

// Batch is the link's status, and the newest report of each viewer since the last call.
func (l *Link) Batch(now time.Duration) *proto.Batch {
	l.turn(now)
	l.reportForPlayers(now)
	l.lastBehind = l.behind()
	c, state := &l.control, l.State(now)
	b := &proto.Batch{
		Clock: now, Epoch: c.newest.Epoch, Slot: c.newest.Slot, Signature: c.signature,
		Starved: c.newest.Slot == 0 || l.awaited(now) > starvedAfter,
		Status: plan.Status{
			Link: l.ID, DeclaredKbps: state.DeclaredKbps, GrantedKbps: state.GrantedKbps, Accepted: state.Accepted,
			SentKbps: plan.RateOf(l.lastSlot.SentBytes, plan.Slot), Phones: state.Paths, Draining: l.leaving(), LowestOnly: l.lowestOnly(), Behind: state.Behind,
			Unsupplied: l.supply.unsupplied(),
		},
		Reports: slices.SortedFunc(maps.Values(c.reports), func(a, b plan.Report) int { return cmp.Compare(a.Viewer, b.Viewer) }),
	}
	if s := &b.Status; !s.Draining {
		s.BookableKbps = min(l.wire.Bookable(l.settings.BookPercent), l.recordedKbps)
	}
	clear(c.reports)
	if now < c.batchedAt+starvedAfter { // after a longer silence the leader may rightly be waiting for the link
		c.awaitedIfHeard += now - max(c.batchedAt, c.arrived)
	}
	c.batchedAt = now
	return b
}

// awaited is how long the link has been ready for a plan that has not come. What a tick is late by does not count, since a plan may then
// lie unread, and a standby would replace a leader that has done nothing wrong. But a link that has read a controller's answer to a
// batch would have read any plan that came before that batch, so the time until then counts in full.
func (l *Link) awaited(now time.Duration) time.Duration {
	return l.control.awaited + min(now-max(l.tickedAt, l.control.arrived), thriftyTick)
}

// Control takes in a message from any controller. For a Part, which it may keep, it returns why the ledger refused it.
func (l *Link) Control(now time.Duration, message proto.Message) error {
	c := &l.control
	switch m := message.(type) {
	case *proto.Fence:
		if c.newest.Epoch == 0 && m.Epoch > 0 {
			c.newest, c.signature = plan.ID{Epoch: m.Epoch}, m.Signature
			l.ledger.Fence(m.Epoch)
		}
	case *proto.Heard:
		c.awaited = max(c.awaited, c.awaitedIfHeard)
	case *proto.Table:
		if c.newest.Epoch > 0 && c.newest.Before(m.ID) {
			c.newest, c.signature, c.born, c.arrived, l.draining = m.ID, m.Signature, min(m.Born, now), now, m.Drain
			c.awaited, c.awaitedIfHeard, c.spares, l.supply.setAside = 0, 0, m.Spares, m.SetAside
		}
		l.turn(now)
		if err := l.ledger.Accept(now, m.Born, plan.Plan{ID: m.ID, Grants: m.Grants}); err != nil {
			return err
		}
		l.demand = demandOf(m.Grants, l.ID, l.Ladder)
		for _, v := range l.viewers {
			l.entitle(now, v)
		}
	}
	return nil
}
