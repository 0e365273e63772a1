package placement

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/topology"
)

// leader makes one plan a slot for a ring of links, whose numbers say nothing of their places. Each viewer reaches two neighbours.
type leader struct {
	*Placer
	Input
	now   time.Duration
	moves int
	// unreached lists the edges that a link's phones cannot reach.
	unreached map[plan.LinkID][]plan.EdgeID
}

func newLeader(edges, links, viewersPerLink int, seed uint64) *leader {
	l := &leader{Placer: New(0, false), Input: Input{Plan: plan.ID{Epoch: 1}, Edges: map[plan.EdgeID]Edge{}}}
	var ids []plan.EdgeID
	for id := range plan.EdgeID(edges) {
		ids, l.Edges[id] = append(ids, id), Edge{Alive: true}
	}
	var all []topology.Link
	ring := rand.New(rand.NewPCG(seed, 0)).Perm(links)
	for i, id := range ring {
		all = append(all, topology.Link{ID: plan.LinkID(id), Kbps: 1000, Edges: ids, Shared: true})
		for range viewersPerLink {
			paths := []plan.Path{{Link: plan.LinkID(id)}, {Link: plan.LinkID(ring[(i+1)%links])}}
			l.Reports = append(l.Reports, plan.Report{Viewer: plan.ViewerID(len(l.Reports)), Paths: paths, Seal: plan.Seal{DateMs: 1}})
		}
	}
	l.Topology, l.unreached = topology.New(all...), map[plan.LinkID][]plan.EdgeID{}
	l.Arrived = func(link plan.LinkID, at plan.EdgeID, _ bool) (arrived, all int) {
		if slices.Contains(l.unreached[link], at) {
			return 0, viewersPerLink
		}
		return viewersPerLink, viewersPerLink
	}
	return l
}

// run has every edge that is alive accept each plan.
func (l *leader) run(d time.Duration) {
	for end := l.now + d; l.now < end; {
		l.now, l.Plan.Slot = l.now+plan.Slot, l.Plan.Slot+1
		next := l.Next(l.now, l.Input)
		for i := range l.Last {
			if next[i].Edge != l.Last[i].Edge {
				l.moves++
			}
		}
		l.Last, l.LastPlan = next, l.Plan
		l.Sending(l.now)
		for id, e := range l.Edges {
			if e.Alive {
				e.Accepted = l.Plan
				l.Edges[id] = e
			}
		}
	}
}

func (l *leader) change(edge plan.EdgeID, change func(*Edge)) {
	e := l.Edges[edge]
	change(&e)
	l.Edges[edge] = e
}

func (l *leader) count(is func(plan.Sender) bool) (n int) {
	for _, s := range l.Last {
		if is(s) {
			n++
		}
	}
	return n
}

func (l *leader) on(edge plan.EdgeID) int {
	return l.count(func(s plan.Sender) bool { return s.Edge == edge })
}

func (l *leader) pending() int { return l.count(func(s plan.Sender) bool { return s.Pending }) }

// exposed is the share of viewers whose paths are all at one edge.
func (l *leader) exposed() float64 {
	n := 0
	for _, r := range l.Reports {
		if l.Last[r.Paths[0].Link].Edge == l.Last[r.Paths[1].Link].Edge {
			n++
		}
	}
	return float64(n) / float64(len(l.Reports))
}

func TestLinksAreSpreadEvenlyAndPhonesPathsPartedHoweverTheyAreNumbered(t *testing.T) {
	for seed := range uint64(20) {
		l := newLeader(3, 60, 150, seed)
		l.run(30 * time.Second)
		moves := l.moves
		if l.run(time.Minute); l.moves != moves || l.pending() > 0 {
			t.Errorf("seed %d: %d links moved while the crowd stood still, and %d are pending", seed, l.moves-moves, l.pending())
		}
		if loads := []int{l.on(0), l.on(1), l.on(2)}; slices.Max(loads) > 22 || l.exposed() > 0.07 {
			t.Errorf("seed %d: the edges have %v links, and %.2f of the viewers depend on one edge", seed, loads, l.exposed())
		}
	}
}

