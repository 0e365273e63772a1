package phone

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// This is the only place where a phone chooses a rung. It takes the granted one, which is fair, unless its links say that they
// have no room for that at present, or it would keep its own fan waiting.

const (
	// startWithin is how long a fan who is waiting may wait for the bytes of a key frame, and for those ahead of them.
	startWithin = 45 * time.Millisecond
	// settleTime is how long after a tap or a move a viewer is in the steady state of promise 5. It then keeps to its
	// grant's floor. The loss of a path does not count: a phone cannot tell how old its cause is, and the plan follows it within two slots.
	settleTime = 4 * plan.SegmentTime
)

// Choice is a segment's rung, and how the phone came by it.
type Choice struct {
	Rung      plan.Rung
	bitrate   plan.Kbps // 0 if no link has told the ladder yet
	Requested time.Duration
	// Plan and GrantedRung are of the grant held at Requested, and zero if there was none.
	Plan        plan.ID
	GrantedRung plan.Rung
}

type chooser struct {
	rungs     int           // as in Config
	turn      proto.Ceiling // this phone's place among those that share a ceiling, at time zero
	settledAt time.Duration
}

func (c *chooser) disturb(now time.Duration) { c.settledAt = max(c.settledAt, now+settleTime) }

// top is the highest rung that the screen wants, and that there is.
func (c *chooser) top(ladder plan.Ladder) plan.Rung {
	return plan.Rung(max(1, min(len(ladder), cmp.Or(c.rungs, plan.MaxRungs))) - 1)
}

func (c *chooser) choose(now time.Duration, ps *paths, v *viewing, aim time.Duration) Choice {
	granted, ladder, inHand := ps.granted(now), ps.ladder(), v.inHand(now)
	choice, g := Choice{Requested: now, Plan: granted.Plan, GrantedRung: granted.Grant.Rung}, granted.Grant
	if ladder == nil {
		return choice
	}
	g.Rung = min(g.Rung, c.top(ladder))
	for _, a := range ps.all { // one link cannot have the phone ask the others for more than they have granted
		if told := a.status.Granted; a.grade != down && told.Plan.Epoch != 0 && now < told.Born+plan.GrantLife {
			g.Rung = min(g.Rung, told.Grant.Rung)
		}
	}
	rung := min(g.Rung, c.ceiling(now, ps, g, ladder[g.Rung]))
	switch {
	case !ps.planned():
		rung = 0
	case now >= c.settledAt:
		rung = steady(now, ps, v, g, rung, aim)
	case ps.bring(plan.SegmentTime) == 0: // every link is jammed
		rung = 0
	case inHand == 0:
		for rung > 0 && v.firstBytes(ladder[rung]) > ps.bring(startWithin) {
			rung--
		}
	case inHand < aim/3 || drains(now, ps, v, g, ladder[rung], aim):
		rung = max(0, rung-1)
	}
	choice.Rung, choice.bitrate = rung, ladder[rung]
	return choice
}

// steady is the rung of a viewer that has settled, whose links have room for some rung. It gives way down to the floor, which is
// promise 5, rather than drain its buffer.
//
// To keep to a floor that does not fit would be to stall. So a viewer that is running dry takes no more than its paths carry. Its links'
// ceilings also keep room to refill buffers, so it follows them under the floor only once it has stalled or, in a picture that is heavier
// than a step of the ladder, if one more segment at the floor would have it stall for about as long. A floor that is the base itself is only a precaution,
// and gives way sooner in such a picture, since a late step down has to be a long one.
func steady(now time.Duration, ps *paths, v *viewing, g plan.Grant, room plan.Rung, aim time.Duration) plan.Rung {
	ladder, inHand, floor := ps.ladder(), v.inHand(now), g.Floor()
	heavy := v.weight.of(ladder[floor]) > ladder[min(floor+1, ladder.Top())]
	if heavy && floor > room && floor == min(g.Base, g.Rung) && inHand < aim*3/4 {
		floor--
	}
	stalled := v.stalls+v.stalled(now) >= leaveAfter
	granted, carried := v.speed.Of(ladder[g.Rung]), ps.peak()
	share := granted * 11 / 10 // links are not booked to the full
	if carried < granted*7/8 { // the paths are fading faster than the plan follows, and their rates lag too
		carried = carried * 7 / 8
	}
	for least := -media.PartTime; floor > 0; floor-- {
		needs := v.needs(ladder[floor])
		wouldStall := heavy && needs > share && v.leftAfter(now, ladder[floor], share) < least
		pathsShort, linksShort := needs > carried && (stalled || inHand < aim/2), floor > room && (stalled || wouldStall)
		if !pathsShort && !linksShort {
			break
		}
		least = min(2*media.PartTime, aim/2) // it is under the floor now, so a stall would buy nothing, and parts come unevenly
	}
	rung := max(room, floor)
	for rung > floor && drains(now, ps, v, g, ladder[rung], aim) {
		rung--
	}
	return rung
}

