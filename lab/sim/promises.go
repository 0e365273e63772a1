package sim

import (
	"fmt"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link"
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
	links   []linkBook
	viewers []viewerBook
	tally   tally
}

// tally shows that a run was worth checking.
type tally struct{ plans, takeovers, segments, granted int }

type judgedPlan struct {
	rungs        []uint8 // by viewer
	solved       time.Duration
	acknowledged bool
}

type takeover struct {
	epoch plan.Epoch
	found plan.ID
}

type linkBook struct {
	part       *proto.Table // the last that it accepted, in any life
	acceptedAt time.Duration
	viewers    map[plan.ViewerID]bool // all that a plan of its has named
	// The slot is counted from the start of this life. most is the highest declared during it.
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
		world: w, plans: map[plan.ID]*judgedPlan{}, leaders: map[plan.Epoch]string{},
		links: make([]linkBook, len(w.scenario.Links)), viewers: make([]viewerBook, len(w.scenario.Viewers)),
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

func (p *promises) started(l *linkNode) {
	b, declared := &p.links[l.id], l.core.State(0).DeclaredKbps
	b.slot, b.sentBytes, b.declared, b.most = 0, 0, declared, declared
}

func (p *promises) worked(l *linkNode, now time.Duration, work link.Work) {
	b := &p.links[l.id]
	if slot := int(now / plan.Slot); slot != b.slot {
		b.slot, b.sentBytes, b.most = slot, 0, b.declared
	}
	if declared := l.core.State(now).DeclaredKbps; declared != b.declared {
		b.declared, b.most = declared, max(b.most, declared)
		p.checkShares(l)
	}
	for _, send := range work.Sends {
		for _, m := range send.Messages {
			if piece, ok := m.(*proto.Piece); ok {
				b.sentBytes += len(piece.Video)
			}
		}
	}
	if b.sentBytes > b.most.Bytes(plan.Slot) {
		p.fail("promise 1: over the budget: %s sent %d bytes in a slot of %d", l.name, b.sentBytes, b.most.Bytes(plan.Slot))
	}
}

func (p *promises) accepted(l *linkNode, part *proto.Table) {
	b := &p.links[l.id]
	if b.part != nil && part.ID.Epoch < b.part.ID.Epoch {
		p.fail("promise 1: an epoch went back: %s took %v after %v", l.name, part.ID, b.part.ID)
	}
	if !p.plans[part.ID].acknowledged {
		p.fail("promise 1: not acknowledged: %s took %v", l.name, part.ID)
	}
	if b.part == nil {
		b.viewers = map[plan.ViewerID]bool{}
	}
	for _, g := range part.Grants {
		b.viewers[g.Viewer] = true
	}
	b.part, b.acceptedAt = part, p.world.Now
	p.checkShares(l)
}

// checkShares follows every change of a link's plan or of its capacity.
func (p *promises) checkShares(l *linkNode) {
	var granted plan.Kbps
	for viewer := range p.links[l.id].viewers {
		granted += l.core.Share(l.clock(), viewer)
	}
	if declared := p.links[l.id].declared; granted > declared {
		p.fail("promise 1: overbooked: %s honours %d kbit/s and declares %d", l.name, granted, declared)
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
