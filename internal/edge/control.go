package edge

import (
	"slices"
	"time"

	coreedge "github.com/kestrel-fabric/kestrel/internal/core/edge"
	"github.com/kestrel-fabric/kestrel/internal/core/loan"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/edge/hlsserver"
	"github.com/kestrel-fabric/kestrel/internal/record"
)

// Obey implements uplink.Workers.
func (e *edge) Obey(orders *proto.Orders) {
	e.obeying.Lock()
	defer e.obeying.Unlock()
	e.obey(orders)
}

func (e *edge) obey(orders *proto.Orders) {
	if e.node.Records != nil && record.Whole(orders.ID) && e.node.Topology().HasRadios() {
		e.obeyAndRecord(orders, e.workers, &coreedge.Dealt{})
	} else {
		e.eachWorker(func(now time.Duration, w *coreedge.Worker) { w.Obey(now, orders) })
	}
	e.deal.Follow(orders, e.node.Topology(), len(e.workers))
	for id, worker := range e.deal {
		l := e.link(id)
		l.moveTo(e.workers[worker])
		l.wake()
	}
	for _, sponsor := range orders.Table(plan.LinkID(e.id)).Sponsors {
		e.sponsors.Store(plan.EdgeID(sponsor), true)
	}
	last := e.orders.Load()
	if last != nil {
		e.noteHandovers(last.Senders, orders.Senders)
	}
	e.orders.Store(orders)
	if was := last != nil && last.Dismissed; was != orders.Dismissed || was && !slices.EqualFunc(last.Senders, orders.Senders, func(a, b plan.Sender) bool { return a.Edge == b.Edge }) {
		e.dismissal.Changed()
	}
	select {
	case e.obeyed <- struct{}{}:
	default:
	}
}

// obeyAndRecord holds each worker until all have obeyed, so that no grant leaves before it is written down.
func (e *edge) obeyAndRecord(orders *proto.Orders, rest []*worker, dealt *coreedge.Dealt) {
	if len(rest) == 0 {
		e.node.Records.Write(record.WholePlan(e.node.Name, plan.Plan{ID: orders.ID, Grants: dealt.Grants()}, e.node.Venue().LinkName))
		return
	}
	rest[0].tell(func(now time.Duration) {
		rest[0].core.Obey(now, orders)
		dealt.Add(rest[0].core)
		e.obeyAndRecord(orders, rest[1:], dealt)
	})
}

// noteHandovers finds the planned moves that a plan announces, makes or calls off.
func (e *edge) noteHandovers(before, after plan.Senders) {
	for _, is := range after {
		switch was, _ := before.Of(is.Link); {
		case was.Stage == plan.Steady && is.Stage == plan.Steady:
		case was.Stage == plan.Steady:
			e.link(is.Link).change.Store(&hlsserver.SenderChange{Announced: time.Now()})
		case is.Edge != was.Edge:
			l := e.link(is.Link)
			l.change.Store(&hlsserver.SenderChange{Announced: l.SenderChange().Announced, Made: time.Now()})
		case is.Stage == plan.Steady:
			e.link(is.Link).change.Store(nil)
		}
	}
}

// Report implements uplink.Workers.
func (e *edge) Report(b *proto.Batch, rosters coreedge.Rosters) {
	for _, w := range e.workers {
		w.tell(func(now time.Duration) {
			for _, l := range w.core.Links() {
				w.links[l.ID].players.Report(now, l)
			}
			w.core.Report(now, b, rosters)
		})
	}
	e.unsent.report(time.Now(), b)
}

// Revoke implements uplink.Workers.
func (e *edge) Revoke(m *proto.Revocations) { e.revocations.Take(m) }

// claim is what the other edges are told. A dismissed process has none, since they would take it for the one that has its id.
func (e *edge) claim() loan.Claims {
	if last := e.orders.Load(); last != nil && last.Dismissed {
		return nil
	}
	claims := loan.Claims{}
	e.eachWorker(func(now time.Duration, w *coreedge.Worker) { w.Claim(now, claims) })
	return claims
}

func (e *edge) hearClaims(from plan.EdgeID, relation loan.Relation, claims loan.Claims) {
	e.eachWorker(func(now time.Duration, w *coreedge.Worker) { w.Hear(now, from, relation, claims) })
}
