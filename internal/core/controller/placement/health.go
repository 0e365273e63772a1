package placement

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/topology"
)

// An edge that is dead, hears no origin or has lost its phones has a fault of its own. One that looks slow may not: short origins make every edge
// look so, each at its own moment, and an edge that is given another's links looks slower for it. So the invariant is:
//
//	At most one live edge at a time is emptied for looking slow, from then until it has links again.

// fitness says how well an edge could send. The lowest is the best.
type fitness int

const (
	fit        fitness = iota
	recovering         // it has lately been unfit, or has no room: it keeps its links, but gets more only if no edge is fit
	overloaded         // it sheds links, but only to edges that are fit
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
	// Only phones can show that an edge which has failed them is mended, and they shun one that sent wrong bytes for unprovenRest.
	unprovenRest = 5 * plan.SegmentTime
	// refillTime is ample for a link to be moved to an edge that is fit again. One that gets none in that time is not needed.
	refillTime = 3 * callFor
	// An edge has room for one more link while it is under fullPercent busy, and for its part of another edge's under busyPercent.
	// One that has lacked room within busyFor may soon do so again.
	fullPercent, busyPercent, busyFor = 60, 40, 5 * plan.SegmentTime
	// leastDeserters is how many paths may fail at once through no fault of their edge.
	leastDeserters = 3
)

// health has each edge's history in this epoch.
type health map[plan.EdgeID]*history

type history struct {
	fitness fitness
	// It last seemed well at wellAt, and was last unfit at unfitAt.
	wellAt, unfitAt time.Duration
	// It has lately been busy until busyUntil, and short of processor time until strainedUntil.
	busyUntil, strainedUntil time.Duration
	rest                     time.Duration // 0 if it has never been unfit
	deserted                 bool          // since it last had a link while fit
	slow                     bool          // it is the one that is emptied for looking so
}

// serves tells whether the edge's fans are well off until their links have moved.
func (h *history) serves() bool { return h.fitness != impaired && h.fitness != absent }

// review judges every edge.
func (h health) review(now time.Duration, in Input, turnouts []turnout, excused excuses) {
	byEdge, all := map[plan.EdgeID]turnout{}, h.census(now, in, excused)
	var hall turnout
	for _, t := range turnouts {
		byEdge[t.Edge], hall = byEdge[t.Edge].plus(t), hall.plus(t)
	}
	for _, id := range in.Topology.Edges() {
		e := in.Edges[id]
		phones, sends := byEdge[id]
		maySlow := h[id].slow || all.slow == 0
		abandoned := !excused.deaf && !excused.slow && phones.abandoned() // phones also leave an edge for being slow
		broken := e.Deaf && !excused.deaf || abandoned
		deserted := abandoned || maySlow && !excused.deaf && (phones.abandoned() || !excused.slow && phones.choked(hall))
		failing := broken || deserted || (maySlow || e.Drained) && excused.lags(e)
		// Overload has all the same signs. If others are busy too, its links and their handshakes would only overload them in turn.
		if now < h[id].strainedUntil && all.busy > 1 {
			failing, deserted = false, false
		}
		switch {
		case !e.Alive:
			h[id].seems(now, absent)
		case e.Leaving, e.Drained && (failing || e.Deaf || e.Slow):
			h[id].seems(now, leaving)
		case e.Drained:
			h[id].seems(now, drained)
		case failing:
			h[id].seems(now, impaired)
		case e.Overloaded && all.troubled == 1 && maySlow: // a venue has room for the loss of one edge
			h[id].seems(now, overloaded)
		default:
			h[id].seems(now, fit)
		}
		emptied := h[id].fitness == overloaded || h[id].fitness == impaired
		refilling := h[id].fitness == recovering || h[id].fitness == fit && !sends && now < h[id].unfitAt+h[id].rest+refillTime
		h[id].slow = maySlow && emptied && !broken || h[id].slow && refilling
		if count(&all.slow, h[id].slow); e.reaches(fullPercent) {
			h[id].fitness = max(h[id].fitness, recovering)
		}
		h[id].deserted = !(h[id].fitness == fit && sends) && h[id].fitness < leaving && (h[id].deserted || deserted)
		if deserted && h[id].fitness == impaired || h[id].fitness == overloaded {
			h[id].rest = max(h[id].rest, unprovenRest)
		}
	}
}

func (e Edge) reaches(percent int) bool { return e.Overloaded || e.BusyPercent >= percent }

// census counts the edges in each state.
type census struct{ busy, troubled, slow int }

