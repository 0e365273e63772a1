package intake

import (
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// What a path carries is the word of its own link, and of no other. It is kept with the ticket that the link has shown, so
// it counts against the same quota and goes when the viewer leaves. The solver reads it from the viewer's report. To look
// it up for every path in every slot would cost more than all else that is done with a report, so a report takes it over
// from the one before, and a new measurement is written into the reports that are held.

// TakeRoster takes in the changes among a link's viewers, of whom it keeps no more than quota.
func (in *Intake) TakeRoster(link plan.LinkID, changes *proto.Roster, quota int) {
	for _, t := range changes.Tickets[:min(len(changes.Tickets), 2*quota)] { // all may have left, and as many come
		in.Show(link, t.Viewer, t.Token, quota)
	}
	shown := in.tickets[link]
	for _, m := range changes.Measurements[:min(len(changes.Measurements), quota)] {
		if t, ok := shown[m.Viewer]; ok {
			t.kbps = m.Kbps
			shown[m.Viewer] = t
			in.remeasure(link, m.Viewer, m.Kbps)
		}
	}
}

// remeasure changes a copy of each report's paths, since a solve may be reading them.
func (in *Intake) remeasure(link plan.LinkID, viewer plan.ViewerID, kbps plan.Kbps) {
	e := in.viewers[viewer]
	if e == nil {
		return
	}
	for i := range e.claims {
		r := &e.claims[i].report
		for j, p := range r.Paths {
			if p.Link == link && p.MeasuredKbps != kbps {
				r.Paths = slices.Clone(r.Paths)
				r.Paths[j].MeasuredKbps = kbps
			}
		}
	}
}

// fillMeasured completes a new report, given the paths of one that is held for the same viewer.
func (in *Intake) fillMeasured(r plan.Report, held []plan.Path) {
	for i := range r.Paths {
		if p := &r.Paths[i]; i < len(held) && held[i].Link == p.Link {
			p.MeasuredKbps = held[i].MeasuredKbps
		} else {
			p.MeasuredKbps = in.tickets[p.Link][r.Viewer].kbps
		}
	}
}
