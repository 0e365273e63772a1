package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/link/ledger"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// slowClock is how much longer than plan.GrantLife a grant may last on a slow clock.
const slowClock = 2 * ms

// promises keeps its own books of what happened, in true time, and holds them against promises 1 to 4.
type promises struct {
	world  *world
	broken error // the first breach

	plans   map[plan.ID]*judgedPlan
	acked   []plan.ID
	leaders map[plan.Epoch]string
	found   []takeover
	edges   []edgeBook
	senders map[plan.LinkID]plan.EdgeID   // the last to hold grants
	sent    map[plan.LinkID][]ledger.Slot // by all edges, in about the last four slots, with their ends in true time
	// sentOnAll is the same by listed link, for those that have shards.
	sentOnAll map[plan.LinkID][]ledger.Slot
	viewers   []viewerBook
	// apart, unless it is nil, is an edge that hears no other server. It has a budget of its own, in apartSent.
	apart     *edgeNode
	apartSent map[plan.LinkID][]ledger.Slot
	tally     tally
}

// tally shows that a run was worth checking.
// sideBySide counts the plans that an edge took for a link while another held grants for a part of it.
type tally struct{ plans, takeovers, handovers, segments, granted, sideBySide int }

type judgedPlan struct {
	rungs        []uint8 // by viewer
	solved       time.Duration
	acknowledged bool
}

type takeover struct {
	epoch plan.Epoch
	found plan.ID
}

type edgeBook struct {
	orders     *proto.Orders // the last that it accepted, in any life
	acceptedAt time.Duration
	links      map[plan.LinkID]*linkBook
}

// linkBook is of one link, in one life of one edge.
type linkBook struct {
	viewers map[plan.ViewerID]bool // all that a plan of its has named
	// The slot is counted from the start of that life. most is the highest declared during it.
	slot, sentBytes int
	declared, most  plan.Kbps
}

type viewerBook struct {
	life, viewing int
	next          media.Position
	rung          plan.Rung // of the segment that next is in, unless next begins it
	playedAt      time.Duration
}

func newPromises(w *world) promises {
	return promises{
		world: w, sent: map[plan.LinkID][]ledger.Slot{}, sentOnAll: map[plan.LinkID][]ledger.Slot{}, apartSent: map[plan.LinkID][]ledger.Slot{},
		plans: map[plan.ID]*judgedPlan{}, leaders: map[plan.Epoch]string{},
		edges: make([]edgeBook, len(w.scenario.EdgeNames())), senders: map[plan.LinkID]plan.EdgeID{}, viewers: make([]viewerBook, len(w.scenario.Viewers)),
	}
}

func (p *promises) fail(format string, args ...any) {
	if p.broken == nil {
		p.broken = fmt.Errorf("%s, at %.3f s", fmt.Sprintf(format, args...), (p.world.Now - zero).Seconds())
	}
}

func (p *promises) solved(made plan.Plan, at time.Duration) {
	if p.plans[made.ID] != nil {
		p.fail("promise 3: two plans are named %v", made.ID)
	}
	judged := &judgedPlan{rungs: make([]uint8, len(p.viewers)), solved: at}
	for _, g := range made.Grants {
		judged.rungs[g.Viewer] = uint8(g.Rung)
	}
	p.plans[made.ID] = judged
}

// dealt takes in the grants that an edge has derived from a plan. They must fit its budgets.
func (p *promises) dealt(e *edgeNode, orders *proto.Orders) {
	for _, l := range e.worker.Links() {
		level, kbps := cmp.Or(orders.Table(l.ID).Level, &plan.Level{}), plan.Kbps(0)
		for g := range l.Dealt {
			rung := &p.plans[orders.ID].rungs[g.Viewer]
			*rung, kbps = max(*rung, uint8(g.Rung)), kbps+g.On(l.ID)
		}
		if kbps > level.Kbps {
			p.fail("promise 1: over the plan's budget: %s dealt %d of %d kbit/s on %s", e.name, kbps, level.Kbps, p.world.linkName(l.ID))
		}
	}
}

func (p *promises) tookOver(name string, epoch plan.Epoch, found plan.ID) {
	if other := p.leaders[epoch]; other != "" {
		p.fail("promise 3: epoch %d has two leaders, %s and %s", epoch, other, name)
	}
	p.leaders[epoch], p.found = name, append(p.found, takeover{epoch, found})
	p.tally.takeovers++
	for _, id := range p.acked {
		p.survives(id, takeover{epoch, found})
	}
}

