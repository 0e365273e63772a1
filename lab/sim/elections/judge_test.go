package elections

import (
	"bytes"
	"fmt"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// drift is how much longer than plan.GrantLife a grant may last on a slow clock.
const drift = 2 * ms

// maxSteps is about five times what a run takes.
const maxSteps = 70_000

// judge keeps its own books of what happened, in true time, and holds them against the promises.
type judge struct {
	world  *world
	broken error // the first breach

	plans   map[plan.ID]*judgedPlan
	acked   []plan.ID
	leaders map[plan.Epoch]string
	found   []takeover
	links   [3]linkBook
	viewers [5]viewerBook
	tally   tally
}

// tally shows that a run was worth checking.
type tally struct{ steps, plans, takeovers, segments, granted int }

type judgedPlan struct {
	plan.Plan
	solved       time.Duration
	acknowledged bool
}

type takeover struct {
	epoch plan.Epoch
	found plan.ID
}

type linkBook struct {
	accepted   plan.ID // in any life
	acceptedAt time.Duration
	// The slot is counted from the start of this life. most is the highest declared during it.
	slot, sentBytes int
	declared, most  plan.Kbps
}

type viewerBook struct {
	life, viewing, next int
	playedAt            time.Duration
}

func newJudge(w *world) judge {
	return judge{world: w, plans: map[plan.ID]*judgedPlan{}, leaders: map[plan.Epoch]string{}}
}

func (j *judge) fail(format string, args ...any) {
	if j.broken == nil {
		j.broken = fmt.Errorf("%s, at %.3f s", fmt.Sprintf(format, args...), j.world.now.Seconds())
	}
}

func (j *judge) solved(p plan.Plan) {
	if j.plans[p.ID] != nil {
		j.fail("promise 3: two plans are named %v", p.ID)
	}
	j.plans[p.ID] = &judgedPlan{Plan: p, solved: j.world.now}
}

func (j *judge) tookOver(name string, epoch plan.Epoch, found plan.ID) {
	if other := j.leaders[epoch]; other != "" {
		j.fail("promise 3: epoch %d has two leaders, %s and %s", epoch, other, name)
	}
	j.leaders[epoch], j.found = name, append(j.found, takeover{epoch, found})
	j.tally.takeovers++
	for _, id := range j.acked {
		j.survives(id, takeover{epoch, found})
	}
}

func (j *judge) acknowledged(name string, id plan.ID) {
	if j.leaders[id.Epoch] != name {
		j.fail("promise 3: %s committed %v in another's epoch", name, id)
	}
	j.plans[id].acknowledged, j.acked = true, append(j.acked, id)
	j.tally.plans++
	for _, t := range j.found {
		j.survives(id, t)
	}
}

func (j *judge) survives(id plan.ID, t takeover) {
	if id.Epoch < t.epoch && t.found.Before(id) {
		j.fail("promise 3: epoch %d found plan %v, but %v was acknowledged", t.epoch, t.found, id)
	}
}

func (j *judge) linkStarted(l *link) {
	b := &j.links[l.id]
	b.slot, b.sentBytes, b.declared, b.most = 0, 0, l.ledger.Declared(), l.ledger.Declared()
}

func (j *judge) book(l *link) *linkBook {
	b := &j.links[l.id]
	if slot := int(l.clock() / plan.Slot); slot != b.slot {
		b.slot, b.sentBytes, b.most = slot, 0, b.declared
	}
	return b
}

func (j *judge) declared(l *link, kbps plan.Kbps) {
	b := j.book(l)
	b.declared, b.most = kbps, max(b.most, kbps)
}

func (j *judge) sent(l *link, bytes int) {
	b := j.book(l)
	if b.sentBytes += bytes; b.sentBytes > b.most.Bytes(plan.Slot) {
		j.fail("promise 1: over the budget: %s sent %d bytes in a slot of %d", l.name, b.sentBytes, b.most.Bytes(plan.Slot))
	}
}

// afterStep looks at what each link honours now.
func (j *judge) afterStep() {
	if j.tally.steps++; j.tally.steps > maxSteps {
		j.fail("no rest: messages are going round in circles")
	}
	for _, l := range j.world.links {
		if !l.running() {
			continue
		}
		b, now := &j.links[l.id], l.clock()
		if id, _ := l.ledger.Accepted(); id != b.accepted && id.Epoch != 0 {
			if id.Epoch < b.accepted.Epoch {
				j.fail("promise 1: an epoch went back: %s took %v after %v", l.name, id, b.accepted)
			}
			if !j.plans[id].acknowledged {
				j.fail("promise 1: not acknowledged: %s took %v", l.name, id)
			}
			b.accepted, b.acceptedAt = id, j.world.now
		}
		var granted plan.Kbps
		for _, v := range j.world.viewers {
			if g, ok := l.ledger.Grant(now, v.id); ok {
				granted += l.ledger.Share(g)
			}
		}
		if granted > b.declared {
			j.fail("promise 1: overbooked: %s honours %d kbit/s and declares %d", l.name, granted, b.declared)
		}
	}
}

func (j *judge) played(v *viewer, s phone.Segment) {
	b := &j.viewers[v.id]
	if b.life != v.life || b.viewing != s.Viewing {
		*b = viewerBook{life: v.life, viewing: s.Viewing}
	}
	kept := 0
	for _, bytes := range s.Links {
		kept += bytes
	}
	if s.Ref.Seq != b.next || kept != len(s.Bytes) || !bytes.Equal(s.Bytes, origin().bytes[s.Ref.Seq][s.Ref.Rung]) {
		j.fail("promise 2: %s played %v wrongly: seq %d was next, and it kept %d bytes of %d", v.name, s.Ref, b.next, kept, len(s.Bytes))
	}
	b.next, b.playedAt = s.Ref.Seq+1, j.world.now
	if j.tally.segments++; s.Ref.Rung == 0 {
		return
	}
	j.tally.granted++
	p := j.plans[s.Plan]
	if p == nil || !p.acknowledged {
		j.fail("promise 4: %s played %v on plan %v, which was not acknowledged", v.name, s.Ref, s.Plan)
		return
	}
	g, _ := p.Grant(v.id)
	if age := v.trueTime(s.Requested) - p.solved; s.Ref.Rung > g.Rung || age > plan.GrantLife+drift {
		j.fail("promise 4: %s asked for %v on a grant of rung %d that was %v old", v.name, s.Ref, g.Rung, age)
	}
}

// atTheEnd checks that the faults cost only time.
func (j *judge) atTheEnd() {
	for i, b := range j.links {
		if j.world.now-b.acceptedAt > 2*plan.Slot {
			j.fail("no recovery: link %d has had no plan since %v", i, b.acceptedAt)
		}
	}
	for i, b := range j.viewers {
		if j.world.now-b.playedAt > 3*plan.SegmentTime {
			j.fail("no recovery: viewer %d has had no segment since %v", i, b.playedAt)
		}
	}
}
