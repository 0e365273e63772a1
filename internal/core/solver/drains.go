package solver

import "github.com/kestrel-fabric/kestrel/internal/core/plan"

// A link that an operator has drained still works, so it is the plan's last resort:
//
//   - Places are given out as if nothing were drained. So a drain costs nobody a place, on that link or on another.
//   - Then all who fit on links in service are moved there, before anybody is raised. If all fit, the drained link is left empty.
//   - The rest stay, at the lowest rung.
//
// A lodger is a viewer who has a place on a drained radio. It is moved in the same way, to what the wires have left.

// evacuate follows the giving out of places. Afterwards no path to a drained link has a ceiling above its share, so nothing more is put there.
func (n *sector) evacuate() {
	var leavers []int32
	for i := range n.viewers {
		if v := &n.viewers[i]; n.gather(v) {
			leavers = append(leavers, int32(i))
		} else {
			n.shunDrained(v)
		}
	}
	for _, i := range leavers {
		n.leave(i)
	}
	for i, lodges := range n.lodgers {
		if lodges && n.viewers[i].top != none {
			n.offer(int32(i))
		}
	}
	n.insist(0)
}

// gather tells whether a viewer has a share of a drained link, and if so moves the rest of its place there too. Otherwise
// many might each hold a part of the room that would let some of them leave.
func (n *sector) gather(v *viewer) (onDrained bool) {
	for to := range v.paths {
		if !n.links[v.link[to]].drained {
			continue
		}
		for from := range v.paths {
			amount := n.fits(v, to, min(v.share[from], v.limit(to, gentle)-v.share[to]))
			if v.share[to] > 0 && amount > 0 && !n.links[v.link[from]].drained {
				n.move(v, from, to, amount)
			}
		}
		v.ceiling[to], onDrained = v.share[to], onDrained || v.share[to] > 0
	}
	return onDrained
}

// shunDrained has a viewer with no share of a drained link do without its paths there.
func (n *sector) shunDrained(v *viewer) {
	var reach, wished kbps
	for p := range v.paths {
		if n.links[v.link[p]].drained {
			v.ceiling[p], wished = 0, wished+v.wish[p]
		}
		reach += v.ceiling[p]
	}
	if reach < n.rate[v.speed][0] {
		v.top, v.kept = none, none
	} else if wished > 0 {
		v.ideal(&v.wish, n.rate[v.speed][v.kept])
	}
}

// leave moves all of a viewer's place to links in service, or else holds the viewer where it is.
func (n *sector) leave(viewer int32) {
	v := &n.viewers[viewer]
	was := *v
	for p := range v.paths {
		n.add(v, p, -v.share[p])
	}
	v.rung = none
	n.shunDrained(v)
	for e := range efforts {
		if v.top != none && n.raise(viewer, e) {
			return
		}
	}
	for p := range v.paths {
		n.add(v, p, was.share[p])
	}
	v.ceiling, v.rung, v.top, v.kept, v.due = was.ceiling, 0, 0, min(was.kept, 0), false
	n.reopen(v)
}

// Places tells what a plan's viewers would take of each link at the lowest rung, and how much a plan could then be sure to give to more.
func Places(ladder plan.Ladder, links []plan.Status, p plan.Plan) (taken, free map[plan.LinkID]plan.Kbps) {
	taken, free = map[plan.LinkID]plan.Kbps{}, map[plan.LinkID]plan.Kbps{}
	for _, g := range p.Grants {
		for _, share := range g.Split {
			taken[share.Link] += share.Kbps * ladder[0] / ladder[g.Rung]
		}
	}
	for _, l := range links {
		free[l.Link] = l.BookableKbps - l.BookableKbps/wobble - taken[l.Link]
	}
	return taken, free
}
