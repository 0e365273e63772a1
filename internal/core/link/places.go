package link

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Plans say who has a place. A link that served all alike whenever it had none would let those who wait stall everybody. The invariant is:
//
//	With no plan, a viewer who has a place keeps it, and any other gets one only if the link has room for it beside them.
//
// A viewer has one if the last plan or the link gave it one, or if it has come from another edge and says that it was playing.

// placeLife is how long a viewer who is not watching keeps a place, as while its phone dials again.
const placeLife = plan.AwaySlots * plan.Slot

// seat is what a link knows of a viewer's place.
type seat struct {
	until time.Duration // it has one
	// refused says that the last plan had it waiting, or that the link has since found no room for it.
	refused bool
	links   int // that it uses, by its last report; 0 before any
}

// room is a part of a link: of its wire, and of its time if it is a radio.
type room struct {
	kbps plan.Kbps
	air  plan.Air
}

// givesPlaces tells whether no plan does.
func (l *Link) givesPlaces(now time.Duration) bool { return !l.planned(now) && !l.sentElsewhere(now) }

func (l *Link) refusesPlace(now time.Duration, v *viewer) bool {
	return v.seat.refused && l.givesPlaces(now)
}

// reviewPlaces gives those that are free to the viewers who came first.
func (l *Link) reviewPlaces(now time.Duration) {
	if !l.givesPlaces(now) {
		return
	}
	free := room{kbps: plan.ForPlaces(l.wire.Bookable(100)) - l.guest.others.LowestKbps - l.passes.awayKbps}
	if l.radio != nil {
		free.air = plan.ForPlaces(l.radio.Usual())
	}
	var others []*viewer
	for _, v := range l.viewers {
		switch {
		case !v.watches(now):
		case now < v.seat.until || v.playing && !v.seat.refused:
			v.seat.until, free = now+placeLife, l.without(now, free, v)
		default:
			others = append(others, v)
		}
	}
	slices.SortFunc(others, func(a, b *viewer) int { return cmp.Or(cmp.Compare(a.cameAt, b.cameAt), cmp.Compare(a.id, b.id)) })
	for _, v := range others {
		left := l.without(now, free, v)
		if v.seat.refused = left.kbps < 0 || left.air < 0; v.seat.refused {
			continue
		}
		if free = left; !v.mayHaveMoreLinks(now) {
			v.seat.until = now + placeLife
		}
	}
}

// without takes a viewer's place off some room. A phone takes an even part of the lowest rung from each of its links.
func (l *Link) without(now time.Duration, r room, v *viewer) room {
	kbps := l.Ladder[0] / plan.Kbps(max(1, v.seat.links))
	if v.mayHaveMoreLinks(now) {
		kbps /= plan.MaxPaths
	}
	if r.kbps -= kbps; l.radio != nil {
		r.air -= plan.AirOf(kbps, l.soloOf(v.id))
	}
	return r
}

// mayHaveMoreLinks tells whether the viewer's first report here is still to come. A phone gives each of its links one in turn.
func (v *viewer) mayHaveMoreLinks(now time.Duration) bool {
	return v.seat.links == 0 && now <= v.cameAt+plan.MaxPaths*plan.Slot
}

func (v *viewer) watches(now time.Duration) bool {
	return now < v.expectedUntil || slices.ContainsFunc(v.paths, func(p *Path) bool { return p.wantsVideo(now) && !p.isScout() })
}
