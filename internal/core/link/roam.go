package link

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A phone that roams keeps its connection, so its path moves from one link to another with all that it has been sent and still asks for.
// Its account goes with it, so roaming earns nothing. The two links may belong to different workers, so a move has two halves.

// Link is the one that the path is on.
func (p *Path) Link() *Link { return p.link }

// Viewer is whose path it is.
func (p *Path) Viewer() plan.ViewerID { return p.viewer.Seat.ID() }

// Release takes an open path off the link, between two ticks. Nothing may be done with it until another has adopted it.
func (l *Link) Release(p *Path) {
	l.detach(p)
	p.station = l.releaseStation(p.viewer)
	is := func(other *Path) bool { return other == p }
	l.greeted, l.tapped = slices.DeleteFunc(l.greeted, is), slices.DeleteFunc(l.tapped, is)
	l.challenges.release(p)
	if v, left := p.viewer, p.sched.Rate.Leave(); v.measured == &p.sched.Rate {
		v.measured = left // for the grant that the link still holds
	}
	carried := *p.viewer
	carried.measured, p.viewer, p.sched.Viewer = nil, &carried, &carried.Viewer
	carried.setPaths(nil)
}

// Adopt puts a path that was released on the link.
func (l *Link) Adopt(now time.Duration, p *Path) {
	v := l.viewers[p.viewer.Seat.ID()]
	if v == nil {
		v, l.viewers[p.viewer.Seat.ID()] = p.viewer, p.viewer
	}
	v.Join(now, &p.viewer.Viewer)
	roamed := !p.link.settings.Unlocated && !l.settings.Unlocated // otherwise only the news has changed
	if roamed {
		v.roamerUntil = now + roamerLife
		v.Unsettle(now + roamSettles)
		v.Seat.Roamed(&p.viewer.Seat)
	}
	l.admission.Entitle(now, v)
	p.sched.Rate.Join(l.estimator, roamed)
	l.attach(p, v, plan.MaxPaths)
	l.adoptStation(p)
	if p.greeting {
		l.greeted = append(l.greeted, p)
	} else {
		p.sched.Rate.Track()
	}
	l.challenges.adopt(p)
	p.roamed, p.told.condition.changes = true, -1
	p.wake()
	l.scheduler.Requeue(now, &p.sched)
}

// News of a roam is seconds late. Meanwhile the phone's last link sends it a high rung over this radio, which takes that for other traffic. When a
// crowd gathers, it would turn watchers away for traffic that ends as each phone is located. So that time still counts for places.

const (
	// roamerLife is how long a phone counts as a roamer, and roamerAir about what it takes meanwhile: an equal turn beside a dozen others, for half of that time.
	roamerLife, roamerAir = 3 * plan.SegmentTime, plan.AllAir / 25
	// Promise 5 covers a fan again 10 s after a tap or a roam. These leave a segment for the phone to hear of that, and 3 s for the locator.
	tapSettles, roamSettles = 8 * time.Second, 5 * time.Second
)

// noteRoamer finds one that has come from another edge: it is playing by its first report. It is unsettled like any other, less the time of its
// dial, unless it has a grant here. Then it is the link that has moved.
func (l *Link) noteRoamer(now time.Duration, v *viewer, r plan.Report) {
	if v.reportedAt < v.Seat.CameAt && r.Phase == plan.Playing && l.ledger.Fresh(now) {
		if v.roamerUntil = now + roamerLife; !v.Seat.Granted(now) {
			v.Unsettle(now + roamSettles - plan.Slot)
		}
	}
}

// calm is the most that a radio's usual time has been since a roamerLife before its roamers came, and when it was.
type calm struct {
	air plan.Air
	at  time.Duration
}

// roamers counts them, and says how much of the usual time they may have taken. No more can come back than there was before.
func (l *Link) roamers(now time.Duration) (count int, air plan.Air) {
	for _, p := range l.paths {
		if now < p.viewer.roamerUntil && p.sched.Oldest {
			count++
		}
	}
	usual := l.estimator.Radio.Usual()
	if usual >= l.calm.air || count == 0 && now > l.calm.at+roamerLife {
		l.calm = calm{usual, now}
	}
	return count, min(plan.Air(count)*roamerAir, l.calm.air-usual)
}

// usualAir is what the plan is told. It has half of the roamers' time, which keeps the watchers' floors up, or as much as the lowest rung for everybody needs.
func (l *Link) usualAir(now time.Duration) plan.Air {
	var lowest plan.Air
	for _, v := range l.viewers {
		if v.Watches(now) {
			lowest += plan.AirOf(l.Ladder[0], host{l}.SoloKbps(v.Seat.ID()))
		}
	}
	usual := l.estimator.Radio.Usual()
	_, taken := l.roamers(now)
	return min(max(usual+taken/2, lowest+lowest/notableChange), usual+taken)
}

// TellSolo takes in what the Wi-Fi says of a path's solo rate, headers included.
func (p *Path) TellSolo(kbps plan.Kbps) { p.sched.Rate.TellSolo(p.link.tickedAt, kbps) }
