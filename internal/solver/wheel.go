package solver

import "github.com/kestrel-fabric/kestrel/internal/plan"

const (
	// turnSlots is one turn of the wheel: five minutes, in which a viewer gains and loses the odd rung once.
	turnSlots = 600
	// restSlots is how long a viewer that has come round has no claim to keep the odd rung. It is more than one slot
	// so that nobody jumps over it when slots are skipped, or when its neighbours come and go.
	restSlots = 12
)

// wheel decides whose turn it is to hold the odd rung.
//
// The viewers of each link sit evenly spaced on a wheel that turns with the slot number. The nearer a viewer is to
// the front, the better its claim. When it passes the front it gives the odd rung up and goes to the back. Since this
// follows from the slot and the reports alone, a new leader needs no history to go on.
type wheel struct {
	place   []int32 // by report: the viewer's place in the order of claims
	resting int32   // viewers from this place on have just passed the front

	groups [1 << 16]struct{ size, seated uint32 } // by LinkID; all zero between calls
	homes  []plan.LinkID
}

func (w *wheel) arrange(slot uint64, reports []plan.Report) {
	w.place, w.homes = resize(w.place, len(reports)), resize(w.homes, len(reports))
	for i := range reports {
		w.homes[i] = home(reports[i].Paths)
		w.groups[w.homes[i]].size++
	}

	var first [turnSlots + 1]int32 // by distance from the front
	turned := slot % turnSlots
	for i, home := range w.homes {
		group := &w.groups[home]
		stagger := uint64(home) * 371 % turnSlots // so that links do not all hand over in the same slot
		seat := uint64(group.seated) * turnSlots / uint64(group.size)
		distance := (seat + stagger + turnSlots - turned) % turnSlots
		w.place[i] = int32(distance)
		first[distance+1]++
		if group.seated++; group.seated == group.size {
			group.size, group.seated = 0, 0
		}
	}

	for distance := range turnSlots {
		first[distance+1] += first[distance]
	}
	w.resting = first[turnSlots-restSlots]
	for i, distance := range w.place {
		w.place[i] = first[distance]
		first[distance]++
	}
}

// home names a viewer's group on the wheel. It does not depend on signal or state, which change too often.
func home(paths []plan.Path) plan.LinkID {
	lowest := ^plan.LinkID(0)
	for i := range paths {
		lowest = min(lowest, paths[i].Link)
	}
	return lowest
}
