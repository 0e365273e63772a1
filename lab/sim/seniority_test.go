package sim

import (
	"cmp"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/judge"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// crowded has some watchers of the camera, who all reach so many wires of 6.6 Mbit/s. The other fans come within a second, from some time on.
func crowded(links, watchers, others int, comeS float64) *scenario.Scenario {
	s := ring(links, watchers+others, 6600, 60)
	for i := range s.Viewers {
		for _, l := range s.Links {
			s.Viewers[i].Paths[l.ID] = 9000
		}
		if s.Events[i].Feed, s.Events[i].AtS = "main", 1+4*float64(i)/float64(watchers); i >= watchers {
			s.Events[i].AtS = comeS + float64(i-watchers)/float64(others)
		}
	}
	return s
}

// watched is what is asked of an evening's first fans: no stall of over some length after some time.
type watched struct {
	watchers     int
	overS, fromS float64
	heldUp       [2]time.Duration
}

func (want watched) play(t *testing.T, s *scenario.Scenario, events ...scenario.Event) {
	t.Helper()
	if lostS := want.losses(t, s, events...); len(lostS) > 0 {
		t.Errorf("on %d links these watchers stall for so many seconds: %v", len(s.Links), lostS)
	}
}

func (want watched) losses(t *testing.T, s *scenario.Scenario, events ...scenario.Event) map[plan.ViewerID]float64 {
	t.Helper()
	s.Events = append(s.Events, events...)
	slices.SortStableFunc(s.Events, func(a, b scenario.Event) int { return cmp.Compare(a.AtS, b.AtS) })
	_, gaps := playJudged(t, s, want.overS, func(w *world) { w.heldUp = want.heldUp })
	lostS := map[plan.ViewerID]float64{}
	for _, g := range gaps {
		if g.ToS > want.fromS && int(g.Viewer) < want.watchers {
			lostS[g.Viewer] += math.Ceil(g.ToS - g.FromS)
		}
	}
	return lostS
}

func TestARushWithNoControllersStallsNoWatcher(t *testing.T) {
	t.Parallel()
	for _, links := range []int{1, 2} {
		watched{watchers: 12 * links, overS: 0.3, fromS: 15}.play(t, crowded(links, 12*links, 50*links, 20), noControllersFrom(12)...)
	}
}

func TestAnOutageOfTheVideoFreesNoPlace(t *testing.T) {
	t.Parallel()
	heldUp := [2]time.Duration{zero + 22*time.Second, zero + 30*time.Second}
	for links, overS := range map[int]float64{1: 0.3, 2: 1} {
		watched{watchers: 20 * links, overS: overS, fromS: 36, heldUp: heldUp}.play(t, crowded(links, 20*links, 40*links, 9), noControllersFrom(15)...)
	}
}

// afterOutage is what the watchers of two overfull links lose, on one of many evenings with no controllers, from 6 s after the video is back.
func afterOutage(t *testing.T, evening int) map[plan.ViewerID]float64 {
	t.Helper()
	heldUp := [2]time.Duration{zero + 22*time.Second, zero + 30*time.Second}
	comeS := 9 + float64(evening%16)/16 + float64(evening/16)/256
	return watched{watchers: 40, overS: 1, fromS: 36, heldUp: heldUp}.losses(t, crowded(2, 40, 80, comeS), noControllersFrom(15)...)
}

//suite:test full
func TestWatchersOfTwoLinksPlayOnAfterMostOutagesOfTheVideo(t *testing.T) {
	t.Parallel()
	var bad []map[plan.ViewerID]float64
	for evening := range 16 {
		if lostS := afterOutage(t, evening); len(lostS) > 0 {
			bad = append(bad, lostS)
		}
	}
	if len(bad) > 4 {
		t.Errorf("watchers stall on %d evenings of 16: %v", len(bad), bad)
	}
}

//suite:test full
func TestNoOutageOfTheVideoCostsAWatcherOfTwoLinksItsPlace(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-link-16", "these watchers stall") {
		return
	}
	for evening := range 256 {
		if lostS := afterOutage(t, evening); len(lostS) > 0 {
			t.Fatalf("on evening %d these watchers stall for so many seconds: %v", evening, lostS)
		}
	}
}

func TestFansWhoRoamOntoARadioWithNoControllersStallNoWatcher(t *testing.T) {
	t.Parallel()
	const each = 20
	s, events := crowded(2, 2*each, 0, 0), noControllersFrom(12)
	s.Edges, s.Locator = 1, scenario.Locator{AfterS: 0.5, RateEveryS: 1}
	for i := range s.Links {
		s.Links[i].Kbps, s.Links[i].Air = 1_000_000, 0.88
	}
	for i := range s.Viewers {
		if s.Viewers[i].Paths = (scenario.Paths{s.Links[i/each].ID: 7000}); i >= each {
			events = append(events, scenario.Event{AtS: float64(i), Do: scenario.Move, Viewer: i, Paths: scenario.Paths{"L0": 7000}})
		}
	}
	watched{watchers: each, overS: 0.3, fromS: 15}.play(t, s, events...)
}

