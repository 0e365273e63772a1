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

// Roster has every viewer that uses a link.
type Roster map[plan.ViewerID]Member

// Member is a viewer's last ticket, and the payload that its path was measured to carry, or zero.
type Member struct {
	Token string
	Kbps  plan.Kbps
}

func (c *control) shown(id plan.ViewerID, token string) {
	member := c.roster[id]
	member.Token = token
	c.roster[id] = member
}

// Roster returns a map that the caller may keep. It goes by each phone's newest connection, since an older one may be dead.
// A stock player may connect anew for each request, so its measurement stands until there is another.
func (l *Link) Roster() Roster {
	roster := l.control.roster
	for id, member := range roster {
		v := l.viewers[id]
		if v == nil || len(v.paths) == 0 {
			// A stock player may have no connection between its requests. A phone's last report may still call the path up, and
			// with no measurement the plan would go by its first guess.
			if v == nil || l.tickedAt >= v.player.goneAt && (member.Kbps == 0 || l.tickedAt >= v.returnsBy-returnsWithin+2*plan.Slot) {
				delete(roster, id)
			}
			continue
		}
		newest := v.paths[len(v.paths)-1]
		if kbps := newest.meter.Measured(); max(kbps-member.Kbps, member.Kbps-kbps) > member.Kbps/notableChange && (kbps > 0 || !newest.stock) {
			member.Kbps = kbps
			roster[id] = member
		}
	}
	return maps.Clone(roster)
}

// Since is what a controller that has an earlier roster lacks of this one, or nil. Those who have left come first, so that
// they make room in the controller's quota.
func (r Roster) Since(before Roster) *proto.Roster {
	var changes proto.Roster
	for viewer := range before {
		if r[viewer].Token == "" {
			changes.Tickets = append(changes.Tickets, proto.Ticket{Viewer: viewer})
		}
	}
	for viewer, m := range r {
		known := before[viewer]
		if known.Token != m.Token {
			changes.Tickets, known.Kbps = append(changes.Tickets, proto.Ticket{Viewer: viewer, Token: m.Token}), 0
		}
		if known.Kbps != m.Kbps {
			changes.Measurements = append(changes.Measurements, proto.Measurement{Viewer: viewer, Kbps: m.Kbps})
		}
	}
	if changes.Tickets == nil && changes.Measurements == nil {
		return nil
	}
	slices.SortFunc(changes.Tickets, func(a, b proto.Ticket) int {
		return cmp.Or(min(len(a.Token), 1)-min(len(b.Token), 1), cmp.Compare(a.Viewer, b.Viewer))
	})
	slices.SortFunc(changes.Measurements, func(a, b proto.Measurement) int { return cmp.Compare(a.Viewer, b.Viewer) })
	return &changes
}