func (p *promises) acknowledged(name string, id plan.ID) {
	if p.leaders[id.Epoch] != name {
		p.fail("promise 3: %s committed %v in another's epoch", name, id)
	}
	p.plans[id].acknowledged, p.acked = true, append(p.acked, id)
	p.tally.plans++
	for _, t := range p.found {
		p.survives(id, t)
	}
}

func (p *promises) survives(id plan.ID, t takeover) {
	if id.Epoch < t.epoch && t.found.Before(id) {
		p.fail("promise 3: epoch %d found plan %v, but %v was acknowledged", t.epoch, t.found, id)
	}
}

func (p *promises) started(e *edgeNode) { p.edges[e.id].links = map[plan.LinkID]*linkBook{} }

// declares brings a link's book up to date.
func (p *promises) declares(e *edgeNode, l *link.Link) *linkBook {
	b, now := p.edges[e.id].links[l.ID], e.clock()
	if b == nil {
		b = &linkBook{viewers: map[plan.ViewerID]bool{}}
		p.edges[e.id].links[l.ID] = b
	}
	if slot := int(now / plan.Slot); slot != b.slot {
		b.slot, b.sentBytes, b.most = slot, 0, b.declared
	}
	if declared := l.State(now).DeclaredKbps; declared != b.declared {
		b.declared, b.most = declared, max(b.most, declared)
		p.checkShares(e, l, b)
		p.checkWholeLink(e, l)
	}
	return b
}

func (p *promises) worked(e *edgeNode, l *link.Link, work link.Work) {
	b := p.declares(e, l)
	for _, send := range work.Sends {
		for _, m := range send.Messages {
			if piece, ok := m.(*proto.Piece); ok {
				b.sentBytes += len(piece.Video)
			}
		}
	}
	if b.sentBytes > b.most.Bytes(plan.Slot) {
		p.fail("promise 1: over the budget: %s sent %d bytes in a slot of %d", e.name, b.sentBytes, b.most.Bytes(plan.Slot))
	}
	for _, slot := range work.Slots {
		slot.End = e.trueTime(slot.End)
		if e == p.apart {
			p.checkSharedBudget(p.apartSent, l.ID, slot)
		} else {
			p.checkSharedBudget(p.sent, l.ID, slot)
		}
		if shard := p.world.venue.Topology.Link(l.ID).Shard; shard.Count > 0 { // by the wire's rate, and not by what anyone declares
			slot.DeclaredKbps = p.world.scenario.Links[shard.Of].Kbps
			p.checkSharedBudget(p.sentOnAll, shard.Of, slot)
		}
	}
}

// checkSharedBudget adds up what all edges sent on a link in four slots. Theirs are not in phase, so they get a fifth.
func (p *promises) checkSharedBudget(slots map[plan.LinkID][]ledger.Slot, id plan.LinkID, ended ledger.Slot) {
	slots[id] = slices.DeleteFunc(append(slots[id], ended), func(s ledger.Slot) bool { return s.End <= ended.End-4*plan.Slot+slowClock })
	sent, budget := 0, 0
	for _, s := range slots[id] {
		if s.End <= ended.End {
			sent, budget = sent+s.SentBytes, max(budget, s.DeclaredKbps.Bytes(5*plan.Slot))
		}
	}
	if sent > budget {
		p.fail("promise 1: over the shared budget: edges sent %d bytes on %s in four slots, and five have %d", sent, p.world.linkName(id), budget)
	}
}

func (p *promises) accepted(e *edgeNode, orders *proto.Orders) {
	book := &p.edges[e.id]
	if book.orders != nil && orders.ID.Epoch < book.orders.ID.Epoch {
		p.fail("promise 1: an epoch went back: %s took %v after %v", e.name, orders.ID, book.orders.ID)
	}
	if !p.plans[orders.ID].acknowledged {
		p.fail("promise 1: not acknowledged: %s took %v", e.name, orders.ID)
	}
	book.orders, book.acceptedAt = orders, p.world.Now
	for _, l := range e.worker.Links() {
		b := p.declares(e, l)
		for _, g := range orders.Table(l.ID).Grants {
			b.viewers[g.Viewer] = true
		}
		for g := range l.Dealt {
			b.viewers[g.Viewer] = true
		}
		p.checkShares(e, l, b)
		p.checkSoleSender(e, l)
		p.checkWholeLink(e, l)
	}
}