func TestADeadEdgesLinksSpreadOverTheirBackupsAndWaitForItsGrantsToExpire(t *testing.T) {
	for _, edges := range []int{2, 3, 6} {
		l := newLeader(edges, 120, 40, 1)
		l.run(time.Minute)
		before, lastGranted := l.Last, l.now
		l.change(1, func(e *Edge) { e.Alive = false })
		for l.run(plan.Slot); l.now <= lastGranted+plan.Steady.GrantLife(); l.run(plan.Slot) {
			for i, was := range before {
				if is := l.Last[i]; was.Edge == 1 && (!is.Pending || l.now == lastGranted+plan.Slot && is.Edge != was.Backup) {
					t.Fatalf("%d edges: %v after its last grants, %+v has become %+v", edges, l.now-lastGranted, was, is)
				}
			}
		}
		for i, was := range before {
			if was.Edge == 1 && l.Last[i].Pending && l.Last[i].Edge == was.Backup {
				t.Errorf("%d edges: %+v still waits", edges, l.Last[i])
			}
		}
		for edge := range plan.EdgeID(edges) {
			if even := 120 / (edges - 1); l.on(edge) > even+even/7 {
				t.Errorf("%d edges: e%d has %d links", edges, edge, l.on(edge))
			}
		}
		l.change(1, func(e *Edge) { e.Alive = true })
		if l.run(10 * time.Second); l.on(1) < 120/edges*4/5 {
			t.Errorf("%d edges: 10 s after its return it has %d links", edges, l.on(1))
		}
	}
}

func TestAnEdgeThatStopsGivesItsLinksBackWithNoPlanThatLacksThem(t *testing.T) {
	l := newLeader(3, 12, 100, 1)
	l.run(time.Minute)
	l.change(2, func(e *Edge) { e.Leaving = true })
	for range 2 {
		if l.run(plan.Slot); l.pending() > 0 {
			t.Errorf("%d links are pending", l.pending())
		}
	}
	if l.on(2) > 0 {
		t.Errorf("it keeps %d links", l.on(2))
	}
}

func TestAnEdgeThatStopsGivesItsLinksBackThoughPhonesAreSlowToFollow(t *testing.T) {
	l := newLeader(3, 12, 100, 1)
	l.run(time.Minute)
	l.Arrived = func(plan.LinkID, plan.EdgeID, bool) (arrived, all int) { return 1, 100 }
	l.change(2, func(e *Edge) { e.Leaving = true })
	if l.run(callFor + 2*plan.Slot); l.on(2)+l.pending() > 0 {
		t.Errorf("it keeps %d links, and %d are pending", l.on(2), l.pending())
	}
}

func TestFinalGrantsThatTheEdgeHasNotAcceptedReleaseNothing(t *testing.T) {
	l := newLeader(3, 12, 100, 1)
	l.run(time.Minute)
	had, accepted := l.on(2), l.Plan
	for end := l.now + plan.Steady.GrantLife(); l.now+plan.Slot < end; {
		l.change(2, func(e *Edge) { e.Leaving, e.Accepted = true, accepted })
		if l.run(plan.Slot); l.on(2)+l.pending() < had {
			t.Fatalf("of its %d links it keeps %d, and %d are pending", had, l.on(2), l.pending())
		}
	}
}

func TestALinkLeavesASenderThatItsPhonesCannotReachAndNeverGoesBack(t *testing.T) {
	l := newLeader(3, 12, 100, 1)
	l.run(time.Minute)
	lost := l.Last[0].Edge
	l.unreached[0] = []plan.EdgeID{lost}
	for began := l.now; l.now < began+5*time.Minute; l.run(plan.Slot) {
		state := plan.Up
		if l.Last[0].Edge == lost {
			state = plan.Elsewhere
		}
		if l.pending() > 0 || state != plan.Up && l.now > began+2*time.Second {
			t.Fatalf("after %v: %+v", l.now-began, l.Last)
		}
		for _, r := range l.Reports {
			if i := slices.IndexFunc(r.Paths, func(p plan.Path) bool { return p.Link == 0 }); i >= 0 {
				r.Paths[i].State = state
			}
		}
	}
}

