package link

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/solo"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A phone that roams keeps its connection, so its path moves from one link to another with all that it has been sent and still wishes for.
// Its account goes with it, so roaming earns nothing. The two links may belong to different workers, so a move has two halves.

// Link is the one that the path is on.
func (p *Path) Link() *Link { return p.link }

// Viewer is whose path it is.
func (p *Path) Viewer() plan.ViewerID { return p.viewer.id }

// Release takes an open path off the link, between two ticks. Nothing may be done with it until another has adopted it.
func (l *Link) Release(p *Path) {
	l.detach(p)
	l.greeted = slices.DeleteFunc(l.greeted, func(other *Path) bool { return other == p })
	l.challenges.release(p)
	p.meter.Leave()
	if v := p.viewer; v.newest == p { // what was measured here stays, for the grant that the link still holds
		v.newest = &Path{link: l, meter: p.meter, solo: p.solo}
	}
	carried := *p.viewer
	carried.paths, carried.newest, p.viewer = nil, nil, &carried
}

// Adopt puts a path that was released on the link.
func (l *Link) Adopt(now time.Duration, p *Path) {
	v := l.viewers[p.viewer.id]
	if v == nil {
		v, l.viewers[p.viewer.id] = p.viewer, p.viewer
	}
	v.account.join(now, p.viewer.account)
	if !p.link.settings.Unlocated && !l.settings.Unlocated { // otherwise only the news has changed
		p.solo, v.roamerUntil, v.seat = solo.Rate{}, now+roamerLife, seat{links: p.viewer.seat.links, idle: p.viewer.seat.idle}
	}
	l.entitle(now, v)
	p.meter.Join(l.wire)
	p.meter.LeastFeed = 0
	l.attach(p, v, plan.MaxPaths)
	if p.greeting {
		l.greeted = append(l.greeted, p)
	} else {
		p.track()
	}
	l.challenges.adopt(p)
	p.roamed, p.told.changes = true, -1
	p.requeue(now)
}

// News of a roam is seconds late. Meanwhile the phone's last link sends it a high rung over this radio, which takes that for other traffic. When a
// crowd gathers, it would turn watchers away for traffic that ends as each phone is located. So that time still counts for places.

// A phone took about roamersShare of the time for which it counts as a roamer: an equal turn beside a dozen others, for half of that time.
const roamerLife, roamersShare = 3 * plan.SegmentTime, plan.AllAir / 25

// noteRoamer finds one that has come from another edge: it is playing by its first report.
func (l *Link) noteRoamer(now time.Duration, v *viewer, r plan.Report) {
	if v.reportedAt < v.cameAt && r.Phase == plan.Playing && l.ledger.Fresh(now) {
		v.roamerUntil = now + roamerLife
	}
}

// roamersAir is how much of the other traffic may have been theirs.
func (l *Link) roamersAir(now time.Duration) (air plan.Air) {
	for _, p := range l.paths {
		if now < p.viewer.roamerUntil && p == p.viewer.paths[0] {
			air += roamersShare
		}
	}
	return min(air, l.settings.Air-l.radio.Usual())
}

// usualAir is what the plan is told. It has as much of the roamers' time as the lowest rung for everybody needs.
func (l *Link) usualAir(now time.Duration) plan.Air {
	var lowest plan.Air
	for _, v := range l.viewers {
		if v.watches(now) {
			lowest += plan.AirOf(l.Ladder[0], l.soloOf(v.id))
		}
	}
	usual := l.radio.Usual()
	return min(max(usual, lowest+lowest/notableChange), usual+l.roamersAir(now))
}
