package solver

import (
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A radio has two dealers. Its sender deals to the phones that have no other link, and the leader to the rest: those that also reach a wire, those at
// another edge, and all of them while the link changes hands. Each sums up its own as a demand, and both keep to the level at which the sum fills
// the radio. The leader deals first, and the sender's budget is all that it leaves. So the two never exceed the radio, however wrong a demand is.

// demand is a plan.Demand, with its sums.
type demand plan.Demand

// add counts a viewer, unless even its lowest rung exceeds the room.
func (d *demand) add(v *station, room plan.Air) {
	least, most := v.at(0).air, v.at(v.top).air
	if d.Viewers++; least > room {
		return
	}
	if v.stage != starting {
		d.Playing += least
	}
	for i, level := range &plan.DemandLevels {
		d.Air[i] += min(max(level, least), most)
	}
}

// plus also mends a curve that falls, which only a liar sends.
func (d *demand) plus(other *demand) (sum demand) {
	sum.Viewers, sum.Playing = d.Viewers+other.Viewers, d.Playing+min(other.Playing, other.Air[0])
	var theirs plan.Air
	for i := range sum.Air {
		theirs = max(theirs, other.Air[i])
		sum.Air[i] = d.Air[i] + theirs
	}
	return sum
}

// level is the equal time that fills some room, rounded up.
func (d *demand) level(room plan.Air) plan.Air {
	if d.Air[0] > room {
		return 0
	}
	for i := 1; i < plan.DemandPoints; i++ {
		if d.Air[i] > room {
			return 1 + between(room, d.Air[i-1], d.Air[i], plan.DemandLevels[i-1], plan.DemandLevels[i])
		}
	}
	return plan.AllAir
}

// at is the reverse of level.
func (d *demand) at(level plan.Air) plan.Air {
	for i := 1; i < plan.DemandPoints; i++ {
		if plan.DemandLevels[i] > level {
			return between(level, plan.DemandLevels[i-1], plan.DemandLevels[i], d.Air[i-1], d.Air[i])
		}
	}
	return d.Air[plan.DemandPoints-1]
}

// between is the y at x of the line from (x0, y0) to (x1, y1).
func between(x, x0, x1, y0, y1 plan.Air) plan.Air {
	return y0 + plan.Air(int64(y1-y0)*int64(x-x0)/int64(x1-x0))
}

// part is what some of a radio's viewers are due of its room. Places go first to those who are playing.
func (d *demand) part(all *demand, room plan.Air) plan.Air {
	switch {
	case d.Viewers == all.Viewers:
		return room
	case room < all.Playing:
		return between(room, 0, all.Playing, 0, d.Playing)
	case room < all.Air[0]:
		return between(room, all.Playing, all.Air[0], d.Playing, d.Air[0])
	}
	level := max(0, all.level(room)-1)
	return min(room, d.at(level)+max(0, room-all.at(level))*plan.Air(d.Viewers)/plan.Air(all.Viewers))
}

// settle finds a radio's level, and deals to the leader's own viewers there. On entry the budget is the whole radio's, and on return the sender's.
func settle(budget *plan.Level, sender *plan.Demand, unlocated bool, stations []*station) {
	var own demand
	for _, v := range stations {
		own.add(v, budget.Usual)
	}
	all := own
	if sender != nil {
		all = own.plus((*demand)(sender))
	}
	if !unlocated {
		budget.Time = all.level(budget.Air)
	}
	if len(stations) == 0 {
		return
	}
	part := *budget
	part.Air, part.Kbps = own.part(&all, budget.Air), budget.Kbps.Scaled(plan.Kbps(own.Viewers), plan.Kbps(all.Viewers))
	part.Usual = max(part.Air, own.part(&all, budget.Usual))
	dealt := deal(part, unlocated, stations)
	budget.Air, budget.Usual, budget.Kbps = max(0, budget.Air-dealt.air), max(0, budget.Usual-dealt.air), budget.Kbps-dealt.kbps
}
