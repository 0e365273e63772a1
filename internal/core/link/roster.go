package link

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// A batch is one slot's news, and a controller can do without one. What lasts is in the roster: who uses the link, and
// what their paths were measured to carry. Each connection to a controller is sent what it lacks of the newest roster, so
// a new one gets all of it with its first batch, and a path that has not changed costs nothing.

// A measurement enters the roster once it differs by over one part in notableChange from the one that is there. An
// estimate moves a little with every part, and neighbouring rungs are far further apart than this.
const notableChange = 16

// Roster has every viewer that uses a link, with what is known of its path.
type Roster map[plan.ViewerID]plan.Rates

func (r Roster) join(id plan.ViewerID) {
	if _, listed := r[id]; !listed {
		r[id] = plan.Rates{}
	}
}

// Roster returns a map that the caller may keep.
func (l *Link) Roster() Roster {
	if !l.control.reviewed {
		l.reviewRoster()
	}
	l.control.reviewed = false
	return maps.Clone(l.control.roster)
}

// reviewRoster goes by each phone's newest connection, since an older one may be dead.
// A client's viewer may connect anew for each request, so its measurement stands until there is another.
func (l *Link) reviewRoster() {
	roster := l.control.roster
	for id, listed := range roster {
		v := l.viewers[id]
		if v == nil || len(v.paths) == 0 {
			// A client's viewer may have no connection between its requests. A phone's last report may still call the path up, and
			// with no measurement the plan would go by its first guess.
			if v == nil || l.tickedAt >= v.expectedUntil && (listed.Kbps == 0 || l.tickedAt >= v.Seat.HungUpAt+2*plan.Slot) {
				delete(roster, id)
			}
			continue
		}
		newest := &v.paths[len(v.paths)-1].sched
		if kbps := newest.Rate.Measured(l.tickedAt); notable(listed.Kbps, kbps) && (kbps > 0 || newest.IsPhone()) {
			listed.Kbps = kbps
		}
		if kbps := newest.Rate.SoloKbps().Payload(); l.estimator.OnWiFi() && notable(listed.SoloKbps, kbps) {
			listed.SoloKbps = kbps
		}
		roster[id] = listed
	}
}

func notable(was, is plan.Kbps) bool { return max(is-was, was-is) > was/notableChange }

// Since is what a controller that has an earlier roster lacks of this one, or nil.
func (r Roster) Since(before Roster) *proto.Roster {
	var changes proto.Roster
	for viewer := range before {
		if _, stays := r[viewer]; !stays {
			changes.Left = append(changes.Left, viewer)
		}
	}
	for viewer, rates := range r {
		told, known := before[viewer]
		if !known {
			changes.Joined = append(changes.Joined, viewer)
		}
		if told != rates {
			changes.Measurements = append(changes.Measurements, proto.Measurement{Viewer: viewer, Kbps: rates.Kbps, SoloKbps: rates.SoloKbps})
		}
	}
	if len(changes.Left)+len(changes.Joined)+len(changes.Measurements) == 0 {
		return nil
	}
	slices.Sort(changes.Left)
	slices.Sort(changes.Joined)
	slices.SortFunc(changes.Measurements, func(a, b proto.Measurement) int { return cmp.Compare(a.Viewer, b.Viewer) })
	return &changes
}