func TestAnEdgeThatNoPhoneReachesIsGivenNoLink(t *testing.T) {
	l := newLeader(3, 12, 100, 1)
	l.change(0, func(e *Edge) { e.Alive = false })
	l.run(time.Minute)
	for _, s := range l.Last {
		l.unreached[s.Link] = []plan.EdgeID{0}
	}
	l.change(0, func(e *Edge) { e.Alive = true })
	for range 600 {
		if l.run(plan.Slot); l.on(0) > 0 {
			t.Fatalf("it has %d links", l.on(0))
		}
	}
	clear(l.unreached)
	if l.run(70 * time.Second); l.on(0) < 3 {
		t.Errorf("once mended it has %d links", l.on(0))
	}
}

func TestANewLeaderWaitsOutAHandoverThatItFindsOrCannotKnowOf(t *testing.T) {
	for name, lost := range map[string]bool{"the plan is stored": false, "the store has lost it": true} {
		l := newLeader(3, 12, 100, 1)
		l.run(time.Minute)
		l.change(1, func(e *Edge) { e.Alive = false })
		before := l.Last
		l.run(plan.Slot)
		claimed, lastGranted := l.now, l.now-plan.Slot
		if l.Placer, l.Plan.Epoch = New(claimed, lost), 2; lost {
			l.Last, lastGranted = slices.Clone(before), claimed
			for i := range l.Last {
				l.Last[i].Edge = 0
			}
		}
		for l.run(plan.Slot); l.now <= lastGranted+plan.Steady.GrantLife(); l.run(plan.Slot) {
			for i, was := range before {
				if was.Edge == 1 && !l.Last[i].Pending {
					t.Fatalf("%s: %+v is granted %v after the claim", name, l.Last[i], l.now-claimed)
				}
			}
		}
		if l.pending() > 0 {
			t.Errorf("%s: %d links still wait", name, l.pending())
		}
	}
}

func TestAnImpairedEdgeLosesItsLinksOnlyIfOthersCanDoBetter(t *testing.T) {
	overload, deafen, kill := func(e *Edge) { e.Overloaded = true }, func(e *Edge) { e.Deaf = true }, func(e *Edge) { e.Alive = false }
	well, slow := func(*Edge) {}, func(e *Edge) { e.Lagging = true }
	dark, darkSlow := slow, func(e *Edge) { e.Lagging, e.Slow = true, true } // no camera is on the air
	fill := func(e *Edge) { e.BusyPercent = 70 }
	drain, drainDeaf := func(e *Edge) { e.Drained = true }, func(e *Edge) { e.Drained, e.Deaf = true, true }
	for name, c := range map[string]struct {
		befall [3]func(*Edge)
		keeps  bool
	}{
		"it alone is overloaded":                        {[3]func(*Edge){overload, well, well}, false},
		"two are overloaded":                            {[3]func(*Edge){overload, overload, well}, true},
		"it is overloaded and another is dead":          {[3]func(*Edge){overload, kill, well}, true},
		"it alone hears no origin":                      {[3]func(*Edge){deafen, well, well}, false},
		"it alone gets video slowly":                    {[3]func(*Edge){slow, well, well}, false},
		"most get video slowly":                         {[3]func(*Edge){slow, slow, well}, true},
		"it alone gets replays slowly":                  {[3]func(*Edge){darkSlow, dark, dark}, false},
		"most get replays slowly":                       {[3]func(*Edge){darkSlow, darkSlow, dark}, true},
		"it alone is overloaded, with no camera":        {[3]func(*Edge){func(e *Edge) { overload(e); dark(e) }, dark, dark}, false},
		"it is drained":                                 {[3]func(*Edge){drain, overload, kill}, false},
		"only drained edges hear an origin":             {[3]func(*Edge){deafen, drain, drain}, false},
		"only drained edges get video in time":          {[3]func(*Edge){slow, drain, kill}, false},
		"drained edges hear no origin either":           {[3]func(*Edge){deafen, drainDeaf, drainDeaf}, true},
		"it is overloaded and the others are full":      {[3]func(*Edge){overload, fill, fill}, true},
		"it lags for overload, and the others are full": {[3]func(*Edge){func(e *Edge) { overload(e); slow(e) }, fill, fill}, true},
		"it hears no origin, and all are full":          {[3]func(*Edge){func(e *Edge) { fill(e); deafen(e) }, fill, fill}, false},
		"none hears an origin":                          {[3]func(*Edge){deafen, deafen, deafen}, true},
	} {
		l := newLeader(3, 12, 100, 1)
		l.run(time.Minute)
		for id, befall := range c.befall {
			l.change(plan.EdgeID(id), befall)
		}
		if l.run(2 * time.Second); (l.on(0) > 0) != c.keeps {
			t.Errorf("%s: it has %d links", name, l.on(0))
		}
	}
}

