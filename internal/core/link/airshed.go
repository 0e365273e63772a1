package link

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// Other traffic can take far more than its mean for seconds, and a new ceiling takes a segment to change what phones ask for. So a radio
// gives way early, and it is those who take the most time that do, whatever their rungs. They go down to their floors, which are promise 5, to
// keep the buffers full. They go further only if the fans would otherwise stall for long, which is worse. And if even the lowest
// rung for all would run them dry, or is so heavy that the usual time cannot carry it, the dearest wait, and not everybody.

// These are parts of the live delay.
const (
	// usualLack goes on filming a part and sending it, on a radio that is merely full.
	usualLack = 0.2
	// A radio aims to have aimInHand after a segment and a half, at what it carries just now.
	aimInHand, aimWithin = 0.6, 3 * plan.SegmentTime / 2
	// A path that is astray begins again at the lowest rung once it lacks so much.
	astrayLack = 0.65
	// The dearest wait only once the radio lacks so much.
	deferringLack = 0.5
)

// bearable is the stall that a radio risks before it goes under the floors: half of what promise 5 allows. Most runs of other traffic end sooner than forecast.
const bearable = plan.Slot

// step is a viewer's giving up a rung that costs it some time.
type step struct{ costs, saves plan.Air }

// costOf is the time that a viewer's share would take at some rung. No two viewers' are quite the same, or all equals would give way at once.
func (l *Link) costOf(g plan.Grant, rung plan.Rung) plan.Air {
	air := plan.AirOf(g.On(l.ID)*l.Ladder[rung]/l.Ladder[g.Rung], l.soloOf(g.Viewer))
	return air + plan.Air(g.Viewer%61)
}

func (l *Link) listSteps(grants []plan.Grant) {
	r := l.radio
	r.load, r.lowest, r.steps, r.lastSteps, r.places = 0, 0, r.steps[:0], r.lastSteps[:0], r.places[:0]
	for _, g := range grants {
		if g.On(l.ID) == 0 || g.Rung > l.Ladder.Top() {
			continue
		}
		place := l.costOf(g, 0)
		r.load, r.lowest, r.places = r.load+l.costOf(g, g.Rung), r.lowest+place, append(r.places, step{place, place})
		if v := l.viewers[g.Viewer]; v != nil {
			v.place = place
		}
		for rung := g.Rung; rung > 0; rung-- {
			if s := (step{l.costOf(g, rung), l.costOf(g, rung) - l.costOf(g, rung-1)}); rung > g.Floor() {
				r.steps = append(r.steps, s)
			} else {
				r.lastSteps = append(r.lastSteps, s)
			}
		}
	}
	for _, steps := range [...][]step{r.steps, r.lastSteps, r.places} {
		slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(b.costs, a.costs) })
	}
}

// radioLimit finds the most time that each viewer may take.
func (l *Link) radioLimit(now, slack time.Duration) limit {
	r, weight, delay := l.radio, l.weight(now), l.settings.LiveDelay
	inHand := min(slack-r.Wait(), delay)
	// leaving is the load that would leave so much in hand after some time.
	leaving := func(left, after time.Duration) plan.Air {
		return plan.Air(max(1-mostShed, 1+float64(inHand-left)/float64(after)) * float64(r.Carries()) / weight)
	}
	usable := tolerance * (1 - mostShed*max(0, l.lacking(inHand)-usualLack)/(1-usualLack))
	if weight > usualWeight {
		usable /= weight
	}
	room := min(plan.Air(usable*float64(l.bookableAir())), leaving(time.Duration(aimInHand*float64(delay)), aimWithin))
	if r.load*3/2 <= room {
		return limit{ceiling: proto.NoCeiling}
	}
	found, load, dry := limit{ceiling: proto.CeilingAt(plan.MaxRungs - 1)}, r.load, max(room, leaving(-bearable, plan.SegmentTime))
	for i := 0; i < len(r.steps) && load > room; i++ {
		found.under, load = r.steps[i].costs, load-r.steps[i].saves
	}
	for i := 0; i < len(r.lastSteps) && load > dry; i++ {
		found.floorsUnder, load = r.lastSteps[i].costs, load-r.lastSteps[i].saves
	}
	if l.lacking(inHand) > deferringLack {
		load, fits := r.lowest, min(plan.Air(float64(r.Usual())/weight), leaving(0, plan.SegmentTime))+l.roamersAir(now)
		for i := 0; i < len(r.places) && load > fits; i++ {
			found.placesUnder, load = r.places[i].costs, load-r.places[i].saves
		}
	}
	return found
}

// defers tells whether a viewer gets only the time that the others leave.
func (l *Link) defers(v *viewer) bool {
	return l.limit.placesUnder > 0 && v.place >= l.limit.placesUnder
}

// radioCeiling is the highest rung of the path's grant that keeps to a limit.
func (p *Path) radioCeiling(now time.Duration, g plan.Grant, limit limit) proto.Ceiling {
	l, rung := p.link, g.Rung
	switch {
	case p.queuedElsewhere(), p.astray(now) && p.next.part != nil && l.lacking(p.next.due-now) > astrayLack:
		return 0
	case rung > l.Ladder.Top() || limit.under+limit.floorsUnder == 0 && now >= p.laggingUntil:
		return limit.ceiling
	case now < p.laggingUntil:
		rung = g.Floor()
	}
	exceeds := func(air plan.Air) bool { return air > 0 && l.costOf(g, rung) >= air }
	for rung > g.Floor() && exceeds(limit.under) || rung > 0 && exceeds(limit.floorsUnder) {
		rung--
	}
	return proto.CeilingAt(rung)
}

// astray tells whether the path has lately been silent for as long as a roam takes, or queuedElsewhere. Its phone may now be on another radio, at a lower rate, and the news is seconds late.
func (p *Path) astray(now time.Duration) bool { return now < p.astrayUntil }
