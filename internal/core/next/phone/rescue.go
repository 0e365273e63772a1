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

var moveLater = knob.On("moveLater")

// debt is the first part that a path owes, and no other has been asked for as well.
type debt struct {
	part           *part // nil if there is none
	at             media.Position
	bytes          int
	overdue, plays time.Duration
}

func debtOf(now time.Duration, a *path, v *viewing, ps *paths, sizes *sizes) debt {
	for at, s := range v.pending {
		p := &s.parts[at.Index()]
		alone := p.alone(a)
		if alone == 0 {
			continue
		}
		d := debt{part: p, at: at, plays: v.plays(now, at), bytes: sizes.of(s.Rung, at.Index(), alone)}
		since := max(p.dealt, a.connectedAt, min(filmedAt(v.feed, at+1), v.due+v.next.Until(at)))
		needs := time.Duration(needsRTT*float64(a.status.RoundTrip)) + 2*ps.reach().Time(sizes.of(s.Rung, at.Index(), media.AllSlices)) + grace
		lead := rescueLead + max(ps.reach()-a.kbps(), a.kbps()/4).Time(d.bytes)
		d.overdue = max(since+min(needs, proto.SilentAfter), d.plays-min(time.Duration(float64(d.plays-since)*leadShare), lead))
		return d
	}
	return debt{overdue: never}
}

var busyOn = knob.On("busy")
var busyBy = knob.D("busyBy", 300)
var needsRTT = knob.F("needsRTT", 2)
var leadShare = knob.F("leadShare", 0.33)

// alone is the slices that a path owes and no other does.
func (p *part) alone(a *path) media.Slices {
	alone := p.owed[a.slot]
	for slot, owed := range p.owed {
		if slot != a.slot {
			alone &^= owed
		}
	}
	return alone
}

// rescue takes back the parts of paths that are down or late, for the next deal. It tells whether the viewing is in trouble.
func rescue(c *clock, v *viewing, ps *paths, sizes *sizes) (trouble bool) {
	for _, a := range ps.all {
		if a.probe != nil || a.grade == down && a.stage == connected && ps.best < down {
			trouble = v.withdraw(a, 0) || trouble
			continue
		}
		d := debtOf(c.now, a, v, ps, sizes)
		if d.part == nil {
			continue
		}
		if !a.status.Planned && a.stage == connected && d.part.beginsAboveLowest(v) {
			trouble = v.withdraw(a, 0) || trouble
			continue
		}
		if !c.reached(d.overdue) || !rescueOn {
			continue
		}
		trouble = true
		if helper := helperFor(c.now, a, d, v, ps, sizes); helper != nil {
			d.part.owed[helper.slot], helper.outdated = d.part.owed[helper.slot]|d.part.alone(a), true
			a.late(c.now)
			a.grade = max(a.grade, benched)
			ps.best = down
			for _, b := range ps.all {
				ps.best = min(ps.best, b.grade)
			}
			if moveLater {
				v.withdraw(a, d.at+1)
			}
		} else {
			d.part.dealt = c.now
			if v.waiting(c.now) > proto.SilentAfter && c.now > a.delivered+proto.SilentAfter {
				a.late(c.now)
			}
		}
		c.reached(max(c.now+time.Millisecond, debtOf(c.now, a, v, ps, sizes).overdue))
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

// helperFor is the fastest other path that is not overdue itself, and has a link that would serve a debt at once.
func helperFor(now time.Duration, late *path, d debt, v *viewing, ps *paths, sizes *sizes) (best *path) {
	for _, a := range ps.all {
		if a == late || a.grade == down || slackOn && (a.status.Slack < d.plays-now || busyOn && late.status.Slack < d.plays-now+busyBy && a.status.Slack < late.status.Slack+busyBy && now < late.heard+proto.MostQuiet) || debtOf(now, a, v, ps, sizes).overdue <= now || !a.status.Planned && d.part.beginsAboveLowest(v) {
			continue
		}
		if best == nil || a.grade < best.grade || a.grade == best.grade && a.kbps() > best.kbps() {
			best = a
		}
	}
	return best
}
