package edge

import (
	"maps"
	"slices"
	"sync"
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
	var named []*link
	for _, t := range orders.Tables {
		named = append(named, e.link(t.Link))
	}
	record := e.dealtRecorder(orders.ID)
	e.eachWorker(func(now time.Duration, w *worker) {
		w.core.Obey(now, orders)
		for _, l := range named {
			l.hear(now, w, func(time.Duration) {})
		}
		record(w)
	})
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

// dealtRecorder returns what each worker calls once it has obeyed a plan. If the edge's grants of that are to be recorded, the call
// holds it until all have, so that no grant leaves before it is written down.
func (e *edge) dealtRecorder(id plan.ID) func(*worker) {
	if e.node.Records == nil || !record.Whole(id) || !e.node.Topology().HasRadios() {
		return func(*worker) {}
	}
	var dealt coreedge.Dealt
	var adding sync.Mutex
	var added sync.WaitGroup
	added.Add(len(e.workers))
	write := sync.OnceFunc(func() {
		added.Wait()
		e.node.Records.Write(record.WholePlan(e.node.Name, plan.Plan{ID: id, Grants: dealt.Grants()}, e.node.Venue().LinkName))
	})
	return func(w *worker) {
		adding.Lock()
		dealt.Add(w.core)
		adding.Unlock()
		added.Done()
		write()
	}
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
	type report struct {
		proto.Batch
		rosters coreedge.Rosters
	}
	for _, own := range askWorkers(e, func(now time.Duration, w *worker) *report {
		for _, l := range w.core.Links() {
			w.links[l.ID].players.Report(now, l)
		}
		own := &report{rosters: coreedge.Rosters{}}
		w.core.Report(now, &own.Batch, own.rosters)
		return own
	}) {
		coreedge.Merge(b, &own.Batch)
		maps.Copy(rosters, own.rosters)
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
	for _, own := range askWorkers(e, func(now time.Duration, w *worker) loan.Claims {
		own := loan.Claims{}
		w.core.Claim(now, own)
		return own
	}) {
		maps.Copy(claims, own)
	}
	return claims
}

func (e *edge) hearClaims(from plan.EdgeID, relation loan.Relation, claims loan.Claims) {
	e.eachWorker(func(now time.Duration, w *worker) { w.core.Hear(now, from, relation, claims) })
}
