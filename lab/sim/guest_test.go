package sim

import (
	"cmp"
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/lab/judge"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
	"github.com/kestrel-fabric/kestrel/lab/sim/network"
)

// strays is a link of 100 Mbit/s that honest fans fill, and some hostile phones. Those stay at edges that are not its sender, and report nothing.
type strays struct {
	phones   int
	honest   int // 60 if it is 0
	edges    []plan.EdgeID
	wireKbps plan.Kbps // what the wire would really carry
	faults   []scenario.Event
	meddle   func(*world) // may be nil
}

// play fails the test if a promise breaks, and returns the longest that an honest fan waits in all.
func (h strays) play(t *testing.T) float64 {
	slowest := slowestOf(h.gaps(t), func(g judge.Gap) bool { return int(g.Viewer) < cmp.Or(h.honest, 60) })
	t.Logf("beside %d hostile phones the slowest fan waits %.2f s", h.phones, slowest)
	return slowest
}

// slowestOf is the longest that one viewer waits in all of some gaps.
func slowestOf(gaps []judge.Gap, counts func(judge.Gap) bool) (slowest float64) {
	waits := map[plan.ViewerID]float64{}
	for _, g := range gaps {
		if counts(g) {
			waits[g.Viewer] += g.ToS - g.FromS
			slowest = max(slowest, waits[g.Viewer])
		}
	}
	return slowest
}

// gaps are those of all viewers, of whom the honest ones come first.
func (h strays) gaps(t *testing.T) []judge.Gap {
	honest := cmp.Or(h.honest, 60)
	s := &scenario.Scenario{
		Name: "strays", DurationS: 45, Ladder: plan.Ladder{800, 1400, 2400, 4000}, SizeFactors: []float64{1, 0.9, 1.1}, Controllers: 3, Origins: 2, Edges: 3,
		Feeds: []scenario.Feed{{ID: "main", Kind: scenario.Live}, {ID: "goal", Kind: scenario.Replay, Segments: 40}},
		Links: []scenario.Link{{ID: "L0", Kbps: 100_000, DelayMs: 5}}, Events: slices.Clone(h.faults),
	}
	for i := range honest + h.phones {
		first, second := scenario.Event{AtS: 1 + float64(i)/20, Feed: "main"}, scenario.Event{AtS: 25 + float64(i)/20, Feed: "goal"}
		if i >= honest {
			first.AtS, first.Feed, second.AtS = 15, "goal", 26
		}
		first.Do, first.Viewer, second.Do, second.Viewer = scenario.Watch, i, scenario.Watch, i
		s.Viewers, s.Events = append(s.Viewers, scenario.Viewer{ID: i, Paths: scenario.Paths{"L0": 30_000}}), append(s.Events, first, second)
	}
	slices.SortStableFunc(s.Events, func(a, b scenario.Event) int { return cmp.Compare(a.AtS, b.AtS) })
	_, gaps := playJudged(t, s, 0.01, func(w *world) {
		if w.links[0].wire.Kbps = h.wireKbps; h.meddle != nil {
			h.meddle(w)
		}
		for i, f := range w.fans[honest:] {
			f.knows = []plan.EdgeID{h.edges[i%len(h.edges)]}
		}
		w.tamper = func(c *controller, b *proto.LinkBatch) {
			if b.Reports = slices.DeleteFunc(b.Reports, func(r plan.Report) bool { return int(r.Viewer) >= honest }); c.placer != nil {
				c.placer.Drained = []plan.EdgeID{1, 2} // so that the link stays where it is
			}
		}
	})
	return gaps
}

var cutFromControllers = []scenario.Event{{AtS: 10, Do: scenario.Cut, Node: "e1", From: scenario.FromControllers, ForS: 30}}

// The wire would carry twice what the venue file allows, so nothing but the edges keeps the sum down.
func TestGuestsAndTheSenderKeepToOneBudget(t *testing.T) {
	t.Parallel()
	for _, phones := range []int{12, 30, 60} {
		strays{phones: phones, edges: []plan.EdgeID{1, 2}, wireKbps: 200_000}.play(t)
	}
	strays{phones: 12, edges: []plan.EdgeID{1}, wireKbps: 200_000, faults: cutFromControllers}.play(t)
}

func TestHostilePhonesAtGuestsDoNotMakeFansWait(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-chance-3", "that is over 0.5 s") {
		return
	}
	for _, phones := range []int{3, 6, 60} {
		if (strays{phones: phones, edges: []plan.EdgeID{1, 2}, wireKbps: 100_000}).play(t) > 0.5 {
			t.Error("that is over 0.5 s")
		}
	}
}

