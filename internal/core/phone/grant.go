package phone

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// takeGrant keeps what a link last told, whatever its plan's number: numbers start again when a venue is founded again.
func (a *path) takeGrant(now time.Duration, m *proto.Granted) {
	born := min(m.Born, now)
	if old := a.granted; old.Plan.Epoch != 0 && !m.Plan.Before(old.Plan) {
		born = max(born, old.Born) // both are lower bounds, and a newer plan was made after the older one
	}
	if m.Grant.Rung <= a.ladder.Top() {
		a.granted = proto.Granted{Plan: m.Plan, Born: born, Grant: m.Grant}
	}
}

// level orders grants by what they allow.
func level(g plan.Grant) plan.Rung {
	if g.Waiting {
		return -1
	}
	return g.Rung
}

// weighGrants holds the best fresh grant that a link which is up has told and some path can bring, and of equals the
// newest. A grant that is too good gains nothing, since each link enforces its own copy (see noteFall). If there is none, the
// last one is held until it expires.
func (p *Phone) weighGrants() {
	var best *proto.Granted
	var base plan.Rung
	for _, a := range p.paths {
		g := &a.granted
		if !p.up(a) || !p.fresh(g) || len(p.usable(g.Grant.Rung)) == 0 {
			continue
		}
		base = max(base, g.Grant.Base)
		if best == nil || level(g.Grant) > level(best.Grant) || level(g.Grant) == level(best.Grant) &&
			(best.Plan.Before(g.Plan) || best.Plan == g.Plan && best.Born < g.Born) {
			best = g
		}
	}
	if best != nil {
		p.granted = *best
		p.granted.Grant.Base = min(base, best.Grant.Rung)
		p.admitted = p.admitted || !best.Grant.Waiting && p.wants()
	}
}

// strictFor is how long noteFall lasts. A grant that is too high spoils one segment in that time.
const strictFor = 30 * time.Second

// noteFall follows a late fetch's fall from a rung. A full link sends nothing above its own copy of the grant, so the
// phone may have believed a grant that is too high. For a while, each link that granted less counts only towards the rungs
// that it grants, and a higher grant must be made good by the links that tell it. That is not the rule at all times,
// because honest links hear of a new grant up to a second apart.
func (p *Phone) noteFall(from plan.Rung) {
	for _, a := range p.paths {
		if p.fresh(&a.granted) && a.granted.Grant.Rung < from {
			a.strictUntil = p.now + strictFor
		}
	}
}

// highest is the highest rung for which a link with a plan is counted on.
func (p *Phone) highest(a *path) plan.Rung {
	if p.now < a.strictUntil && p.fresh(&a.granted) {
		return a.granted.Grant.Rung
	}
	return a.ladder.Top()
}

func (p *Phone) fresh(g *proto.Granted) bool {
	return g.Plan.Epoch != 0 && p.now < g.Born+plan.GrantLife
}

// holdsGrant tells whether a grant is in hand and has not expired.
func (p *Phone) holdsGrant() bool { return p.fresh(&p.granted) }

// grant returns the grant in hand, or zeros.
func (p *Phone) grant() (plan.ID, plan.Grant) {
	if !p.holdsGrant() {
		return plan.ID{}, plan.Grant{}
	}
	return p.granted.Plan, p.granted.Grant
}
