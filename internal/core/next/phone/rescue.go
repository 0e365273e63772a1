package phone

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/knob"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// A phone does not guess when a piece will come. It only knows when the piece must be there, and waits for it for as long as
// another path could still take over. A busy link then looks just like a dead one, and if every phone left it for another busy
// link, rescues would feed themselves. So parts move only to a link that says it would serve them at once, and each time that
// a part is dealt again the phone waits for it twice as long.

var (
	// rescueLead is the most time that is kept for a rescue: a round trip, the bytes, and the repair of one lost packet.
	rescueLead = knob.D("rescueLead", 600)
	// grace is for the link's tick and the scheduling at both ends.
	grace    = knob.D("grace", 20)
	rescueOn = knob.On("rescue")
	slackOn  = knob.On("slack")
)

// debt is the first part that a path owes.
type debt struct {
	part *part // nil if there is none
	// It could have left at since, is overdue at overdue, and plays at plays.
	since, overdue, plays time.Duration
}

func debtOf(now time.Duration, a *path, v *viewing, ps *paths, sizes *sizes) debt {
	for at, s := range v.pending {
		p := &s.parts[at.Index()]
		if p.owed[a.slot] == 0 {
			continue
		}
		d := debt{part: p, plays: v.plays(now, at)}
		d.since = max(p.dealt, a.connectedAt, min(filmedAt(v.feed, at+1), v.due))
		needs := 2*(a.status.RoundTrip+ps.reach().Time(sizes.of(s.Rung, at.Index(), media.AllSlices))) + grace
		if at > v.next || v.due > now {
			d.since = max(d.since, min(filmedAt(v.feed, at+1), d.plays))
		}
		d.overdue = max(d.since+min(needs<<min(p.deals-1, 8), proto.SilentAfter), d.plays-min((d.plays-d.since)/3, rescueLead))
		return d
	}
	return debt{overdue: never}
}

// rescue takes back the parts of paths that are down or late, for the next deal. It tells whether the viewing is in trouble.
func rescue(c *clock, v *viewing, ps *paths, sizes *sizes) (trouble bool) {
	if ps.best == down {
		return false
	}
	for _, a := range ps.all {
		d := debtOf(c.now, a, v, ps, sizes)
		if d.part == nil {
			continue
		}
		refused := !a.status.Planned && a.stage == connected && d.part.beginsAboveLowest(v)
		if a.grade == down && a.stage == connected || refused {
			trouble = v.withdraw(a) || trouble
			continue
		}
		if !c.reached(d.overdue) || !rescueOn {
			continue
		}
		trouble = true
		if betterThan(c.now, a, d, v, ps, sizes) || v.waiting(c.now) > proto.SilentAfter && c.now > a.delivered+proto.SilentAfter {
			a.late(c.now, 2*(c.now-d.since))
			v.withdraw(a)
			ps.grade(c, true)
		} else {
			d.part.dealt = c.now
			c.reached(debtOf(c.now, a, v, ps, sizes).overdue)
		}
	}
	return trouble
}

func (p *part) beginsAboveLowest(v *viewing) bool {
	for _, s := range v.segments {
		if p == &s.parts[0] {
			return s.Rung > 0
		}
	}
	return false
}

// betterThan tells whether some other path is not overdue itself, and has a link that would serve a debt at once.
func betterThan(now time.Duration, late *path, d debt, v *viewing, ps *paths, sizes *sizes) bool {
	for _, a := range ps.all {
		if a != late && a.grade != down && (!slackOn || a.status.Slack >= d.plays-now) && debtOf(now, a, v, ps, sizes).overdue > now {
			return true
		}
	}
	return false
}