// drains tells whether a segment at some bitrate would leave the viewing under two thirds of its aim in hand.
func drains(now time.Duration, ps *paths, v *viewing, g plan.Grant, bitrate plan.Kbps, aim time.Duration) bool {
	return v.leftAfter(now, bitrate, ps.dependable(g, &v.weight)) < aim*2/3
}

// leftAfter is what the viewing would have in hand once a segment at some bitrate had come at some rate.
func (v *viewing) leftAfter(now time.Duration, bitrate, rate plan.Kbps) time.Duration {
	return v.inHand(now) + plan.SegmentTime - max(1, rate).Time(v.needs(bitrate).Bytes(plan.SegmentTime))
}

// ceiling is the highest rung that the links have room for, each by its share of the grant. The share of a path that is down
// falls on the others, and counts as two rungs less unless one has room to spare. Phones take turns of some minutes at rounding up.
func (c *chooser) ceiling(now time.Duration, ps *paths, g plan.Grant, bitrate plan.Kbps) plan.Rung {
	var sum, shares proto.Ceiling
	roomy := slices.ContainsFunc(ps.all, func(a *path) bool {
		return a.grade == good && a.status.Ceiling == proto.NoCeiling && a.kbps() > bitrate
	})
	for _, a := range ps.all {
		share, ceiling := proto.Ceiling(g.On(a.crosses)), min(a.status.Ceiling, proto.CeilingAt(g.Rung))
		if a.grade == down && roomy {
			ceiling = proto.CeilingAt(g.Rung)
		} else if a.grade == down {
			ceiling = proto.CeilingAt(max(0, g.Rung-2))
		}
		sum, shares = sum+share*ceiling, shares+share
	}
	turn := (c.turn + proto.Ceiling(now/proto.MostBuffer)) % proto.CeilingAt(1)
	return plan.Rung((sum/max(shares, 1) + turn) / proto.CeilingAt(1))
}

// better tells whether a segment that plays after some lead should begin again by a new choice. That must take fewer bytes than
// going on, and be no later, supposing that the paths bring half of what they can. No bytes are thrown away while there is
// time in hand for a lost packet and many round trips, and no more than are saved while there is any.
func (choice Choice) better(than *segment, lead, inHand time.Duration, ps *paths) bool {
	begun := slices.ContainsFunc(than.parts[:], func(p part) bool { return p.Have != 0 })
	pressed := slices.ContainsFunc(ps.all, func(a *path) bool { return inHand <= proto.RepairTime+10*a.status.RoundTrip })
	if begun && !pressed && ps.planned() {
		return false
	}
	bytes, needs := (&segment{Choice: choice, weight: than.weight}).lacks(ps.reach() / 2)
	oldBytes, oldNeeds := than.lacks(ps.reach() / 2)
	whole, _ := (&segment{Choice: than.Choice, weight: than.weight}).lacks(1)
	if inHand > 0 && ps.planned() && whole-oldBytes > oldBytes-bytes {
		return false
	}
	refused := !than.parts[0].Whole && !ps.planned()
	return choice.Rung < than.Rung && (refused || bytes < oldBytes && needs <= max(lead-rescueLead, oldNeeds))
}
