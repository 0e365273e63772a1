package intake

import (
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// What a path carries is the word of its link's sender, and of no other. It is kept in that edge's roster of the link, so it counts
// against the link's quota and goes when the viewer leaves. The solver reads it from the viewer's report. To look it up for every
// path in every slot would cost more than all else that is done with a report, so a report takes it over from the one
// before, and a new measurement is written into the report that is held.

// roster has the viewers of one link at one edge, and what the path to each was measured to carry, or zero.
type roster map[plan.ViewerID]plan.Rates

// TakeRosters takes in the changes among the viewers of an edge's links.
func (in *Intake) TakeRosters(edge plan.EdgeID, m *proto.Rosters, v Venue) {
	for _, changes := range once(m.Links, func(r proto.Roster) plan.LinkID { return r.Link }) {
		if v.Topology.MayServe(edge, changes.Link) {
			in.takeRoster(edge, changes, Quota(v.serves(changes.Link)))
		}
	}
}

// takeRoster keeps no more viewers than quota.
func (in *Intake) takeRoster(edge plan.EdgeID, changes proto.Roster, quota int) {
	roster, remeasure := in.roster(edge, changes.Link), in.remeasure
	if in.sender(changes.Link).Edge != edge {
		remeasure = func(plan.LinkID, plan.ViewerID, plan.Rates) {}
	}
	for _, viewer := range changes.Left[:min(len(changes.Left), quota)] {
		delete(roster, viewer)
		remeasure(changes.Link, viewer, plan.Rates{})
	}
	for _, viewer := range changes.Joined[:min(len(changes.Joined), quota)] {
		if delete(roster, viewer); len(roster) < quota {
			roster[viewer] = plan.Rates{}
		}
		remeasure(changes.Link, viewer, plan.Rates{})
	}
	for _, m := range changes.Measurements[:min(len(changes.Measurements), quota)] {
		if _, listed := roster[m.Viewer]; listed {
			roster[m.Viewer] = plan.Rates{Kbps: m.Kbps, SoloKbps: m.SoloKbps}
			remeasure(changes.Link, m.Viewer, roster[m.Viewer])
		}
	}
}

// roster finds one, or begins it.
func (in *Intake) roster(edge plan.EdgeID, link plan.LinkID) roster {
	if in.rosters == nil {
		in.rosters = map[plan.LinkID]map[plan.EdgeID]roster{}
	}
	if in.rosters[link] == nil {
		in.rosters[link] = map[plan.EdgeID]roster{}
	}
	if in.rosters[link][edge] == nil {
		in.rosters[link][edge] = roster{}
	}
	return in.rosters[link][edge]
}

// ForgetRosters is for an edge that has connected again, and will send all of them anew.
func (in *Intake) ForgetRosters(edge plan.EdgeID) {
	for _, byEdge := range in.rosters {
		delete(byEdge, edge)
	}
}

// connected tells whether a link's sender has a viewer on it.
func (in *Intake) connected(link plan.LinkID, viewer plan.ViewerID) bool {
	_, listed := in.sendersRoster(link)[viewer]
	return listed
}

// Arrived counts the phones that are watching over a link from its sender, and those of them that another edge has on it too. Those with
// no seal may be stock players, which follow no call.
func (in *Intake) Arrived(link plan.LinkID, at plan.EdgeID, unsealedToo bool) (arrived, all int) {
	there := in.rosters[link][at]
	for viewer := range in.sendersRoster(link) {
		if e := in.viewers[viewer]; e != nil && (unsealedToo || sealed(e.report)) && e.report.Phase != plan.Idle && e.isUp(link) {
			if _, listed := there[viewer]; listed {
				arrived++
			}
			all++
		}
	}
	return arrived, all
}

func (in *Intake) sendersRoster(link plan.LinkID) roster {
	return in.rosters[link][in.sender(link).Edge]
}

func (in *Intake) remeasure(link plan.LinkID, viewer plan.ViewerID, rates plan.Rates) {
	e := in.viewers[viewer]
	if e == nil {
		return
	}
	for i, p := range e.report.Paths {
		if p.Link == link {
			e.report.Paths[i].MeasuredKbps, e.report.Paths[i].SoloKbps = rates.Kbps, rates.SoloKbps
		}
	}
}

// remeasureAll is for links that have a new sender, and for the viewers that are the leader's to grant.
func (in *Intake) remeasureAll(moved map[plan.LinkID]bool) {
	for _, e := range slices.Concat(in.planned.sorted, in.planned.newcomers) {
		for _, p := range e.report.Paths {
			if moved[p.Link] {
				in.remeasure(p.Link, e.viewer, in.sendersRoster(p.Link)[e.viewer])
			}
		}
	}
}

// fillMeasured completes a new report, given the paths of the one that is held for the same viewer.
func (in *Intake) fillMeasured(r plan.Report, held []plan.Path) {
	for i := range r.Paths {
		if p := &r.Paths[i]; i < len(held) && held[i].Link == p.Link {
			p.MeasuredKbps, p.SoloKbps = held[i].MeasuredKbps, held[i].SoloKbps
		} else {
			rates := in.sendersRoster(p.Link)[r.Viewer]
			p.MeasuredKbps, p.SoloKbps = rates.Kbps, rates.SoloKbps
		}
	}
}
