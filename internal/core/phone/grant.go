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
// newest. A grant that is too good gains nothing, since each link enforces its own copy. If there is none, the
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
