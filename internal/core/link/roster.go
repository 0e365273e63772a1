package link

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// A batch is one slot's news, and a controller can do without one. What lasts is in the roster: who uses the link, and
// what their paths were measured to carry. Each connection to a controller is sent what it lacks of the newest roster, so
// a new one gets all of it with its first batch, and a path that has not changed costs nothing.

// A measurement enters the roster once it differs by over one part in notableChange from the one that is there. An
// estimate moves a little with every segment, and neighbouring rungs are far further apart than this.
const notableChange = 16

// Roster has every viewer that uses a link.
type Roster map[plan.ViewerID]Member

// Member is a viewer's last ticket, and the payload that its path was measured to carry, or zero.
type Member struct {
	Token string
	Kbps  plan.Kbps
}

type member struct {
	Member
	shownAt time.Duration
}

// Shown notes a ticket that has been checked.
func (l *Link) Shown(now time.Duration, id plan.ViewerID, token string) {
	m := l.control.members[id]
	if m == nil {
		m = &member{}
		l.control.members[id] = m
	}
	m.Token, m.shownAt = token, now
}

// Roster returns a map that the caller may keep. A stock player has no path between its requests, so a viewer also stays
// for as long after its ticket was shown as the link reports for such a player.
func (l *Link) Roster(now time.Duration) Roster {
	roster := make(Roster, len(l.control.members))
	for id, m := range l.control.members {
		var paths []*Path
		if v := l.viewers[id]; v != nil {
			paths = v.paths
		}
		if len(paths) == 0 && now-m.shownAt > reportFor {
			delete(l.control.members, id)
			continue
		}
		if kbps := measured(paths, l.players[id]); max(kbps-m.Kbps, m.Kbps-kbps) > m.Kbps/notableChange {
			m.Kbps = kbps
		}
		roster[id] = m.Member
	}
	return roster
}

// measured goes by a phone's newest connection, since an older one may be dead, or else by a stock player's last download.
func measured(paths []*Path, stock *player) plan.Kbps {
	for _, p := range slices.Backward(paths) {
		if !p.stock {
			return p.meter.Measured()
		}
	}
	if stock != nil {
		return stock.measured
	}
	return 0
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
