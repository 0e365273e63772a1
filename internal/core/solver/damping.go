package solver

import (
	"sort"
	"sync/atomic"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	// climbSlots is how many plans it takes climbing viewers to fill an empty link.
	climbSlots = 6
	// newSlots is how long a newcomer goes straight to its equals' rung. Its first reports may lack paths that are
	// still connecting, and its buffer starts empty.
	newSlots = 6
	// echoSlots is how long a grant may take to show in the viewer's reports.
	echoSlots = 4
	// calmSlots is how long a reading must go without a fall before a small rise is believed.
	calmSlots = 6
	// A reading that rises by no more than one part in wobble may be noise.
	wobble = 12
)

// history is all that a Solver remembers from one plan to the next.
type history struct {
	links   map[plan.LinkID]gauge
	viewers []memory // sorted by viewer
	before  []memory // the list of the plan before; the two swap their memory
	absent  map[plan.ViewerID]absence
	// handovers has the slot at which each link began to change hands (handover.go).
	handovers map[plan.LinkID]uint64
	// turnedAway says that the last plan had a viewer waiting whose paths would have carried the lowest rung.
	turnedAway atomic.Bool
	fullUntil  uint64 // the slot until which that counts
}

// memory is what is remembered of one viewer.
type memory struct {
	viewer   plan.ViewerID
	ceilings [plan.MaxPaths]gauge // in the order of its usable paths
	paths    uint8                // how many of them it has
	newFor   uint8                // slots left as a newcomer
	place    place
	echoIn   uint8 // slots left in which a report of no grant is only behind the times
	// floor is that of its last grant before it became a bystander (handover.go).
	floor     rung
	bystander bool
	// radio is the last that it was located on, if it ever was. It counts as a roamer for so many slots more (radio.go).
	radio     plan.LinkID
	located   bool
	roamerFor uint8
}

// roamed takes in a viewer's radio in one slot, and tells whether it lately came there from another.
func (m *memory) roamed(to plan.LinkID, unlocated bool) bool {
	if m.roamerFor = max(m.roamerFor, 1) - 1; !unlocated {
		if m.located && m.radio != to {
			m.roamerFor = roamSlots
		}
		m.radio, m.located = to, true
	}
	return m.roamerFor > 0
}

// gauge follows the underside of a reading that wobbles, so that plans neither exceed it nor wobble with it.
// Its zero value believes the first reading.
type gauge struct {
	steady, last kbps
	calm         uint8 // readings since the last fall
}

// read takes a reading and returns the rate to plan with, which is never more.
func (g *gauge) read(reading kbps) kbps {
	if reading < g.last {
		g.calm = 0
	} else if g.calm < calmSlots {
		g.calm++
	}
	g.last = reading
	if g.calm == calmSlots || reading-g.steady > g.steady/wobble {
		g.steady = reading
	} else {
		g.steady = min(reading, g.steady+g.steady>>12+1) // creeping up forgets one deep dip
	}
	return g.steady
}

// pace sets what the viewer keeps and how far it may climb. On entry v.top is what its screen and paths allow, and
// last is its rung in the last plan.
func (m *memory) pace(v *viewer, r *plan.Report, last rung) {
	m.newFor, m.echoIn = max(m.newFor, 1)-1, max(m.echoIn, 1)-1
	if last == none {
		m.newFor = newSlots
	}
	if last > 0 && v.stage == playing && r.Held <= 0 && m.echoIn == 0 {
		last = 0 // its grant ran out, and the phone fell to the lowest rung
	}
	if last <= 0 {
		m.echoIn = echoSlots + 1
	}
	v.kept = min(last, v.top)
	if v.stage == playing && m.newFor == 0 {
		v.stage = paced
	}
	switch {
	case v.stage == paced && r.BufferMs < plan.LowBufferMs:
		v.top = v.kept
	case v.stage == paced:
		v.top = min(v.top, last+1)
	}
}

// mayStep tells whether the viewer may go up a rung. A climber may while the link of its best path takes climbers.
func (n *sector) mayStep(v *viewer) bool {
	if v.stage != paced || v.rung < v.kept {
		return true
	}
	var best uint8
	for p := range v.paths {
		if v.ceiling[p] > v.ceiling[best] {
			best = p
		}
	}
	return n.links[v.link[best]].climbKbps > 0
}

// climbed charges the viewer's links with what it gained over before.
func (n *sector) climbed(v *viewer, before split) {
	for p := range v.paths {
		n.links[v.link[p]].climbKbps -= int64(v.share[p] - before[p])
	}
}

// past walks the history and the last plan, both sorted by viewer, beside the reports.
type past struct {
	remembered []memory
	last       []plan.Grant
}

func pastFrom(first plan.ViewerID, remembered []memory, last []plan.Grant) past {
	return past{
		remembered[sort.Search(len(remembered), func(i int) bool { return remembered[i].viewer >= first }):],
		last[sort.Search(len(last), func(i int) bool { return last[i].Viewer >= first }):],
	}
}

// of fills in a viewer's memory, and returns its last rung and split. Viewers must come in order.
func (p *past) of(viewer plan.ViewerID, m *memory, ladder plan.Ladder) (rung, []plan.Share) {
	for len(p.remembered) > 0 && p.remembered[0].viewer < viewer {
		p.remembered = p.remembered[1:]
	}
	if len(p.remembered) > 0 && p.remembered[0].viewer == viewer {
		*m = p.remembered[0]
	} else {
		*m = memory{viewer: viewer}
	}
	for len(p.last) > 0 && p.last[0].Viewer < viewer {
		p.last = p.last[1:]
	}
	if len(p.last) == 0 || p.last[0].Viewer != viewer || p.last[0].Waiting {
		return none, nil
	}
	return rung(min(max(p.last[0].Rung, 0), ladder.Top())), p.last[0].Split
}
