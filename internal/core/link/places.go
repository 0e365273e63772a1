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
// A viewer has one if the last plan gave it one, or if it has come from another edge and says that it was playing. A place counts for what its
// viewer is really sent, since a phone may take most from another link, or have nothing left to play. If that grows again, those whom the link
// admitted last wait again.

// takesSlots is the memory of that mean: two segments.
const takesSlots = 2 * plan.SegmentTime / plan.Slot

// placeLife is how long a viewer who is not watching keeps a place, as while its phone dials again.
const placeLife = plan.AwaySlots * plan.Slot

// seat is what a link knows of a viewer's place.
type seat struct {
	until time.Duration // it has one
	// refused says that the last plan had it waiting, or that the link has since found no room for it.
	refused bool
	links   int  // that it uses, by its last report; 0 before any
	idle    bool // likewise
	// admittedAt is when the link gave it its place, and 0 if a plan did.
	admittedAt time.Duration
	// sent is the playing time that it has been sent in this slot, and takes the mean of that.
	sent, takes time.Duration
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

// reviewPlaces ends a slot, and gives those that are free to the viewers who came first.
func (l *Link) reviewPlaces(now time.Duration) {
	for _, v := range l.viewers {
		v.seat.takes, v.seat.sent = v.seat.takes+(v.seat.sent-v.seat.takes)/takesSlots, 0
	}
	if !l.givesPlaces(now) {
		return
	}
	whole := room{kbps: l.wire.Bookable(100)}
	if l.Guest() && 2*l.wire.Kbps() < l.wire.Pace() { // it may be seeing only its share of the wire
		whole.kbps = l.wire.Pace().Payload()
	}
	if l.radio != nil {
		whole.air = l.radio.Usual()
	}
	free := room{whole.kbps - l.guest.others.LowestKbps - l.passes.awayKbps, whole.air}
	var others []*viewer
	for _, v := range l.viewers {
		switch s := &v.seat; {
		case !v.watches(now):
		case now < s.until && s.admittedAt > 0:
			others = append(others, v)
		case now < s.until:
			s.until, free = now+placeLife, l.without(free, v, s.takes)
		case v.playing && !s.refused:
			s.until, s.admittedAt, s.takes = now+placeLife, 0, v.wouldTake(now)
			free = l.without(free, v, s.takes)
		default:
			s.admittedAt, others = now, append(others, v)
		}
	}
	slices.SortFunc(others, func(a, b *viewer) int {
		return cmp.Or(cmp.Compare(a.seat.admittedAt, b.seat.admittedAt), cmp.Compare(a.cameAt, b.cameAt), cmp.Compare(a.id, b.id))
	})
	for _, v := range others {
		s, reserve := &v.seat, room{}
		if now >= s.until {
			s.takes, reserve = v.wouldTake(now), room{whole.kbps / plan.ReserveShare, whole.air / plan.ReserveShare}
		}
		left := l.without(free, v, s.takes)
		if s.until, s.refused = 0, left.kbps < reserve.kbps || left.air < reserve.air; s.refused {
			continue
		}
		if free = left; !v.mayHaveMoreLinks(now) {
			s.until = now + placeLife
		}
	}
}

// without takes off some room the place of a viewer who takes so much of a slot's playing time. Replays come in bursts, so most of it counts as all.
func (l *Link) without(r room, v *viewer, takes time.Duration) room {
	kbps := l.Ladder[0]
	if takes < plan.Slot*3/4 {
		kbps = kbps * plan.Kbps(takes.Milliseconds()) / plan.Kbps(plan.Slot.Milliseconds())
	}
	if r.kbps -= kbps; l.radio != nil {
		r.air -= plan.AirOf(kbps, l.soloOf(v.id))
	}
	return r
}

// wouldTake is the first guess for a viewer: an even part from each of its links.
func (v *viewer) wouldTake(now time.Duration) time.Duration {
	if v.mayHaveMoreLinks(now) {
		return plan.Slot / plan.MaxPaths
	}
	return plan.Slot / time.Duration(max(1, v.seat.links))
}

// mayHaveMoreLinks tells whether the viewer's first report here is still to come. A phone gives each of its links one in turn.
func (v *viewer) mayHaveMoreLinks(now time.Duration) bool {
	return v.seat.links == 0 && now <= v.cameAt+plan.MaxPaths*plan.Slot
}

func (v *viewer) watches(now time.Duration) bool {
	return now < v.expectedUntil || slices.ContainsFunc(v.paths, func(p *Path) bool { return p.wantsVideo(now) && !p.isScout() })
}
