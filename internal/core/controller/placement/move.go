package placement

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/hold"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// No edge can tell whether a link's phones reach it, so a link goes, and stays, only where its phones are seen to be.
//
// A link whose sender still serves it moves in the stages of plan.Stage. Its phones first connect to the next edge. If most of them
// do not, the move is called off, which has cost them nothing, and that edge is barred from the link for a while. So is a sender that
// most of the link's phones have left.

const (
	// callFor is how long phones have to connect. It allows for one lost SYN.
	callFor = 6 * plan.Slot
	// The phones of one link in callShare, or of leastCalls, may be called at a time. That bounds the handshakes and the second connections.
	callShare, leastCalls = 12, 4
	// The leader grants each viewer of a radio that moves, so a large venue calls only mostCalls.
	mostCalls = 64
	// Where one edge has more than a third of the hall, so many rounds of calls must still empty it, or one that is stopping runs out of time.
	mostRounds = 4
)

// moves has each link's history in this epoch, if there is any.
type moves map[plan.LinkID]*linkHistory

type linkHistory struct {
	calledAt time.Duration // when its phones were last called to another edge
	deserted int           // in how many plans in a row
	barred   map[plan.EdgeID]*hold.Hold
}

func (ms moves) of(now time.Duration, link plan.LinkID) *linkHistory {
	if ms[link] == nil {
		ms[link] = &linkHistory{calledAt: now, barred: map[plan.EdgeID]*hold.Hold{}}
	}
	return ms[link]
}

func (h *linkHistory) bar(now time.Duration, edge plan.EdgeID) {
	if h.barred[edge] == nil {
		h.barred[edge] = &hold.Hold{}
	}
	h.barred[edge].Review(now, true)
}

func (h *linkHistory) bars(edge plan.EdgeID) bool {
	return h != nil && h.barred[edge] != nil && h.barred[edge].On()
}

// review lifts the bars whose time is up, and bars the senders that have been deserted for doubtFor.
func (ms moves) review(now time.Duration, turnouts []turnout) {
	for _, h := range ms {
		for _, bar := range h.barred {
			bar.Review(now, false)
		}
	}
	for _, t := range turnouts {
		if t.left > t.stayed {
			h := ms.of(now, t.Link)
			if h.deserted++; h.deserted > int(doubtFor/plan.Slot) {
				h.bar(now, t.Edge)
			}
		} else if h := ms[t.Link]; h != nil {
			h.deserted = 0
		}
	}
}

// stage replaces each wanted sender by the next step towards it, where the link has one that still serves.
func (p *Placer) stage(now time.Duration, in Input, senders plan.Senders) {
	alive := 0
	for _, e := range in.Edges {
		count(&alive, e.Alive)
	}
	calls := max(leastCalls, min(1+len(senders)/callShare, mostCalls), 1+len(senders)/(mostRounds*max(alive, 1)))
	for _, last := range in.Last {
		if last.Stage == plan.Calling {
			calls--
		}
	}
	for i, wanted := range senders {
		last, known := in.Last.Of(wanted.Link)
		if !known || last.Pending || last.Edge == wanted.Edge || !in.Topology.MayServe(last.Edge, last.Link) || !p.health[last.Edge].serves() {
			continue
		}
		senders[i] = p.moves.step(now, in, last, wanted, p.health[wanted.Edge].deserted, p.handovers.released(now, in, last))
		if last.Stage == plan.Steady && senders[i].Stage == plan.Calling {
			if calls--; calls < 0 {
				senders[i].Stage = plan.Steady
			}
		}
	}
}

// step is the next one from a link's last sender towards another. doubted says that phones have deserted that one, and released
// that the last holds no grants any more.
func (ms moves) step(now time.Duration, in Input, last, wanted plan.Sender, doubted, released bool) plan.Sender {
	h, called := ms.of(now, last.Link), last.Stage != plan.Steady && last.Backup == wanted.Edge
	if !called {
		h.calledAt = now
	}
	arrived, all := in.Arrived(last.Link, wanted.Edge, doubted)
	next, late := plan.Sender{Link: last.Link, Edge: last.Edge, Backup: wanted.Edge, Stage: plan.Calling}, now >= h.calledAt+callFor
	switch {
	case called && last.Stage == plan.Final && (released || late):
		return wanted
	case 8*arrived >= 7*all || late && (2*arrived > all || in.Edges[last.Edge].Leaving): // the rest have one more slot
		next.Stage = plan.Final
	case late:
		h.bar(now, wanted.Edge)
		next.Backup, next.Stage = wanted.Backup, plan.Steady
	}
	return next
}