func TestAnEdgeThatItsPhonesLeaveLosesItsLinksOnlyOnTheirSealedWord(t *testing.T) {
	for _, sealed := range []bool{true, false} {
		l := newLeader(3, 12, 100, 1)
		l.run(time.Minute)
		for i, r := range l.Reports {
			for j, p := range r.Paths {
				if l.Last[p.Link].Edge == 0 {
					r.Paths[j].State = plan.Elsewhere
				}
			}
			if !sealed {
				l.Reports[i].Seal = plan.Seal{}
			}
		}
		if l.run(3 * plan.Slot); (l.on(0) == 0) != sealed {
			t.Errorf("with seals %v it has %d links", sealed, l.on(0))
		}
	}
}

func TestAnEdgeLosesItsLinksIfTheyAloneAreAllNarrow(t *testing.T) {
	for name, c := range map[string]struct {
		narrow func(plan.Sender) bool
		keeps  bool
	}{
		"its port is slow":    {func(s plan.Sender) bool { return s.Edge == 0 }, false},
		"one wire is slow":    {func(s plan.Sender) bool { return s.Link == 0 }, true},
		"most wires are slow": {func(s plan.Sender) bool { return s.Edge != 2 }, true},
	} {
		l := newLeader(3, 12, 100, 1)
		l.run(time.Minute)
		for _, s := range l.Last {
			if c.narrow(s) {
				l.Links = append(l.Links, plan.Status{Link: s.Link, DeclaredKbps: 100})
			}
		}
		before := l.moves
		if l.run(2 * time.Second); c.keeps && l.moves > before || !c.keeps && l.on(0) > 0 {
			t.Errorf("%s: it has %d links after %d moves", name, l.on(0), l.moves-before)
		}
	}
}

func TestANewLeaderMovesNothingInAnUnevenHall(t *testing.T) {
	l := newLeader(3, 12, 100, 1)
	for i := range 600 {
		l.Reports[i].Paths = []plan.Path{{Link: 0}}
	}
	l.run(time.Minute)
	l.Placer, l.moves = New(l.now, false), 0
	if l.run(time.Minute); l.moves > 0 {
		t.Errorf("%d links moved", l.moves)
	}
}

func TestPressedLinksDoNotMoveForBalance(t *testing.T) {
	l := newLeader(3, 12, 100, 1)
	l.change(0, func(e *Edge) { e.Alive = false })
	l.run(time.Minute)
	for _, s := range l.Last {
		l.Links = append(l.Links, plan.Status{Link: s.Link, DeclaredKbps: 1000, Pressed: true})
	}
	l.change(0, func(e *Edge) { e.Alive = true })
	if l.run(time.Minute); l.on(0) > 0 {
		t.Errorf("%d have", l.on(0))
	}
}

func TestAnEdgeThatKeepsFailingIsGivenLinksEverMoreRarely(t *testing.T) {
	l, failures := newLeader(3, 12, 100, 1), 0
	l.run(time.Minute)
	for end := l.now + 5*time.Minute; l.now < end; l.run(plan.Slot) {
		if l.on(0) > 0 {
			failures++
		}
		l.change(0, func(e *Edge) { e.Alive = l.on(0) == 0 })
	}
	if failures < 5 || failures > 12 {
		t.Errorf("it was tried %d times in five minutes", failures)
	}
}