func (h health) census(now time.Duration, in Input, excused excuses) (all census) {
	for _, id := range in.Topology.Edges() {
		e := in.Edges[id]
		if h[id] == nil {
			h[id] = &history{wellAt: now}
		}
		if e.Alive && e.reaches(100) {
			h[id].strainedUntil = now + busyFor
		}
		if e.Alive && e.reaches(busyPercent) {
			h[id].busyUntil = now + busyFor
		}
		count(&all.slow, e.Alive && h[id].slow)
		count(&all.busy, now < h[id].busyUntil)
		count(&all.troubled, !e.Alive || e.Leaving || e.Drained || e.Overloaded || e.Slow || excused.lags(e))
	}
	return all
}

func (h *history) seems(now time.Duration, seen fitness) {
	if seen == fit {
		h.wellAt = now
	}
	switch {
	case seen == fit && now >= h.unfitAt+h.rest:
		h.fitness = fit
	case seen == fit, (seen == impaired || seen == overloaded) && now < h.wellAt+doubtFor:
		h.fitness = recovering
	default:
		if h.fitness <= recovering {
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
	// leftUnsealed are by the word of another edge, which may have made them up. connected are by the sender's.
	leftUnsealed, connected int
	// used counts the links that have phones, and narrow those of them that serve only the lowest rung, carry under half of what the venue file says, or
	// most of whose paths carry under a quarter of their first guess.
	used, narrow int
}

func (t turnout) plus(u turnout) turnout {
	return turnout{t.Sender, t.stayed + u.stayed, t.left + u.left, t.leftUnsealed + u.leftUnsealed, t.connected + u.connected, t.used + u.used, t.narrow + u.narrow}
}

// abandoned tells whether an edge's phones have left it. Those with no seal count only if it has none at all, so a liar can empty no edge that serves anybody.
func (t turnout) abandoned() bool {
	return t.left > max(t.stayed, leastDeserters) || t.connected == 0 && t.leftUnsealed > 0
}

// choked tells whether nearly all of an edge's links are narrow, and few others of the hall's. An edge's links lie all over the hall, so
// the fault is then in its own port.
func (t turnout) choked(hall turnout) bool {
	return t.narrow > 1 && 4*t.narrow > 3*t.used && 4*(hall.narrow-t.narrow) < hall.used-t.used
}

func narrow(s *plan.Status, venue *topology.Topology) bool {
	return s.LowestOnly || !s.Unlocated && 2*s.DeclaredKbps < venue.Link(s.Link).Kbps || 2*s.Radio.Free < s.Radio.Declared
}

// turnouts has those of the links whose phones should by now be with their senders, as settled tells.
func turnouts(in Input, settled func(plan.LinkID) bool) []turnout {
	type tally struct {
		stayed, left, leftUnsealed, phones, poor, narrow int
		spoken                                           bool // its sender has told of it
	}
	if len(in.Last) == 0 {
		return nil
	}
	byLink := make([]tally, int(in.Last[len(in.Last)-1].Link)+1)
	for i := range in.Reports {
		r := &in.Reports[i]
		for _, p := range r.Paths {
			switch {
			case int(p.Link) >= len(byLink), r.Arriving && p.State == plan.Elsewhere: // a newcomer dials any edge first
			case r.Seal.DateMs == 0:
				count(&byLink[p.Link].leftUnsealed, p.State == plan.Elsewhere)
			case p.State == plan.Up:
				if byLink[p.Link].stayed++; p.Poor() {
					byLink[p.Link].poor++
				}
			case p.State == plan.Elsewhere:
				byLink[p.Link].left++
			}
		}
	}
	for link, dealt := range in.Dealt {
		if int(link) < len(byLink) {
			byLink[link].stayed, byLink[link].poor = byLink[link].stayed+dealt.Sealed, byLink[link].poor+dealt.Poor
		}
	}
	for i := range in.Links {
		if s := &in.Links[i]; int(s.Link) < len(byLink) {
			byLink[s.Link].phones, byLink[s.Link].spoken = s.Phones, true
			count(&byLink[s.Link].narrow, narrow(s, in.Topology))
		}
	}
	all := make([]turnout, 0, len(in.Last))
	for _, s := range in.Last {
		if !s.Pending && settled(s.Link) {
			t := byLink[s.Link]
			if 2*t.poor > t.stayed {
				t.narrow = 1
			}
			if !t.spoken {
				t.leftUnsealed = 0
			}
			all = append(all, turnout{s, t.stayed, t.left, t.leftUnsealed, t.phones, min(t.stayed, 1), min(t.stayed, t.narrow)})
		}
	}
	return all
}
