package link

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/capacity"
	"github.com/kestrel-fabric/kestrel/internal/core/link/meter"
	"github.com/kestrel-fabric/kestrel/internal/core/link/solo"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// On a radio a byte costs each phone a different time. So the ledger also counts airtime, writes are limited by package capacity, and when the
// link runs late it is those who take the most time that give way, whatever their rungs.

// radio is what a link keeps if it is one.
type radio struct {
	*capacity.Window
	learner solo.Learner
	// The plan in force takes load. steps are the ways in which its viewers could take less, the dearest first.
	load  plan.Air
	steps []step
}

// step is a viewer's giving up a rung that costs it some time.
type step struct{ costs, saves plan.Air }

// setAir follows a change of the settings.
func (l *Link) setAir(now time.Duration) {
	l.radio = nil
	for _, p := range l.paths {
		p.flow = capacity.Flow{}
	}
	if l.ledger.DeclareAir(now, l.settings.Air); l.settings.Air > 0 {
		l.radio = &radio{Window: capacity.New(now, l.settings.Air)}
	}
}

func (s Settings) onWiFi() bool { return s.Air > 0 || s.Unlocated }

// TellSolo takes in what the Wi-Fi says of a path's solo rate, headers included.
func (p *Path) TellSolo(kbps plan.Kbps) { p.solo.Tell(p.link.tickedAt, kbps) }

func (p *Path) soloKbps() plan.Kbps { return max(2, min(p.solo.Kbps(), p.link.settings.Kbps)) }

// airtime is what so many bytes in a socket take of the radio.
func (p *Path) airtime(bytes int) time.Duration { return p.soloKbps().Time(meter.Cost(bytes)) }

// soloOf is a viewer's solo rate, as payload.
func (l *Link) soloOf(id plan.ViewerID) plan.Kbps {
	if v := l.viewers[id]; v != nil && v.newest != nil {
		return v.newest.soloKbps().Payload()
	}
	return max(1, l.settings.Kbps.Payload()) // it is sent nothing
}

func (l *Link) radioStatus(now time.Duration) plan.Radio {
	if l.radio == nil {
		return plan.Radio{}
	}
	return plan.Radio{
		Declared: l.settings.Air, Free: l.radio.Free(), Bookable: l.bookableAir(), Granted: l.ledger.GrantedAir(now),
		Used: plan.AirIn(l.lastSlot.Airtime, plan.Slot), QueueMs: int(l.radio.Queue().Milliseconds()),
	}
}

func (l *Link) bookableAir() plan.Air { return l.radio.Free() * plan.Air(l.settings.BookPercent) / 100 }

// costOf is the time that a viewer's share would take at some rung. No two viewers' are quite the same, or all equals would give way at once.
func (l *Link) costOf(g plan.Grant, rung plan.Rung) plan.Air {
	air := plan.AirOf(g.On(l.ID)*l.Ladder[rung]/l.Ladder[g.Rung], l.soloOf(g.Viewer))
	return air + plan.Air(g.Viewer%61)
}

// lowestOf is the rung under which no ceiling goes, which is promise 5.
func lowestOf(g plan.Grant) plan.Rung { return max(0, min(g.Base, g.Rung)-1) }

func (l *Link) listSteps(grants []plan.Grant) {
	r := l.radio
	r.load, r.steps = 0, r.steps[:0]
	for _, g := range grants {
		if g.On(l.ID) == 0 || g.Rung > l.Ladder.Top() {
			continue
		}
		r.load += l.costOf(g, g.Rung)
		for rung := g.Rung; rung > lowestOf(g); rung-- {
			r.steps = append(r.steps, step{l.costOf(g, rung), l.costOf(g, rung) - l.costOf(g, rung-1)})
		}
	}
	slices.SortStableFunc(r.steps, func(a, b step) int { return cmp.Compare(b.costs, a.costs) })
}

// limit finds the most time that each viewer may take if all are to fit some room.
func (r *radio) limit(room plan.Air) limit {
	if r.load*3/2 <= room {
		return limit{ceiling: proto.NoCeiling}
	}
	found, load := limit{ceiling: proto.CeilingAt(plan.MaxRungs - 1)}, r.load
	for i := 0; i < len(r.steps) && load > room; i++ {
		found.under, load = r.steps[i].costs, load-r.steps[i].saves
	}
	return found
}

// ceilingUnder is the highest rung that takes a viewer less than some time.
func (l *Link) ceilingUnder(now time.Duration, v *viewer, air plan.Air) proto.Ceiling {
	g, _ := l.ledger.Grant(now, v.id)
	rung := g.Rung
	for rung > lowestOf(g) && g.Rung <= l.Ladder.Top() && l.costOf(g, rung) >= air {
		rung--
	}
	return proto.CeilingAt(rung)
}

// airBudget keeps a quarter of the rest of the slot for taps. If rates are underestimated, the budget would otherwise be spent long before its end.
func (l *Link) airBudget(now time.Duration, next owed) time.Duration {
	if next.urgent(now) {
		return l.ledger.AirBudget()
	}
	return max(0, l.ledger.AirBudget()-l.settings.Air.Of(l.ledger.SlotEnd()-now)/4)
}

// could is what a path would carry if it needed to. On a radio it is measured beside a few others, which says little unless it falls behind them.
func (p *Path) could(measured plan.Kbps) plan.Kbps {
	const few = 4
	if !p.flow.Prompt(p.link.tickedAt) {
		return measured
	}
	return max(measured, min(p.meter.LeastFeed, few*measured))
}