// So it never waits, and the stored plans of a venue that shares no link can be read by every release.
func TestALinkWithAnEdgeOfItsOwnHasNoSender(t *testing.T) {
	in := Input{Plan: plan.ID{Epoch: 1, Slot: 1}, Topology: topology.New(topology.Own(7, 1000), topology.Own(3, 1000))}
	if got := New(0, false).Next(0, in); got != nil {
		t.Errorf("got %+v", got)
	}
}

func BenchmarkStadium(b *testing.B) {
	l := newLeader(8, 2500, 40, 1)
	l.run(30 * time.Second)
	for b.Loop() {
		l.run(plan.Slot)
	}
}

func TestTheEdgeThatIsLastToRecoverFromACommonOutageKeepsItsLinks(t *testing.T) {
	for name, set := range map[string]func(*Edge, bool){
		"no origin":  func(e *Edge, on bool) { e.Deaf = on },
		"late video": func(e *Edge, on bool) { e.Lagging = on },
	} {
		l := newLeader(3, 12, 100, 1)
		l.run(time.Minute)
		moves := l.moves
		for id := range plan.EdgeID(3) {
			l.change(id, func(e *Edge) { set(e, true) })
		}
		l.run(4 * time.Second)
		for id := range plan.EdgeID(2) {
			l.change(id, func(e *Edge) { set(e, false) })
			l.run(3 * plan.Slot)
		}
		if l.moves > moves {
			t.Errorf("%s: %d links moved", name, l.moves-moves)
		}
		if l.run(recoveryTime); l.on(2) > 0 {
			t.Errorf("%s: an edge that does not recover keeps %d links", name, l.on(2))
		}
	}
}

func TestOneOfTwoEdgesIsEmptiedAsSoonAsOneOfThree(t *testing.T) {
	slots := map[int]int{}
	for _, edges := range []int{2, 3} {
		l := newLeader(edges, 60, 100, 1)
		l.run(time.Minute)
		for l.change(0, func(e *Edge) { e.Leaving = true }); l.on(0) > 0; slots[edges]++ {
			l.run(plan.Slot)
		}
	}
	if slots[2] > slots[3] {
		t.Errorf("it takes %d slots, against %d", slots[2], slots[3])
	}
}

// Every phone of edge 0 reports that it is at another edge.
func TestWhoseWordMovesTheLinksOfAnEdgeThatPhonesDoNotReach(t *testing.T) {
	for name, c := range map[string]struct {
		seal            plan.Seal
		arriving, moves bool
		phones          int // by the edge's own word
	}{
		"no seals, and it has no phones": {moves: true},
		"no seals, and it has phones":    {phones: 1},
		"newcomers":                      {seal: plan.Seal{DateMs: 1}, arriving: true},
	} {
		l := newLeader(3, 12, 100, 1)
		l.run(time.Minute)
		for _, s := range l.Last {
			l.Links = append(l.Links, plan.Status{Link: s.Link, DeclaredKbps: 1000, Phones: c.phones})
		}
		for i, r := range l.Reports {
			l.Reports[i].Seal, l.Reports[i].Arriving = c.seal, c.arriving
			for j, p := range r.Paths {
				if l.Last[p.Link].Edge == 0 {
					r.Paths[j].State = plan.Elsewhere
				}
			}
		}
		had := slices.DeleteFunc(slices.Clone(l.Last), func(s plan.Sender) bool { return s.Edge != 0 })
		for range 8 {
			l.run(plan.Slot)
			had = slices.DeleteFunc(had, func(s plan.Sender) bool { return l.Last[s.Link].Edge != 0 })
		}
		if (len(had) == 0) != c.moves || !c.moves && len(had) != l.on(0) {
			t.Errorf("%s: %d of its links never moved", name, len(had))
		}
	}
}
