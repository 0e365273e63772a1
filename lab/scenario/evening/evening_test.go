package evening

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

func mustMake(t *testing.T, name string, o Options) (*scenario.Scenario, []byte) {
	t.Helper()
	s, err := Make(name, o)
	if err != nil {
		t.Fatalf("%s with %+v: %v", name, o, err)
	}
	var file bytes.Buffer
	if err := s.Write(&file); err != nil {
		t.Fatal(err)
	}
	return s, file.Bytes()
}

func TestEveryEveningFitsAnyHall(t *testing.T) {
	for _, e := range All() {
		for _, o := range []Options{
			{Seats: 1, Links: 1, DurationS: 5, Controllers: 1}, {Seats: 7, Links: 2, DurationS: 20, RandomFaults: true},
			{Seats: 30, Links: 7, Thin: 20}, {Seats: 40, Links: 64, Controllers: 5, Seed: 9},
		} {
			s, file := mustMake(t, e.Name, o)
			if len(s.Viewers) != o.Seats || len(s.Links) != o.Links || len(s.Viewings()) < o.Seats/2 {
				t.Errorf("%s with %+v: %d seats, %d links, %d viewings", e.Name, o, len(s.Viewers), len(s.Links), len(s.Viewings()))
			}
			if _, again := mustMake(t, e.Name, o); !bytes.Equal(file, again) {
				t.Errorf("%s with %+v differs from one time to the next", e.Name, o)
			}
			if _, err := scenario.Parse(file); err != nil {
				t.Errorf("%s with %+v: %v", e.Name, o, err)
			}
		}
	}
}

func TestThinDividesEveryRate(t *testing.T) {
	o := Options{Seats: 100, Links: 6}
	thick, _ := mustMake(t, "dying-links", o)
	o.Thin = 20
	thin, _ := mustMake(t, "dying-links", o)
	for at := 0.0; at < thick.DurationS; at++ {
		for viewer := range thick.Viewers {
			for name, ceiling := range thick.PathsAt(viewer, at) {
				link, _ := thick.LinkID(name)
				if thin.PathsAt(viewer, at)[name] != (ceiling+19)/20 || thin.RateAt(link, at) != (thick.RateAt(link, at)+19)/20 {
					t.Fatalf("viewer %d on %s at %v s is not a twentieth", viewer, name, at)
				}
			}
		}
	}
	if thin.SegmentBytes(0, 0)*20 != thick.SegmentBytes(0, 0) {
		t.Error("segments are not a twentieth")
	}
}

func TestUnevenSegmentsAverageNominal(t *testing.T) {
	for seed := range uint64(20) {
		s, _ := mustMake(t, "uneven-segments", Options{Seats: 1, Seed: seed})
		var mean float64
		for _, factor := range s.SizeFactors {
			mean += factor / float64(len(s.SizeFactors))
		}
		if math.Abs(mean-1) > 0.02 || slices.Min(s.SizeFactors) != 0.2 || slices.Max(s.SizeFactors) != 1.9 {
			t.Errorf("seed %d: %v average %v", seed, s.SizeFactors, mean)
		}
	}
}

func TestRandomFaultsAreOfEveryKindAndWithinThePromises(t *testing.T) {
	kinds := map[string]bool{}
	for seed := range uint64(40) {
		s, _ := mustMake(t, "random-faults", Options{Seats: 5, Seed: seed, Controllers: 3 + 2*int(seed%2)})
		for _, i := range s.Faults() {
			e := s.Events[i]
			kinds[fmt.Sprint(strings.TrimRight(e.Node, "0123456789"), " ", e.Do, " ", e.Disk, e.From, " ", e.Silent, e.Kbps > 0)] = true
			var origins, roles, named int
			for _, j := range s.Faults() {
				switch other := s.Events[j]; {
				case !other.InForce(e.AtS):
				case s.IsOrigin(other.Node):
					origins++
				case other.Node == scenario.Leader || other.Node == scenario.Follower:
					roles++
				case s.IsController(other.Node):
					named++
				}
			}
			if origins > 1 || roles > s.Controllers/2 || roles > 0 && named > 0 {
				t.Errorf("seed %d at %v s: %d origins are down, and %d controllers by role and %d by name", seed, e.AtS, origins, roles, named)
			}
		}
	}
	// Seven each for links, origins, the leader and followers; four more for links; three for a lost majority.
	if len(kinds) != 4*7+4+3 {
		t.Errorf("only %d kinds: %v", len(kinds), kinds)
	}
}

func TestRandomNightsDifferAndHaveEveryKindOfEvent(t *testing.T) {
	kinds, ladders, losses, seats := map[scenario.Action]bool{}, map[string]bool{}, map[float64]bool{}, map[int]bool{}
	for seed := range uint64(20) {
		s, _ := mustMake(t, "random-night", Options{Seed: seed})
		for _, e := range s.Events {
			kinds[e.Do] = true
		}
		ladders[fmt.Sprint(s.Ladder)], losses[s.Links[0].LossPercent], seats[len(s.Viewers)] = true, true, true
		if !slices.ContainsFunc(s.Viewers, func(v scenario.Viewer) bool { return v.Cold && v.Signal(1000) == 0 }) {
			t.Errorf("seed %d has no cold web page", seed)
		}
	}
	if len(kinds) != 9 || len(ladders) < 15 || len(losses) != 4 || len(seats) < 15 {
		t.Errorf("events %v, %d ladders, losses %v, %d sizes of hall", kinds, len(ladders), losses, len(seats))
	}
}

func TestBadOptionsAreNamed(t *testing.T) {
	if _, err := Make("small", Options{Links: -3}); err == nil || !strings.Contains(err.Error(), "links: -3") {
		t.Error(err)
	}
	if _, err := Make("gala", Options{}); err == nil || !strings.Contains(err.Error(), "match-night") {
		t.Error(err)
	}
}

func TestWildNightsAreValidAndHaveEveryOddity(t *testing.T) {
	seen := map[string]bool{}
	for seed := range uint64(200) {
		s, _ := mustMake(t, WildNight, Options{Seats: 10, Seed: seed})
		for _, name := range Oddities(s) {
			seen[name] = true
		}
	}
	if len(seen) != len(oddities) {
		t.Errorf("only %v", seen)
	}
}

func TestOnEdgesALinksFaultsStrikeOneEdgeAtATime(t *testing.T) {
	for _, e := range All() {
		own, _ := mustMake(t, e.Name, Options{Seats: 20, Links: 30})
		s, _ := mustMake(t, e.Name, Options{Seats: 20, Links: 30, Edges: 3})
		struckUntil := 0.0
		for _, i := range s.Faults() {
			if fault := s.Events[i]; s.IsEdge(fault.Node) {
				if fault.AtS < struckUntil {
					t.Errorf("%s: %+v comes during another edge's fault", e.Name, fault)
				}
				struckUntil = fault.EndS()
			}
		}
		killsALink := slices.ContainsFunc(own.Events, func(e scenario.Event) bool { return e.Do == scenario.Kill && e.Node[0] == 'L' })
		if killsALink && struckUntil == 0 {
			t.Errorf("%s spares the edges", e.Name)
		}
	}
}
