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
	l.entitle(now, v)
	if !p.link.settings.Unlocated && !l.settings.Unlocated { // otherwise only the news has changed
		p.solo = solo.Rate{}
	}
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
