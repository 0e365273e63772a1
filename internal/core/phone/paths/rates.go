package paths

import (
	"cmp"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// These are what the paths carry together.

// Reach is what the paths that are not down carry together.
func (ps *Set) Reach() (kbps plan.Kbps) {
	for _, a := range ps.All {
		if a.Grade != Down {
			kbps += a.Kbps()
		}
	}
	return kbps
}

// Peak is reach, but for passing dips.
func (ps *Set) Peak() (kbps plan.Kbps) {
	for _, a := range ps.All {
		if a.Grade != Down {
			kbps += max(a.high, a.Kbps())
		}
	}
	return kbps
}

// Most is the best that a viewing can hope for: each path's peak, or else the rung that its link has room for, rounded up.
func (ps *Set) Most(now time.Duration, needs func(bitrate plan.Kbps) plan.Kbps) (kbps plan.Kbps) {
	ladder, sole := ps.Ladder(), ps.Sole(now)
	for _, a := range ps.All {
		switch room := plan.Rung((a.Status.Ceiling + proto.CeilingAt(1) - 1) / proto.CeilingAt(1)); {
		case a.Grade == Down, sole != nil && a != sole:
		case room < ladder.Top():
			kbps += min(max(a.high, a.Kbps()), needs(ladder[room]))
		default:
			kbps += max(a.high, a.Kbps())
		}
	}
	return max(1, kbps)
}

// Dependable is what the phone can count on, with a grant and a picture of some weight. A link that is short of room has its own
// ceiling for the phone's share, and little to give beyond that, however fast the path to it is.
func (ps *Set) Dependable(g plan.Grant, weigh func(plan.Kbps) plan.Kbps) (kbps plan.Kbps) {
	for _, a := range ps.All {
		switch {
		case a.Grade == Down:
		case a.Status.Jammed() || a.Status.Ceiling < proto.CeilingAt(g.Rung):
			kbps += min(a.Kbps(), weigh(g.On(a.Crosses))*3/2)
		default:
			kbps += a.Kbps()
		}
	}
	return max(1, kbps)
}

// Left is what remains of a grant if most of it, and most of the last segments' bytes, were on paths that are now down. Otherwise it is 0. A link that fails sends all its
// phones to its neighbours at once, before any ceiling can tell of it. So unless a link has room to spare, it counts only for the phone's share.
//
// If the phone can wait, a path that has only just fallen silent gets the time for one more repair by TCP.
func (ps *Set) Left(now time.Duration, canWait bool, g plan.Grant, weigh func(plan.Kbps) plan.Kbps) (kbps plan.Kbps) {
	var lost, all plan.Kbps
	var missed, brought int
	for _, a := range ps.All {
		share := g.On(a.Crosses)
		justSilent := a.IsConnected() && a.silentAt() <= now && now < a.silentAt()+proto.RepairTime*3/2
		switch all, brought = all+share, brought+a.lately; {
		case a.Grade == Down && !a.OnProbation() && (a.stops || canWait && justSilent): // most likely it has lost packets, and its link is well
		case a.Grade == Down:
			lost, missed = lost+share, missed+a.lately
		case a.Status.Ceiling == proto.NoCeiling:
			kbps += a.Kbps()
		default:
			kbps += min(a.Kbps(), weigh(max(share*3/2, ps.Ladder()[0])))
		}
	}
	if 2*lost <= all || 2*missed <= brought {
		return 0
	}
	return kbps
}

// Bring is about how many bytes of a key frame above the lowest rung could be had within some time, behind what is already queued on the paths.
func (ps *Set) Bring(within time.Duration) (bytes int) {
	for _, a := range ps.All {
		if a.Grade != Down && !a.Status.Jammed() && a.Status.Planned {
			bytes += a.Kbps().Bytes(max(within-max(0, a.Status.RoundTrip-a.leastRoundTrip), within/4))
		}
	}
	return bytes
}

// Nearest is the least round trip to any link that is not down, or 0.
func (ps *Set) Nearest() (roundTrip time.Duration) {
	for _, a := range ps.All {
		if a.Grade != Down {
			roundTrip = min(cmp.Or(roundTrip, a.leastRoundTrip), a.leastRoundTrip)
		}
	}
	return roundTrip
}

// Planned tells whether any link will begin a segment above the lowest rung. Paths that crawl beside better ones do not count for that.
func (ps *Set) Planned() bool {
	var kbps plan.Kbps
	for _, a := range ps.All {
		if a.Grade != Down && a.Status.Planned {
			kbps += a.Kbps()
		}
	}
	return kbps > 0 && (2*kbps >= ps.Reach() || kbps >= ps.Ladder()[0])
}

// Sole is the path that is to bring all of the video, or nil. An overloaded edge's time goes on writes, and each path that a phone uses takes
// its own. So if all its edges are overloaded and it is to give up rungs, which leaves the wires room, it uses the fit path that has most of its grant.
func (ps *Set) Sole(now time.Duration) (sole *Path) {
	share := func(a *Path) plan.Kbps { return a.Status.Granted.Grant.On(a.Crosses) }
	for i := range ps.All {
		switch a := ps.All[(i+int(ps.Config.Seed%12))%len(ps.All)]; { // phones differ on equal shares
		case a.Grade == Down:
		case !a.Status.Overloaded:
			return nil
		case sole == nil || a.Grade < sole.Grade || a.Grade == sole.Grade && share(a) > share(sole):
			sole = a
		}
	}
	if sole == nil {
		return nil
	}
	rung := min(ps.Granted(now).Grant.Rung, sole.ladder.Top())
	if sole.Status.Ceiling >= proto.CeilingAt(max(1, rung)) || sole.Kbps() <= 2*sole.ladder[rung] {
		return nil
	}
	return sole
}
