package scenario

import (
	"cmp"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// index makes the questions cheap. Its lists hold positions in Events, in order.
type index struct {
	links    map[string]plan.LinkID
	feeds    map[string]Feed
	byViewer [][]int
	byLink   [][]int
	faults   []int
	ofEdges  []int
	viewings []Viewing
}

func (s *Scenario) index() *index {
	s.once.Do(func() {
		x := index{
			links: map[string]plan.LinkID{}, feeds: map[string]Feed{},
			byViewer: make([][]int, len(s.Viewers)), byLink: make([][]int, len(s.Links)),
		}
		for i, link := range s.Links {
			x.links[link.ID] = plan.LinkID(i)
		}
		for _, feed := range s.Feeds {
			x.feeds[feed.ID] = feed
		}
		for i, e := range s.Events {
			if !e.IsFault() {
				x.byViewer[e.Viewer] = append(x.byViewer[e.Viewer], i)
				continue
			}
			x.faults = append(x.faults, i)
			if link, ok := x.links[e.Node]; ok {
				x.byLink[link] = append(x.byLink[link], i)
			} else if s.IsEdge(e.Node) {
				x.ofEdges = append(x.ofEdges, i)
			}
		}
		for _, events := range x.byViewer {
			x.addViewings(s, events)
		}
		s.built = x
	})
	return &s.built
}

func (x *index) addViewings(s *Scenario, events []int) {
	open := false
	for _, i := range events {
		e := s.Events[i]
		if e.Do == Move || e.AtS > s.DurationS {
			continue
		}
		w := Viewing{Viewer: e.Viewer, Event: i, Feed: x.feeds[e.Feed], TapS: e.AtS, EndS: s.DurationS, Speed: cmp.Or(e.Speed, 1)}
		if e.Do == Seek {
			last := x.viewings[len(x.viewings)-1]
			w.Seek, w.Rough, w.BackS, w.Feed = true, e.Rough, e.BackS, cmp.Or(w.Feed, last.Feed)
			w.Rewound = !open || last.Rewound || last.Feed.Kind != Live || w.BackS != 0 || w.Rough || w.Speed < 1
		}
		if open {
			x.viewings[len(x.viewings)-1].EndS, x.viewings[len(x.viewings)-1].EndEvent = e.AtS, i
		}
		if open = e.Do != Leave; open {
			x.viewings = append(x.viewings, w)
		}
	}
}

// LinkID finds a link by its name.
func (s *Scenario) LinkID(name string) (plan.LinkID, bool) {
	id, ok := s.index().links[name]
	return id, ok
}

// Feed finds a feed by its name.
func (s *Scenario) Feed(name string) (Feed, bool) {
	feed, ok := s.index().feeds[name]
	return feed, ok
}

// IsController tells whether the name is a controller's, or Leader or Follower.
func (s *Scenario) IsController(node string) bool {
	return node == Leader || node == Follower || numbered(node, "c", s.Controllers)
}

// IsOrigin tells whether the name is an origin's.
func (s *Scenario) IsOrigin(node string) bool { return numbered(node, "o", s.Origins) }

func numbered(node, prefix string, count int) bool {
	i, err := strconv.Atoi(strings.TrimPrefix(node, prefix))
	return err == nil && 0 <= i && i < count && node == prefix+strconv.Itoa(i)
}

// MaxRung is the most that the viewer's screen wants.
func (s *Scenario) MaxRung(viewer int) plan.Rung {
	if rung := s.Viewers[viewer].MaxRung; rung != nil {
		return *rung
	}
	return s.Ladder.Top()
}

// SegmentBytes is the length of segment seq of any feed at a rung.
func (s *Scenario) SegmentBytes(seq int, rung plan.Rung) int {
	factor := 1.0
	if len(s.SizeFactors) > 0 {
		factor = s.SizeFactors[seq%len(s.SizeFactors)]
	}
	return int(math.Round(float64(s.Ladder[rung].Bytes(plan.SegmentTime)) * factor))
}

// PartsBytes is the length of the first n parts of segment seq at a rung.
func (s *Scenario) PartsBytes(seq int, rung plan.Rung, n int) int {
	whole := s.SegmentBytes(seq, rung)
	if n == Parts {
		return whole
	}
	shares := s.PartShares
	if len(shares) == 0 {
		shares = defaultPartShares[:]
	}
	return int(math.Round(float64(whole) * sum(shares[:n])))
}

var defaultPartShares = [Parts]float64{0.19, 0.09, 0.09, 0.09, 0.09, 0.09, 0.09, 0.09, 0.09, 0.09}

func sum(values []float64) (total float64) {
	for _, value := range values {
		total += value
	}
	return total
}

// LiveDelay is how far behind the camera the venue wants its screens.
func (s *Scenario) LiveDelay() time.Duration { return Duration(cmp.Or(s.LiveDelayS, 2.5)) }

// EventsOf lists the positions in Events of all that one viewer does. The caller must not change the list.
func (s *Scenario) EventsOf(viewer int) []int { return s.index().byViewer[viewer] }

// Faults lists the positions in Events of every fault. The caller must not change the list.
func (s *Scenario) Faults() []int { return s.index().faults }

// EdgeFaults lists those of the Edges. The caller must not change the list.
func (s *Scenario) EdgeFaults() []int { return s.index().ofEdges }

// FaultsOf lists the positions in Events of one link's faults. The caller must not change the list.
func (s *Scenario) FaultsOf(link plan.LinkID) []int { return s.index().byLink[link] }

// Viewing runs from a tap to the viewer's next tap, its leaving, or the end of the evening. A replay's viewing also ends
// with its last segment, but only a run can say when that was.
type Viewing struct {
	Viewer     int
	Event      int // the position of the tap in Events
	Feed       Feed
	TapS, EndS float64
	EndEvent   int // the position of the event that ends it, or 0
	// Seek says that its tap is one, and Rewound that it does not keep up with a camera.
	Seek, Rough, Rewound bool
	BackS, Speed         float64
}

// Viewings lists every viewing, by viewer and then by time. The caller must not change the list.
func (s *Scenario) Viewings() []Viewing { return s.index().viewings }

// PathsAt is the viewer's true paths at t. The caller must not change them.
func (s *Scenario) PathsAt(viewer int, t float64) Paths {
	paths := s.Viewers[viewer].Paths
	for _, i := range s.EventsOf(viewer) {
		if e := &s.Events[i]; e.AtS > t {
			break
		} else if e.Do == Move {
			paths = e.Paths
		}
	}
	return paths
}

// FaultAt is the fault that the link is under at t, if any.
func (s *Scenario) FaultAt(link plan.LinkID, t float64) (Event, bool) {
	for _, i := range s.FaultsOf(link) {
		if s.Events[i].InForce(t) {
			return s.Events[i], true
		}
	}
	return Event{}, false
}

// RateAt is the link's true rate on the wire at t. A link under any fault but a change of rate or interference counts as 0.
func (s *Scenario) RateAt(link plan.LinkID, t float64) plan.Kbps {
	switch fault, ok := s.FaultAt(link, t); {
	case !ok, fault.Do == Busy:
		return s.Links[link].Kbps
	case fault.Do == Rate:
		return fault.Kbps
	}
	return 0
}

// EdgeNames is indexed by plan.EdgeID.
func (s *Scenario) EdgeNames() (names []string) {
	for i := range s.Edges {
		names = append(names, "e"+strconv.Itoa(i))
	}
	for _, link := range s.Links {
		if s.Edges == 0 {
			names = append(names, link.ID)
		}
	}
	return names
}

// IsEdge tells whether a node is one of the Edges.
func (s *Scenario) IsEdge(node string) bool { return numbered(node, "e", s.Edges) }
