package intake

import (
	"maps"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// A fan who has stopped watching during a fault sends no more reports. But its phone is not cut off if it reaches an edge:
//
//   - To hang up. The edge says so apart from its rosters, which also lose the silent connections that it gives up.
//   - To connect, and stay. The rosters show that, but only for the edge as a whole, since the locator moves even a dead connection to another link.
//     Nor do the first ones count after the edge has dialled the controller again, which list all its connections, dead or not.

// provenAfter is longer than an edge keeps a dead connection. One that ends sooner may have come through a link that flaps.
const provenAfter = time.Minute

// callers are the viewers that are connected to one edge.
type callers struct {
	links   map[plan.ViewerID]int           // on how many each is listed
	changed map[plan.ViewerID]bool          // those that were connected at the last Sweep or are now, but not both
	hungUp  map[plan.ViewerID]time.Duration // when each did, for as long as its last report may be held
	newAt   map[plan.ViewerID]time.Duration // when each connected during an outage, until provenAfter
	anew    bool                            // the edge has dialled again, and has yet to send a batch
}

func (in *Intake) callersOf(edge plan.EdgeID) *callers {
	if in.callers == nil {
		in.callers = map[plan.EdgeID]*callers{}
	}
	if in.callers[edge] == nil {
		in.callers[edge] = &callers{
			links: map[plan.ViewerID]int{}, changed: map[plan.ViewerID]bool{},
			hungUp: map[plan.ViewerID]time.Duration{}, newAt: map[plan.ViewerID]time.Duration{},
		}
	}
	return in.callers[edge]
}

// add takes in that a viewer has entered one of the edge's rosters or, with -1, has left one.
func (c *callers) add(viewer plan.ViewerID, links int) {
	before := c.links[viewer]
	if c.links[viewer] = before + links; before+links <= 0 {
		delete(c.links, viewer)
	}
	switch {
	case c.anew || before > 0 == (before+links > 0):
	case c.changed[viewer]:
		delete(c.changed, viewer)
	default:
		c.changed[viewer] = true
	}
}

// TakeGoodbyes takes in those of an edge.
func (in *Intake) TakeGoodbyes(now time.Duration, edge plan.EdgeID, m *proto.Goodbyes) {
	hungUp := in.callersOf(edge).hungUp
	for _, g := range m.List {
		if len(hungUp) < 2*proto.MaxGoodbyes { // all that the edge had kept, and what follows before a Sweep
			hungUp[g.Viewer] = now - max(0, g.Ago)
		}
	}
}

// saidGoodbye tells whether a viewer has hung up at the edge that brought its last report, since then. That may be taken in just after the news.
// Another edge's word does not count, since one that was paused cannot tell how old a goodbye is.
func (in *Intake) saidGoodbye(viewer plan.ViewerID, edge plan.EdgeID, reported time.Duration) bool {
	at, did := in.callersOf(edge).hungUp[viewer]
	return did && at > reported-2*plan.Slot
}

// releaseCallers takes out of the outages those who have hung up, or have connected again for provenAfter.
func (in *Intake) releaseCallers(now time.Duration) {
	connected := map[plan.ViewerID]time.Duration{}
	for edge, c := range in.callers {
		for viewer := range c.changed {
			if delete(c.newAt, viewer); c.links[viewer] > 0 && len(in.outages) > 0 {
				c.newAt[viewer] = now
			}
		}
		heard := in.edges[edge].Sent
		for viewer, at := range c.newAt {
			if heard-at >= provenAfter {
				connected[viewer] = max(connected[viewer], at)
				delete(c.newAt, viewer)
			}
		}
	}
	for _, o := range in.outages {
		o.Away = slices.DeleteFunc(o.Away, func(a Absence) bool {
			at, did := connected[a.Viewer]
			return did && at > o.Since || in.saidGoodbye(a.Viewer, o.Edge, o.Since)
		})
	}
	for _, c := range in.callers {
		clear(c.changed)
		maps.DeleteFunc(c.hungUp, func(_ plan.ViewerID, at time.Duration) bool { return now-at > 2*reportLife })
	}
}
