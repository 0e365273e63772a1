package judge

import (
	"math"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// hall routes the most of its seats' demands that its links and paths can carry. A seat gets more from a full link by
// having another seat of that link take as much from elsewhere, and so on to a link with room.
type hall struct {
	seats []seat
	links []hallLink
}

type seat struct {
	unmet plan.Kbps
	alone plan.Kbps // what it could have with the hall to itself
	paths []*hallPath
	hops  int // of the nearest link on whose path it has room
}

type hallLink struct {
	room  plan.Kbps
	paths []*hallPath
	hops  int // how many seats must move to make room here
	tried int // how many of its paths have nothing more to give in this round
}

type hallPath struct {
	seat, link int
	used, room plan.Kbps
}

const unreachable = math.MaxInt

// payloadShare is the part of a rate on the wire that the optimum may use.
const payloadShare = 0.95

func payload(wire plan.Kbps) plan.Kbps { return plan.Kbps(payloadShare * float64(wire)) }

// everyEdgeIsDown is the only way in which edges' faults change the optimum.
func everyEdgeIsDown(s *scenario.Scenario, t float64) bool {
	well := s.Edges
	for _, i := range s.EdgeFaults() {
		if s.Events[i].InForce(t) {
			well--
		}
	}
	return s.Edges > 0 && well == 0
}

func hallAt(s *scenario.Scenario, t float64, watching []demand) *hall {
	h := &hall{seats: make([]seat, len(watching)), links: make([]hallLink, len(s.Links))}
	if !everyEdgeIsDown(s, t) {
		for l := range h.links {
			h.links[l].room = payload(s.RateAt(plan.LinkID(l), t))
		}
	}
	for i, d := range watching {
		for name, ceiling := range s.PathsAt(d.viewer, t) {
			l, _ := s.LinkID(name)
			path := &hallPath{seat: i, link: int(l), room: payload(ceiling)}
			h.seats[i].paths = append(h.seats[i].paths, path)
			h.seats[i].alone += min(path.room, h.links[l].room)
			h.links[l].paths = append(h.links[l].paths, path)
		}
	}
	return h
}

// route meets all the demand that can be met, and returns how much that added.
func (h *hall) route() (added plan.Kbps) {
	for {
		h.countHops()
		before := added
		for i := range h.seats {
			got := h.draw(&h.seats[i], h.seats[i].unmet)
			h.seats[i].unmet -= got
			added += got
		}
		if added == before {
			return added
		}
	}
}

// countHops searches outwards from the links that have room.
func (h *hall) countHops() {
	var queue []*hallLink
	for l := range h.links {
		link := &h.links[l]
		link.hops, link.tried = unreachable, 0
		if link.room > 0 {
			link.hops, queue = 0, append(queue, link)
		}
	}
	for i := range h.seats {
		h.seats[i].hops = unreachable
	}
	for ; len(queue) > 0; queue = queue[1:] {
		for _, in := range queue[0].paths {
			mover := &h.seats[in.seat]
			if in.room == 0 || mover.hops != unreachable {
				continue
			}
			mover.hops = queue[0].hops
			for _, out := range mover.paths {
				if link := &h.links[out.link]; out.used > 0 && link.hops == unreachable {
					link.hops, queue = mover.hops+1, append(queue, link)
				}
			}
		}
	}
}

// draw puts up to want more on the seat's nearest links.
func (h *hall) draw(s *seat, want plan.Kbps) (got plan.Kbps) {
	for _, path := range s.paths {
		if link := &h.links[path.link]; link.hops == s.hops && s.hops != unreachable {
			more := h.vacate(link, min(want-got, path.room))
			path.used, path.room, got = path.used+more, path.room-more, got+more
		}
	}
	return got
}

// vacate takes up to want of the link, from its room or from seats that can move nearer to some.
func (h *hall) vacate(link *hallLink, want plan.Kbps) plan.Kbps {
	got := min(want, link.room)
	link.room -= got
	for got < want && link.hops > 0 && link.tried < len(link.paths) {
		path := link.paths[link.tried]
		if mover := &h.seats[path.seat]; mover.hops == link.hops-1 {
			moved := h.draw(mover, min(want-got, path.used))
			path.used, path.room, got = path.used-moved, path.room+moved, got+moved
		}
		if got < want {
			link.tried++
		}
	}
	return got
}

// short tells, after route, which seats some best routing leaves under their demand: those that are, and those whose
// place one of them could take.
func (h *hall) short() []bool {
	short, contested := make([]bool, len(h.seats)), make([]bool, len(h.links))
	var queue []int
	for i := range h.seats {
		if short[i] = h.seats[i].unmet > 0; short[i] {
			queue = append(queue, i)
		}
	}
	for ; len(queue) > 0; queue = queue[1:] {
		for _, path := range h.seats[queue[0]].paths {
			if path.room == 0 || contested[path.link] {
				continue
			}
			contested[path.link] = true
			for _, rival := range h.links[path.link].paths {
				if rival.used > 0 && !short[rival.seat] {
					short[rival.seat], queue = true, append(queue, rival.seat)
				}
			}
		}
	}
	return short
}
