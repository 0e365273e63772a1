package placement

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/topology"
)

// fitness says how well an edge could send. The lowest is the best.
type fitness int

const (
	fit        fitness = iota
	recovering         // it keeps its links, but gets more only if no edge is fit
	drained            // it is well, and operators want it empty, but not at the price of a stalled hall
	impaired           // it runs, and fails its phones
	leaving            // it is stopping, or knows of no video yet
	absent
)

const (
	// doubtFor is how long an edge seems impaired before it loses its links. If the cause is common, the others say so meanwhile.
	doubtFor = 2 * plan.Slot
	// An edge that has been unfit recovers for leastRest. An empty edge may only seem well, and each failure costs its phones a
	// handshake and some bitrate. So the rest doubles with each, up to mostRest, until the edge has been fit for that long.
	leastRest, mostRest = plan.GrantLife, time.Minute
	// Only phones can show that an edge which has failed them is mended, and they shun one that sent wrong bytes for desertedRest.
	desertedRest = 5 * plan.SegmentTime
	// leastDeserters is how many paths may fail at once through no fault of their edge.
	leastDeserters = 3
)

// health has each edge's history in this epoch.
type health map[plan.EdgeID]*history

type history struct {
	fitness fitness
	// It last seemed well at wellAt, and was last unfit at unfitAt.
	wellAt, unfitAt time.Duration
	rest            time.Duration // 0 if it has never been unfit
	deserted        bool          // since it last had a link while fit
}

// serves tells whether the edge's fans are well off until their links have moved.
func (h *history) serves() bool { return h.fitness != impaired && h.fitness != absent }

// review judges every edge.
func (h health) review(now time.Duration, in Input, turnouts []turnout) {
	byEdge, troubled, supplied := map[plan.EdgeID]turnout{}, 0, 0 // supplied is the lead of those edges over those that lag
	var hall turnout
	for _, t := range turnouts {
		byEdge[t.Edge], hall = byEdge[t.Edge].plus(t), hall.plus(t)
	}
	for _, id := range in.Topology.Edges() {
		e := in.Edges[id]
		if !e.Alive || e.Leaving || e.Drained || e.Overloaded || e.Lagging {
			troubled++
		}
		if e.Alive && e.Lagging {
			supplied--
		} else if e.Alive {
			supplied++
		}
	}
	for _, id := range in.Topology.Edges() {
		if h[id] == nil {
			h[id] = &history{wellAt: now}
		}
		phones, sends := byEdge[id]
		deserted := phones.left > max(phones.stayed, leastDeserters) || phones.choked(hall)
		switch e := in.Edges[id]; {
		case !e.Alive:
			h[id].seems(now, absent)
		case e.Leaving, e.Drained && (e.Deaf || e.Lagging || deserted):
			h[id].seems(now, leaving)
		case e.Drained:
			h[id].seems(now, drained)
		// A venue has room for the loss of one edge. To empty a second that is only overloaded would overload the rest.
		// If most lag, the origins or the cameras do.
		case e.Deaf, deserted, e.Overloaded && troubled == 1, e.Lagging && supplied >= 0:
			h[id].seems(now, impaired)
		default:
			h[id].seems(now, fit)
		}
		h[id].deserted = !(h[id].fitness == fit && sends) && h[id].fitness < leaving && (h[id].deserted || deserted)
		if deserted && h[id].fitness == impaired {
			h[id].rest = max(h[id].rest, desertedRest)
		}
	}
}

func (h *history) seems(now time.Duration, seen fitness) {
	if seen == fit {
		h.wellAt = now
	}
	switch {
	case seen == fit && now >= h.unfitAt+h.rest:
		h.fitness = fit
	case seen == fit, seen == impaired && now < h.wellAt+doubtFor:
		h.fitness = recovering
	default:
		if h.fitness < drained {
			h.rest = h.nextRest(now, seen)
		}
		h.fitness, h.unfitAt = seen, now
	}
}

func (h *history) nextRest(now time.Duration, seen fitness) time.Duration {
	if seen == leaving || seen == drained || now > h.unfitAt+h.rest+mostRest {
		return leastRest
	}
	return min(max(2*h.rest, leastRest), mostRest)
}

// turnout counts the phones that use a link at its sender, and those that have left for another edge, as when the sender serves wrong
// bytes or has lost its way to them. It cannot tell that itself. A link whose wire is dead has neither, since no edge reaches its phones.
type turnout struct {
	plan.Sender
	stayed, left int
	// used counts the links that have phones, and narrow those of them that carry under half of what the venue file says.
	used, narrow int
}

func (t turnout) plus(u turnout) turnout {
	return turnout{stayed: t.stayed + u.stayed, left: t.left + u.left, used: t.used + u.used, narrow: t.narrow + u.narrow}
}

// choked tells whether nearly all of an edge's links are narrow, and few others of the hall's. An edge's links lie all over the hall, so
// the fault is then in its own port.
func (t turnout) choked(hall turnout) bool {
	return t.narrow > 1 && 4*t.narrow > 3*t.used && 4*(hall.narrow-t.narrow) < hall.used-t.used
}

func narrow(s *plan.Status, venue *topology.Topology) bool {
	return !s.Unlocated && 2*s.DeclaredKbps < venue.Link(s.Link).Kbps || 2*s.Radio.Free < s.Radio.Declared
}

// turnouts has those of the links whose phones should by now be with their senders, as settled tells.
func turnouts(in Input, settled func(plan.LinkID) bool) []turnout {
	type tally struct{ stayed, left, narrow int }
	if len(in.Last) == 0 {
		return nil
	}
	byLink := make([]tally, int(in.Last[len(in.Last)-1].Link)+1)
	for i := range in.Reports {
		if in.Reports[i].Seal.DateMs == 0 { // another edge may have made it up
			continue
		}
		for _, p := range in.Reports[i].Paths {
			switch {
			case int(p.Link) >= len(byLink):
			case p.State == plan.Up:
				byLink[p.Link].stayed++
			case p.State == plan.Elsewhere:
				byLink[p.Link].left++
			}
		}
	}
	for i := range in.Links {
		if s := &in.Links[i]; int(s.Link) < len(byLink) && narrow(s, in.Topology) {
			byLink[s.Link].narrow = 1
		}
	}
	all := make([]turnout, 0, len(in.Last))
	for _, s := range in.Last {
		if !s.Pending && settled(s.Link) {
			t := byLink[s.Link]
			all = append(all, turnout{s, t.stayed, t.left, min(t.stayed, 1), min(t.stayed, t.narrow)})
		}
	}
	return all
}