func TestACrowdAtAnEdgeThatHearsNoPlansKeepsToTheSharedBudget(t *testing.T) {
	t.Parallel()
	strays{phones: 60, edges: []plan.EdgeID{1}, wireKbps: 200_000, faults: cutFromControllers}.play(t)
}

func TestACrowdAtASenderThatHasLostTheControllersKeepsToTheSharedBudget(t *testing.T) {
	t.Parallel()
	for _, atS := range []float64{10, 23} {
		cut := scenario.Event{AtS: atS, Do: scenario.Cut, Node: "e0", From: scenario.FromControllers}
		strays{phones: 60, edges: []plan.EdgeID{0}, wireKbps: 200_000, faults: []scenario.Event{cut}}.play(t)
	}
}

// The hostile phones come at 15 s, and tap again at 26 s.
func TestACrowdAtGuestsKeepsToTheSharedBudgetWhileTheSenderFails(t *testing.T) {
	t.Parallel()
	for _, fault := range []scenario.Event{
		{AtS: 14.5, Do: scenario.Cut, From: scenario.FromControllers}, {AtS: 23, Do: scenario.Cut, From: scenario.FromControllers},
		{AtS: 13.5, Do: scenario.Pause, ForS: 4}, {AtS: 25.7, Do: scenario.Pause, ForS: 4},
	} {
		fault.Node = "e0"
		strays{phones: 60, edges: []plan.EdgeID{0, 1, 2}, wireKbps: 200_000, faults: []scenario.Event{fault}}.play(t)
	}
}

func noControllersFrom(atS float64) (kills []scenario.Event) {
	for _, name := range []string{"c0", "c1", "c2"} {
		kills = append(kills, scenario.Event{AtS: atS, Do: scenario.Kill, Node: name})
	}
	return kills
}

func TestEdgesWithNoControllersKeepToTheSharedBudget(t *testing.T) {
	t.Parallel()
	for _, phones := range []int{60, 120} {
		strays{phones: phones, edges: []plan.EdgeID{1, 2}, wireKbps: 200_000, faults: noControllersFrom(10)}.play(t)
	}
}

// An edge cannot tell a cut from the others' death, so each side of a full partition serves its own crowd (journal/bytes-beyond-a-partition.md).
// Each keeps to the link's budget by itself, only one has grants, and they share one budget again as soon as they hear each other.
func TestBothSidesOfAFullPartitionAreServedAndOnlyOneHasGrants(t *testing.T) {
	t.Parallel()
	for name, crowd := range map[string]int{"each crowd fills the link": 110, "each needs half of it": 60} {
		healS := cutFromControllers[0].AtS + cutFromControllers[0].ForS
		gaps := strays{phones: crowd, honest: crowd, edges: []plan.EdgeID{1}, wireKbps: 200_000, faults: cutFromControllers, meddle: func(w *world) {
			apart := w.edges[1]
			apart.alone, w.promises.apart = true, apart
			for atS := 16.0; atS < healS; atS += plan.Slot.Seconds() {
				w.at(atS, func() {
					if state := apart.worker.Link(apart.clock(), 0).State(apart.clock()); state.GrantedKbps > 0 || state.Paths < crowd {
						t.Errorf("%s: at %v s the edge that is cut off has %+v", name, atS, state)
					}
				})
			}
			w.at(healS, func() { apart.alone = false })
			w.at(healS+1, func() { w.promises.apart = nil })
		}}.gaps(t)
		planned := slowestOf(gaps, func(g judge.Gap) bool { return int(g.Viewer) < crowd })
		beyond := slowestOf(gaps, func(g judge.Gap) bool { return int(g.Viewer) >= crowd && g.FromS < healS }) // afterwards they ignore the plan
		if planned > 0.1 || beyond > 1 {
			t.Errorf("%s: a fan of the sender waits %.2f s in all, and one beyond the cut %.2f s", name, planned, beyond)
		}
	}
}

