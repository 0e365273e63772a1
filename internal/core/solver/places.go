package solver

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A place is the lowest rung on a link. Where phones may have to change edge, two kinds of room are given to no newcomer:
//
//   - The reserve. A change of edge costs the wire handshakes and a short gap. At the lowest rung there is nothing to shed, so buffers pay for
//     that, and only room on the wire refills them. Those who have places may use it, so a small dip in the link's offer costs none.
//   - The places of viewers who have only just lost them, as while a phone looks for an edge that it can reach.
//
// A viewer who is away for longer, as at an edge that is cut off from the controllers, loses its place but not its tenure. If it returns
// still playing, it is the last to come who give way.

// recallSlots is for how long: a minute.
const recallSlots = 120

// place is what is remembered of a viewer's.
type place struct {
	link   plan.LinkID
	slots  uint8 // for which it is still kept
	tenure uint8 // slots since it was given, up to about two minutes
}

// absence is the place of a viewer who lost it for want of a path or a report, and the slot in which that was.
type absence struct {
	tenure uint8
	slot   uint64
}

// noteAbsences follows the reading of the viewers. It does nothing unless a link has lately turned somebody away.
func (s *Solver) noteAbsences(slot uint64, reports []plan.Report, last []plan.Grant) {
	h := &s.history
	maps.DeleteFunc(h.absent, func(_ plan.ViewerID, a absence) bool { return slot-a.slot > recallSlots })
	if h.turnedAway.Swap(false) {
		h.fullUntil = slot + recallSlots
	}
	if slot >= h.fullUntil && len(h.before) > 0 {
		return
	}
	before, i := past{remembered: h.before}, 0
	for _, g := range last {
		for i < len(reports) && reports[i].Viewer < g.Viewer {
			i++
		}
		if g.Waiting || i < len(reports) && reports[i].Viewer == g.Viewer && s.viewers[s.places[i]].top != none {
			continue
		}
		var m memory
		if before.of(g.Viewer, &m, s.ladder); m.paths > 0 || len(h.before) == 0 && len(reports) > 0 { // or else it is on a radio
			h.absent[g.Viewer] = absence{m.place.tenure, slot}
		}
	}
}

// readPlace is given the viewer's split in the last plan. One that is away and has no path is left with its place's link first.
func (s *Solver) readPlace(slot uint64, v *viewer, m *memory, shares []plan.Share) {
	p := &m.place
	if len(shares) > 0 {
		*p = place{shares[0].Link, plan.AwaySlots, min(p.tenure, math.MaxUint8-1) + 1}
	}
	if v.kept != none {
		return
	}
	if p.slots = max(p.slots, 1) - 1; p.slots == 0 {
		p.tenure = 0
	}
	if a, was := s.history.absent[m.viewer]; was && v.top != none && v.stage != starting {
		p.tenure, v.kept = uint8(min(uint64(a.tenure)+1+slot-a.slot, math.MaxUint8)), 0
		s.readWish(v, nil)
	} else if l := s.index[p.link] - 1; p.slots > 0 && l >= 0 && s.links[l].movable {
		if v.stage = away; v.paths == 0 {
			v.link[0] = uint16(l)
		}
	}
}

// offerHolders offers the lowest rung to those who had places. If a link has no room for all of its own, the last to come are the
// first to go. A crowd's arrival itself lowers a link's offer, and must not cost those who were watching their places.
func (n *sector) offerHolders(holders []int32) {
	for i := range n.links {
		n.links[i].heldKbps = 0
	}
	for _, i := range holders {
		v := &n.viewers[i]
		for p := range v.paths {
			n.links[v.link[p]].heldKbps += int64(v.wish[p]) * int64(n.rate[v.speed][0]) / int64(max(1, n.rate[v.speed][v.kept]))
		}
	}
	if slices.ContainsFunc(n.links, func(l link) bool { return l.heldKbps > l.roomKbps }) {
		slices.SortStableFunc(holders, func(a, b int32) int { return cmp.Compare(n.standings[b].seniority, n.standings[a].seniority) })
	}
	for _, i := range holders {
		n.offer(i)
	}
}

// readmit offers the lowest rung to those of the newcomers who were only away, and returns the others.
func (n *sector) readmit(newcomers []int32) []int32 {
	defer n.insist(0)
	return slices.DeleteFunc(newcomers, func(i int32) bool {
		returns := n.viewers[i].stage == away
		if returns {
			n.offer(i)
		}
		return returns
	})
}

// reserve takes both kinds of room off the links.
func (n *sector) reserve(absent []int32) {
	for i := range n.links {
		n.links[i].reserve(n.links[i].capacityKbps / plan.ReserveShare)
	}
	for _, i := range absent {
		v := &n.viewers[i]
		n.links[v.link[0]].reserve(int64(n.need(v)))
	}
}

func (l *link) reserve(kbps int64) {
	if kbps = min(kbps, l.roomKbps); l.movable {
		l.roomKbps, l.reservedKbps = l.roomKbps-kbps, l.reservedKbps+kbps
	}
}

// release gives it back for higher rungs, unless somebody waits for the link.
func (n *sector) release() {
	for i := range n.links {
		if l := &n.links[i]; l.closedAt[strained] == never {
			l.roomKbps += l.reservedKbps
		}
	}
}
