package phone

import "github.com/kestrel-fabric/kestrel/internal/core/plan"

// A view of several angles has a Phone for each, on one ticket. To the plan and the links they are one viewer, with one grant and one account,
// so together they get no more than a fan who watches one. Each takes an equal part of that grant, and one of them leads: it alone reports.
// They are in step as any two screens are.

// Share makes the phone one of so many angles, from its next segment on. A link takes plan.MaxPaths of them.
func (p *Phone) Share(angles int, leads bool) {
	p.chooser.angles, p.follows = plan.Kbps(min(max(angles, 1), plan.MaxPaths)), !leads
}

// each is the highest rung that all the angles can have within one, or else the lowest.
func (c *chooser) each(ladder plan.Ladder, all plan.Rung) plan.Rung {
	rung := all
	for rung > 0 && ladder[rung]*c.angles > ladder[all] {
		rung--
	}
	return rung
}

// all is the lowest rung within which each angle can have some one, or else the highest.
func (c *chooser) all(ladder plan.Ladder, each plan.Rung) plan.Rung {
	rung := each
	for rung < ladder.Top() && ladder[rung] < ladder[each]*c.angles {
		rung++
	}
	return rung
}

// anglesIn is how many fit in a grant.
func anglesIn(ladder plan.Ladder, g plan.Grant) int {
	if ladder == nil {
		return 1
	}
	return min(int(ladder[min(g.Rung, ladder.Top())]/max(ladder[0], 1)), plan.MaxPaths)
}
