package intake

import (
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// What a path carries is the word of its own link, and of no other. It is kept in that link's roster, so it counts against
// the link's quota and goes when the viewer leaves. The solver reads it from the viewer's report. To look it up for every
// path in every slot would cost more than all else that is done with a report, so a report takes it over from the one
// before, and a new measurement is written into the report that is held.

// TakeRoster takes in the changes among a link's viewers, of whom it keeps no more than quota.
func (in *Intake) TakeRoster(link plan.LinkID, changes *proto.Roster, quota int) {
	if in.rosters == nil {
		in.rosters = map[plan.LinkID]map[plan.ViewerID]plan.Kbps{}
	}
	if in.rosters[link] == nil {
		in.rosters[link] = map[plan.ViewerID]plan.Kbps{}
	}
	roster := in.rosters[link]
	for _, viewer := range changes.Left[:min(len(changes.Left), quota)] {
		delete(roster, viewer)
		in.remeasure(link, viewer, 0)
	}
	for _, viewer := range changes.Joined[:min(len(changes.Joined), quota)] {
		delete(roster, viewer)
		if len(roster) < quota {
			roster[viewer] = 0
		}
		in.remeasure(link, viewer, 0)
	}
	for _, m := range changes.Measurements[:min(len(changes.Measurements), quota)] {
		if in.connected(link, m.Viewer) {
			roster[m.Viewer] = m.Kbps
			in.remeasure(link, m.Viewer, m.Kbps)
		}
	}
}

// ForgetRoster is for a link that has connected again, and will send all of it anew.
func (in *Intake) ForgetRoster(link plan.LinkID) { delete(in.rosters, link) }

func (in *Intake) connected(link plan.LinkID, viewer plan.ViewerID) bool {
	_, listed := in.rosters[link][viewer]
	return listed
}

// remeasure changes a copy of the report's paths, since a solve may be reading them.
func (in *Intake) remeasure(link plan.LinkID, viewer plan.ViewerID, kbps plan.Kbps) {
	e := in.viewers[viewer]
	if e == nil {
		return
	}
	for i, p := range e.report.Paths {
		if p.Link == link && p.MeasuredKbps != kbps {
			e.report.Paths = slices.Clone(e.report.Paths)
			e.report.Paths[i].MeasuredKbps = kbps
		}
	}
}

// fillMeasured completes a new report, given the paths of the one that is held for the same viewer.
func (in *Intake) fillMeasured(r plan.Report, held []plan.Path) {
	for i := range r.Paths {
		if p := &r.Paths[i]; i < len(held) && held[i].Link == p.Link {
			p.MeasuredKbps = held[i].MeasuredKbps
		} else {
			p.MeasuredKbps = in.rosters[p.Link][r.Viewer]
		}
	}
}
