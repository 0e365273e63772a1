package link

import (
	"maps"

	old "github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A measurement enters the roster once it differs by over one part in notableChange from the one that is there. An
// estimate moves a little with every part, and neighbouring rungs are far further apart than this.
const notableChange = 16

// Roster has every viewer that uses a link, and what its path was measured to carry.
type Roster = old.Roster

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
			if v == nil || l.tickedAt >= v.player.goneAt { // a stock player may have no connection between its requests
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