// The lowest rung takes 60% of the link.
func TestWithNoControllersFansPlayOnAtWhicheverEdgesTheyReach(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*world, plan.Sender){
		"the sender dies":           func(w *world, s plan.Sender) { w.edges[s.Edge].kill() },
		"the sender and backup die": func(w *world, s plan.Sender) { w.edges[s.Edge].kill(); w.edges[s.Backup].kill() },
		"half lose the sender": func(w *world, s plan.Sender) {
			for _, f := range w.fans[:15] {
				f.lose(s.Edge)
			}
		},
	} {
		s := ring(1, 30, 10_000, 50)
		s.Events = append(s.Events, noControllersFrom(10)...)
		_, gaps := playJudged(t, s, 0.3, func(w *world) { w.at(20.2, func() { fault(w, w.store.newest.plan.Senders[0]) }) })
		if gaps = slices.DeleteFunc(gaps, func(g judge.Gap) bool { return g.FromS < 10 }); len(gaps) > 0 {
			t.Errorf("if %s there are %d stalls: %+v", name, len(gaps), gaps[:min(3, len(gaps))])
		}
	}
}

// The lowest rung takes 60% of the link. The sender can no longer reach some of its phones, or any, and still hears the controllers.
func TestFansWhomTheirSenderCannotReachPlayOnAtTheBackup(t *testing.T) {
	t.Parallel()
	for _, lost := range []int{13, 30} {
		s := ring(1, 30, 10_000, 50)
		_, gaps := playJudged(t, s, 0.3, func(w *world) {
			w.at(15.2, func() {
				sender := w.store.newest.plan.Senders[0].Edge
				for _, f := range w.fans[:lost] {
					f.lose(sender)
				}
			})
		})
		if gaps = slices.DeleteFunc(gaps, func(g judge.Gap) bool { return g.FromS < 15 }); len(gaps) > 0 {
			t.Errorf("with %d phones lost there are %d stalls: %+v", lost, len(gaps), gaps[:min(3, len(gaps))])
		}
	}
}

// Of the early fans of oneWire, promise 5 owes so many a place: the wire's payload has 1.1 times the lowest rung for 28.5.
const early, places = 30, 28

// oneWire is an evening on which all but the early fans come late, and wait.
func oneWire(fans int) *scenario.Scenario {
	s := ring(1, fans, 6600, 70)
	for i := early; i < fans; i++ {
		s.Events[i].AtS += 7
	}
	return s
}

// stallsOfWatchers keeps those of the early fans, from 20 s on. One beyond the places is excused only if it was waiting before the first fault.
func stallsOfWatchers(gaps []judge.Gap) []judge.Gap {
	waits := map[plan.ViewerID]bool{}
	for _, g := range gaps {
		if g.Viewer >= places && g.FromS < 14 && g.ToS > 15 {
			waits[g.Viewer] = true
		}
	}
	return slices.DeleteFunc(gaps, func(g judge.Gap) bool { return g.ToS < 20 || g.Viewer >= early || waits[g.Viewer] })
}

// strand has the sender of oneWire lose 12 of its phones, and the backup too if asked. Nobody who has a place may stall.
func strand(t *testing.T, fans int, backupToo bool) {
	_, gaps := playJudged(t, oneWire(fans), 0.1, func(w *world) {
		w.at(15.2, func() {
			sender := w.store.newest.plan.Senders[0]
			for _, f := range w.fans[:12] {
				if f.lose(sender.Edge); backupToo {
					f.lose(sender.Backup)
				}
			}
		})
	})
	if gaps = stallsOfWatchers(gaps); len(gaps) > 0 {
		t.Errorf("%d fans, backup lost %v: %d stalls: %+v", fans, backupToo, len(gaps), gaps[:min(3, len(gaps))])
	}
}

// The lowest rung takes 79% of the wire.
func TestGuestsOnATightWireGetTheLowestRung(t *testing.T) {
	t.Parallel()
	strand(t, 26, false)
	strand(t, 26, true)
}

func TestGuestsOnAnOverfullWireKeepTheirPlaces(t *testing.T) {
	t.Parallel()
	strand(t, 42, false)
}

func TestGuestsAtTheThirdEdgeOfAFullWireDoNotStallAgain(t *testing.T) {
	t.Parallel()
	strand(t, 42, true)
}

// With every place that the link's offer has room for, fans would stall by a few milliseconds for each part.
func TestAWireCarriesAllThePlacesThatItGives(t *testing.T) {
	t.Parallel()
	_, gaps := playJudged(t, oneWire(42), 0.001, func(*world) {})
	if gaps = stallsOfWatchers(gaps); len(gaps) > 0 {
		t.Errorf("%d stalls with no fault: %+v", len(gaps), gaps[:min(3, len(gaps))])
	}
}