// The lowest rung takes three quarters of three links, which every fan reaches. All come within a second, and later all tap a replay.
func TestNoBurstCostsAPlaceOnLinksWithRoomAndNoControllers(t *testing.T) {
	t.Parallel()
	const fans = 68
	s := crowded(3, 0, fans, 10)
	s.DurationS, s.Events = 34, append(noControllersFrom(3), s.Events...)
	for i := range fans {
		s.Events = append(s.Events, scenario.Event{AtS: 22 + 2*float64(i)/fans, Do: scenario.Watch, Viewer: i * 37 % fans, Feed: "goal"})
	}
	playJudged(t, s, 1, func(w *world) {
		for _, atS := range []float64{16, 20, 27, 29, 33} {
			w.at(atS, func() {
				if slices.ContainsFunc(w.fans, func(f *fan) bool { return f.phone.Status(f.clock()).Buffer == 0 }) {
					t.Errorf("at %v s a fan has no video", atS)
				}
			})
		}
	})
}

// failEdge has the edge of the first of some overfull links fail.
func failEdge(t *testing.T, links int, how scenario.Action, faults []scenario.Event) {
	t.Helper()
	watched{watchers: 24 * links, overS: 1, fromS: 33}.play(t, crowded(links, 24*links, 24*links, 9), append(faults, scenario.Event{AtS: 25, Do: how, Node: "e0"})...)
}

func TestWatchersKeepTheirPlacesWhenTheEdgeOfAnOverfullLinkDies(t *testing.T) {
	t.Parallel()
	for _, how := range []scenario.Action{scenario.Kill, scenario.Pause} {
		failEdge(t, 1, how, nil)
		failEdge(t, 2, how, nil)
		failEdge(t, 1, how, noControllersFrom(15))
		failEdge(t, 1, how, noControllersFrom(0))
	}
}

func TestWatchersOfTwoOverfullLinksKeepTheirPlacesWhenAnEdgeDiesWithNoControllers(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-link-10", "these watchers stall") {
		return
	}
	failEdge(t, 2, scenario.Pause, noControllersFrom(15))
	failEdge(t, 2, scenario.Pause, noControllersFrom(0))
}

func TestARadioCarriesAllThePlacesThatItGives(t *testing.T) {
	t.Parallel()
	s := oneWire(36)
	s.Links[0].Kbps, s.Links[0].Air, s.Locator = 1_000_000, 0.88, scenario.Locator{AfterS: 1, RateEveryS: 1}
	for i := range s.Viewers {
		s.Viewers[i].Paths = scenario.Paths{"L0": 7000}
	}
	watched{watchers: 24, overS: 0.05, fromS: 20}.play(t, s)
}

// The wire would carry twice what the venue file allows.
func TestHonestFansOfASenderThatIsCutOffKeepToTheSharedBudget(t *testing.T) {
	t.Parallel()
	for step := range 8 {
		cutOffSender(t, crowded(1, 24, 60, 9), step, 2)
	}
}

func TestASenderThatIsCutOffKeepsToTheSharedBudgetWhereNobodyWaits(t *testing.T) {
	t.Parallel()
	for step := range 4 {
		cutOffSender(t, crowded(1, 27, 0, 0), 2*step, 2)
	}
}

// cutOffSender parts the first link's sender from the other servers, at one of eight moments. Its wire carries so many times its kbps.
func cutOffSender(t *testing.T, s *scenario.Scenario, step int, width plan.Kbps) []judge.Gap {
	t.Helper()
	atS := 25 + float64(step)/8
	s.Events = append(s.Events, scenario.Event{AtS: atS, Do: scenario.Cut, From: scenario.FromControllers, Node: "e0"})
	_, gaps := playJudged(t, s, 1, func(w *world) {
		w.links[0].wire.Kbps *= width
		w.at(atS, func() { w.edges[0].alone = true })
	})
	return gaps
}

func TestNoWatcherStallsWhenTheSenderOfAnOverfullWireIsCutOff(t *testing.T) {
	t.Parallel()
	for step := range 8 {
		for _, g := range cutOffSender(t, crowded(1, 24, 60, 9), step, 1) {
			if g.Viewer < 24 && g.ToS > 25 {
				t.Fatalf("a watcher stalls: %+v", g)
			}
		}
	}
}
