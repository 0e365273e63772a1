package solver

import "github.com/kestrel-fabric/kestrel/internal/core/plan"

// Promise 5 allows one rung under the fair optimum of the true capacities, and a phone that runs short spends that rung. But a plan
// is made of estimates, less the links' slack, and holds climbers back. Where the next rung was only just out of reach, the base may
// have spent the allowance already. So each grant says whether it is tight, by a second reckoning with a little more of everything.
// That grants nothing, so it need not be feasible.

const (
	// A path may carry one part in pathDoubt more than it is planned with, which covers its meter's error and the damping of its readings.
	pathDoubt = 5
	// A link may serve one part in linkDoubt more than it lets a plan book. That covers its slack, what it sends twice, and the load that the
	// optimum would pass to its neighbours. Even one that has refused a rung can pass some, since full links fill unevenly.
	linkDoubt = 8
	// A link that has refused a rung gets less doubt if that much of it would not carry one viewer. Its few viewers need
	// the rung under their base, and stall without it.
	smallLinkDoubt = 16
	// It gets more if it is that small only because its wire has been found slow. It then books a tenth under what it measures, and its
	// viewers' weak paths to other links, which the plan hardly uses, may carry as much again.
	slowLinkDoubt = 5
)

// mayCarry tells whether paths that are planned with so much in all might carry a rate.
func mayCarry(reach, rate kbps) bool { return reach+reach/pathDoubt >= rate }

// lowerHopes leaves a viewer's hope above its base only if the next rung might be fair for it.
func (n *sector) lowerHopes(top rung) {
	// Of each link's load, by the rung that its viewers hope for: how many whole screens it carries.
	n.hoped = resize(n.hoped, len(n.links))
	clear(n.hoped)
	for i := range n.viewers {
		v := &n.viewers[i]
		if v.rung == none {
			continue
		}
		bitrate := float64(n.rate[plan.FullSpeed][v.rung])
		for p := range v.paths {
			n.hoped[v.link[p]][n.hopes[i]] += float64(v.share[p]) / bitrate
		}
		n.hopes[i] = min(n.hopes[i], v.base+1)
	}
	for l := range n.links {
		n.links[l].mayReach = n.mayReach(&n.links[l], &n.hoped[l], top)
	}
	for i := range n.viewers {
		v := &n.viewers[i]
		if v.rung == none || n.hopes[i] == v.base {
			continue
		}
		var reach kbps
		for p := range v.paths {
			if n.links[v.link[p]].mayReach > v.base {
				reach += v.ceiling[p]
			}
		}
		if !mayCarry(reach, n.rate[v.speed][v.base+1]) {
			n.hopes[i] = v.base
		}
	}
}

// mayReach is the highest rung to which a link might raise all who hope for it, if their splits kept their proportions.
func (n *sector) mayReach(l *link, hoped *[plan.MaxRungs]float64, top rung) rung {
	for r := rung(1); r <= top; r++ {
		var load float64
		for hope, screens := range hoped[:top+1] {
			load += screens * float64(n.rate[plan.FullSpeed][min(r, rung(hope))])
		}
		more := l.capacityKbps / linkDoubt
		if l.closedAt[strained] <= r && more < int64(n.rate[plan.FullSpeed][r]) {
			if more = l.capacityKbps / smallLinkDoubt; l.slow {
				more = l.capacityKbps / slowLinkDoubt
			}
		}
		if load > float64(l.capacityKbps+more) {
			return r - 1
		}
	}
	return top
}