// The lowest rung takes 76% of the wire. A guest's phones that tap all the time need far more than that rung.
func TestGuestsWhoTapCostTheSendersFansNothing(t *testing.T) {
	t.Parallel()
	const lost = 11
	s := oneWire(25)
	for tap := range 15 {
		for i := range lost {
			s.Events = append(s.Events, scenario.Event{AtS: 30 + 2*float64(tap) + float64(i)/100, Do: scenario.Watch, Viewer: i, Feed: s.Feeds[tap%2].ID})
		}
	}
	_, gaps := playJudged(t, s, 0.1, func(w *world) {
		w.at(15.2, func() {
			for _, f := range w.fans[:lost] {
				f.lose(w.store.newest.plan.Senders[0].Edge)
			}
		})
	})
	if gaps = slices.DeleteFunc(gaps, func(g judge.Gap) bool { return g.ToS < 20 || g.Viewer < lost }); len(gaps) > 0 {
		t.Errorf("%d stalls: %+v", len(gaps), gaps[:min(3, len(gaps))])
	}
}

// Three wires are half full at the lowest rung. The first one's sender loses the 12 fans who have no other, and keeps 36 who have all three.
func TestGuestsAreLentRoomBesideFansWithSeveralLinks(t *testing.T) {
	t.Parallel()
	const lost = 12
	for _, faults := range [][]scenario.Event{nil, noControllersFrom(10)} {
		s := ring(3, lost+36, 6600, 45)
		s.Events = append(s.Events, faults...)
		for i := range s.Viewers {
			if s.Viewers[i].Paths = (scenario.Paths{"L0": 9000}); i >= lost {
				s.Viewers[i].Paths = scenario.Paths{"L0": 9000, "L1": 9000, "L2": 9000}
			}
		}
		_, gaps := playJudged(t, s, 0.1, func(w *world) {
			w.at(15.2, func() {
				for _, f := range w.fans[:lost] {
					f.lose(w.store.newest.plan.Senders[0].Edge)
				}
			})
		})
		if gaps = slices.DeleteFunc(gaps, func(g judge.Gap) bool { return g.ToS < 20 }); len(gaps) > 0 {
			t.Errorf("with %d controllers dead there are %d stalls: %+v", len(faults), len(gaps), gaps[:min(3, len(gaps))])
		}
	}
}

// lose has all that the fan and an edge send each other vanish from now on.
func (f *fan) lose(edge plan.EdgeID) {
	if f.unreachable == nil {
		f.unreachable = map[plan.EdgeID]*network.Host{}
	}
	f.unreachable[edge] = &network.Host{Cut: true}
	for _, r := range f.routes {
		if c := r.conns[edge]; c != nil {
			c.far.Host = f.unreachable[edge]
		}
	}
}

// The lowest rung takes 76% of the wire.
func TestASenderThatLosesAllItsPhonesStallsNone(t *testing.T) {
	t.Parallel()
	for _, atS := range []float64{15, 15.1, 15.2, 15.3, 15.4} {
		_, gaps := playJudged(t, oneWire(25), 0.3, func(w *world) {
			w.at(atS, func() {
				for _, f := range w.fans {
					f.lose(w.store.newest.plan.Senders[0].Edge)
				}
			})
		})
		if gaps = slices.DeleteFunc(gaps, func(g judge.Gap) bool { return g.FromS < atS }); len(gaps) > 0 {
			t.Errorf("after a loss at %v s there are %d stalls: %+v", atS, len(gaps), gaps[:min(3, len(gaps))])
		}
	}
}

func TestGuestsOnAnOverfullRadioStallNoWatcher(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "T16-3", "stalls:") {
		return
	}
	s := oneWire(36)
	s.Links[0].Kbps, s.Links[0].Air, s.Locator = 1_000_000, 0.88, scenario.Locator{AfterS: 1, RateEveryS: 1}
	for i := range s.Viewers {
		s.Viewers[i].Paths = scenario.Paths{"L0": 7000}
	}
	_, gaps := playJudged(t, s, 0.1, func(w *world) {
		w.at(15.2, func() {
			for _, f := range w.fans[:12] {
				f.lose(w.store.newest.plan.Senders[0].Edge)
			}
		})
	})
	if gaps = slices.DeleteFunc(gaps, func(g judge.Gap) bool { return g.FromS < 20 || g.Viewer >= 24 }); len(gaps) > 0 {
		t.Errorf("%d stalls: %+v", len(gaps), gaps[:min(3, len(gaps))])
	}
}