// checkShares follows every change of a link's plan or of its capacity.
func (p *promises) checkShares(e *edgeNode, l *link.Link, b *linkBook) {
	var granted plan.Kbps
	for viewer := range b.viewers {
		granted += l.Share(e.clock(), viewer)
	}
	if granted > b.declared {
		p.fail("promise 1: overbooked: %s honours %d kbit/s and declares %d", e.name, granted, b.declared)
	}
}

// checkSoleSender follows every plan that a link takes in. Grants come into force at no other time, so it sees every overlap,
// however short. An edge that is paused or cut off counts like any other.
func (p *promises) checkSoleSender(e *edgeNode, l *link.Link) {
	if !l.State(e.clock()).Fresh {
		return
	}
	if last, had := p.senders[l.ID]; had && last != e.id {
		p.tally.handovers++
	}
	p.senders[l.ID] = e.id
	for _, id := range p.world.venue.Topology.Link(l.ID).Edges {
		other := p.world.edges[id]
		holds := func(theirs *link.Link) bool { return theirs.ID == l.ID && theirs.State(other.clock()).Fresh }
		if other != e && other.alive() && slices.ContainsFunc(other.worker.Links(), holds) {
			p.fail("promise 1: booked twice: %s and %s both hold grants for %s", e.name, other.name, p.world.linkName(l.ID))
		}
	}
}

// checkWholeLink adds up what is declared for a link's shards, wherever they have grants in force. checkShares holds the grants to that.
func (p *promises) checkWholeLink(e *edgeNode, l *link.Link) {
	venue := p.world.venue.Topology
	shard := venue.Link(l.ID).Shard
	if shard.Count == 0 || !l.State(e.clock()).Fresh {
		return
	}
	var declared plan.Kbps
	besideAnother := false
	for _, other := range p.world.edges {
		if !other.alive() {
			continue
		}
		for _, theirs := range other.worker.Links() {
			if venue.Whole(theirs.ID) == shard.Of && theirs.State(other.clock()).Fresh {
				declared, besideAnother = declared+theirs.State(other.clock()).DeclaredKbps, besideAnother || other != e
			}
		}
	}
	if besideAnother {
		p.tally.sideBySide++
	}
	if wire := p.world.scenario.Links[shard.Of]; declared > wire.Kbps {
		p.fail("promise 1: over the whole link: the senders on %s declare %d kbit/s of its %d", wire.ID, declared, wire.Kbps)
	}
}

func (p *promises) played(f *fan, s phone.Part) {
	b := &p.viewers[f.ID]
	if b.life != f.life || b.viewing != s.Viewing {
		*b = viewerBook{life: f.life, viewing: s.Viewing}
	}
	runs := make([][]byte, len(s.Pieces))
	for i, piece := range s.Pieces {
		runs[i] = piece.Video
	}
	feed, _ := f.scenario.Feed(f.feed)
	seeks := f.scenario.Events[f.watching].Do == scenario.Seek && b.next == 0
	follows := s.Position() == b.next && (s.Index == 0 || s.Ref.Rung == b.rung)
	skips := (feed.Kind == scenario.Live || seeks) && s.Index == 0 && s.Position() > b.next
	if s.Ref.Feed != feed.ID || !follows && !skips || s.Ref.Rung != s.Rung || !f.contents.genuine(s.Header, runs) {
		p.fail("promise 2: %s played part %d of %v wrongly: position %d was next", f.name, s.Index, s.Ref, b.next)
	}
	b.next, b.rung, b.playedAt = s.Position()+1, s.Rung, p.world.Now
	if s.Index > 0 {
		return
	}
	if p.tally.segments++; s.Rung == 0 {
		return
	}
	p.tally.granted++
	judged := p.plans[s.Plan]
	if judged == nil || !judged.acknowledged {
		p.fail("promise 4: %s played %v on plan %v, which was not acknowledged", f.name, s.Ref, s.Plan)
		return
	}
	granted := plan.Rung(judged.rungs[f.ID])
	if age := f.trueTime(s.Requested) - judged.solved; s.Ref.Rung > granted || age > plan.GrantLife+slowClock {
		p.fail("promise 4: %s asked for %v on a grant of rung %d that was %v old", f.name, s.Ref, granted, age)
	}
}
