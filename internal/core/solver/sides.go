package solver

import (
	"cmp"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A viewer who reaches both a radio and wires is planned on one side. It changes sides only if an equal share of the other, or all that is unbooked
// there, carries a higher rung than it has or is owed on its own. Viewers change one after the other, so they do not all go and come back.

// crowd is how a link was used in the last plan, and by those who have changed since. A radio's amounts are airtime, and a wire's kbit/s.
type crowd struct {
	radio                 bool
	room, booked, viewers int
}

// worth is the rate that a viewer can count on over a path to the link.
func (c *crowd) worth(path plan.Path, joins bool) plan.Kbps {
	amount := c.room / max(1, c.viewers)
	if joins {
		amount = max(c.room/(c.viewers+1), c.room-c.booked)
	}
	if c.radio {
		amount = amount * int(cmp.Or(path.SoloKbps, plan.GuessSolo)) / int(plan.AllAir)
	}
	return min(plan.Kbps(amount), path.Ceiling())
}

func (c *crowd) add(path plan.Path, rate plan.Kbps, viewers int) {
	amount := int(rate)
	if c.radio {
		amount = int(plan.AirOf(rate, cmp.Or(path.SoloKbps, plan.GuessSolo)))
	}
	c.booked, c.viewers = c.booked+viewers*amount, c.viewers+viewers
}

type crowds map[plan.LinkID]*crowd

// count adds a viewer's split to the links, or takes it off.
func (cs crowds) count(r *plan.Report, g plan.Grant, viewers int) (onWires, hasRadio, hasWires bool) {
	for _, path := range r.Paths {
		if c := cs[path.Link]; c != nil && path.Ceiling() > 0 {
			if hasRadio, hasWires = hasRadio || c.radio, hasWires || !c.radio; g.On(path.Link) > 0 {
				c.add(path, g.On(path.Link), viewers)
				onWires = !c.radio
			}
		}
	}
	return onWires, hasRadio, hasWires
}

// side is the split that a viewer can count on, over its wires or its radio, and the sum of that.
func (cs crowds) side(r *plan.Report, wires, joins bool) (g plan.Grant, sum plan.Kbps) {
	for _, path := range r.Paths {
		if c := cs[path.Link]; c != nil && c.radio != wires && (wires || sum == 0) {
			rate := c.worth(path, joins)
			g.Split, sum = append(g.Split, plan.Share{Link: path.Link, Kbps: rate}), sum+rate
		}
	}
	return g, sum
}

// preferWires lists the places of the reports that are to be left out of their radios' plans.
func (s *Solver) preferWires(reports []plan.Report, links []plan.Status, last []plan.Grant) (places []int) {
	if !slices.ContainsFunc(reports, func(r plan.Report) bool { return len(r.Paths) > 1 }) {
		return nil
	}
	cs, wires := crowds{}, 0
	for _, l := range links {
		switch {
		case l.Draining || l.LowestOnly || l.Unlocated || l.BookableKbps <= 0:
		case l.OnWiFi():
			c := &crowd{radio: true, room: int(min(max(l.Radio.Usual, l.Radio.Bookable), plan.AllAir))}
			if cs[l.Link] = c; l.Demand != nil {
				c.booked, c.viewers = int(l.Demand.Granted), l.Demand.Viewers
			}
		default:
			cs[l.Link], wires = &crowd{room: int(min(l.BookableKbps, mostLinkKbps))}, wires+1
		}
	}
	type dual struct {
		place   int
		held    plan.Grant
		onWires bool
	}
	var duals []dual
	for i, before := 0, (past{last: last}); wires > 0 && i < len(reports); i++ {
		held, shares := before.of(reports[i].Viewer, &memory{}, s.ladder)
		g := plan.Grant{Rung: plan.Rung(held), Split: shares}
		if onWires, hasRadio, hasWires := cs.count(&reports[i], g, 1); hasRadio && hasWires && held != none {
			duals = append(duals, dual{i, g, onWires})
		}
	}
	for _, d := range duals {
		r := &reports[d.place]
		_, own := cs.side(r, d.onWires, false)
		other, sum := cs.side(r, !d.onWires, true)
		there, here := s.carried(r, sum-sum/wobble), max(s.carried(r, own), rung(d.held.Rung))
		if there > here || d.onWires && here == 0 && there == 0 { // a fan who has only the wire may need the place
			cs.count(r, d.held, -1)
			cs.count(r, other, 1)
			d.onWires = !d.onWires
		}
		if d.onWires {
			places = append(places, d.place)
		}
	}
	return places
}

// carried is the highest rung that a viewer wants and some rate carries.
func (s *Solver) carried(r *plan.Report, rate plan.Kbps) rung {
	top := s.onLadder(r.MaxRung)
	for top > none && plan.Kbps(s.rate[min(r.Speed, plan.QuarterSpeed)][top]) > rate {
		top--
	}
	return top
}
