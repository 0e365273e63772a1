package sim

import (
	"bytes"
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-fabric/kestrel/lab/judge"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
	"github.com/kestrel-fabric/kestrel/lab/scenario/evening"
)

// play returns the folder of a run.
func play(t testing.TB, s *scenario.Scenario, seed uint64) (dir string) {
	dir = t.TempDir()
	records := filepath.Join(dir, "records")
	if err := os.Mkdir(records, 0o755); err != nil {
		t.Fatal(err)
	}
	if err := s.Save(filepath.Join(dir, "scenario.json.gz")); err != nil {
		t.Fatal(err)
	}
	if err := Run(s, seed, records); err != nil {
		t.Fatal(err)
	}
	return dir
}

func allRecords(t *testing.T, dir string) (all []byte) {
	files, _ := filepath.Glob(filepath.Join(dir, "records", "*"))
	for _, name := range files {
		text, err := os.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		all = append(append(all, filepath.Base(name)...), text...)
	}
	return all
}

// small is an evening in a small hall. With a duration of 0 it is as long as usual.
func small(t testing.TB, name string, durationS float64) *scenario.Scenario {
	s, err := evening.Make(name, evening.Options{Seats: 24, Links: 4, LinkKbps: 12_000, DurationS: durationS, Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestTheSameScenarioGivesTheSameRecords(t *testing.T) {
	t.Parallel()
	s := small(t, "lossy-night", 30)
	first, again, other := allRecords(t, play(t, s, 1)), allRecords(t, play(t, s, 1)), allRecords(t, play(t, s, 2))
	if !bytes.Equal(first, again) || bytes.Equal(first, other) {
		t.Errorf("one seed gave %d bytes and then %d, and another %d", len(first), len(again), len(other))
	}
}

// The judge reads only the records, so it would see a fault that was not applied, or one that the model got wrong.
func TestTheJudgeFindsNoBreachInASimulatedEvening(t *testing.T) {
	for _, name := range []string{"match-night", "worst-order", "pile-up"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run, err := judge.Load(play(t, small(t, name, 0), 1))
			if err != nil {
				t.Fatal(err)
			}
			if verdict := run.Judge(); !verdict.Held() {
				verdict.Print(t.Output())
				t.Fail()
			}
		})
	}
}

var networks = flag.Uint64("networks", 4, "on how many networks the evenings of loss and jitter are played")

// holdsOnNetworks plays an evening on several. Any change in a message's length draws each afresh, so one alone could pass by luck.
func holdsOnNetworks(t *testing.T, s *scenario.Scenario, good func(measures map[string]float64) bool) {
	for seed := uint64(1); seed <= *networks; seed++ {
		run, err := judge.Load(play(t, s, seed))
		if err != nil {
			t.Fatal(err)
		}
		if verdict := run.Judge(); !verdict.Held() || !good(verdict.Measures) {
			t.Errorf("on network %d:", seed)
			verdict.Print(t.Output())
		}
	}
}

// A link that counted the bytes behind a lost packet against a window of its own had such fans wait for many seconds.
func TestLossCostsRoundTripsAndNoCollapse(t *testing.T) {
	t.Parallel()
	s, err := evening.Make("very-lossy-night", evening.Options{Seats: 60, Links: 3, LinkKbps: 40_000, DurationS: 40, Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	holdsOnNetworks(t, s, func(m map[string]float64) bool { return m["wait_p99_s"] <= 1.5 && m["waste"] <= 0.05 })
}

func TestJitterFarOverTheLeastRoundTripIsNotTakenForASlowWire(t *testing.T) {
	t.Parallel()
	s, err := evening.Make("full-house", evening.Options{Seats: 90, Links: 3, LinkKbps: 60_000, DurationS: 30, Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	for i := range s.Links {
		s.Links[i].DelayMs, s.Links[i].JitterMs = 1, 96
	}
	holdsOnNetworks(t, s, func(m map[string]float64) bool { return m["wait_p99_s"] <= 1 && m["quality"] >= 0.7 })
}

var file = flag.String("scenario", "", "the scenario for BenchmarkEvening; the default is a small lossy night")

func BenchmarkEvening(b *testing.B) {
	s, err := small(b, "lossy-night", 0), error(nil)
	if *file != "" {
		if s, err = scenario.Load(*file); err != nil {
			b.Fatal(err)
		}
	}
	for b.Loop() {
		play(b, s, 1)
	}
}
