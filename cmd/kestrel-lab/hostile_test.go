package main

import (
	"os/exec"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/lab/drill"
	"github.com/kestrel-fabric/kestrel/lab/judge"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
	"github.com/kestrel-fabric/kestrel/lab/scenario/evening"
)

// play drills a scenario, and returns its verdict and its costs.
func play(t testing.TB, s *scenario.Scenario, args ...string) (*judge.Verdict, *drill.Account) {
	dir := t.TempDir()
	if err := s.Save(dir + "/evening.json"); err != nil {
		t.Fatal(err)
	}
	out, err := exec.Command(program, append([]string{"drill", dir + "/evening.json", "--out", dir + "/run"}, args...)...).CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	run, err := judge.Load(dir + "/run")
	if err != nil {
		t.Fatal(err)
	}
	account, err := drill.ReadAccount(dir + "/run")
	if err != nil {
		t.Fatal(err)
	}
	return run.Judge(), account
}

// One phone of each of the first ten kinds is here. What they cost in waits needs a larger hall: see make hostile.
func TestHonestFansPlayAmongHostilePhones(t *testing.T) {
	s, err := evening.Make("small", evening.Options{Seats: 200, Links: 3, LinkKbps: 135_000, DurationS: 25, Thin: 4, Seed: 1})
	must(t, err)
	v, account := play(t, s, "--hostile", "5")
	if !v.Held() || v.Measures["segments"] < 1500 || v.Measures["at_fair"] < 0.95 {
		t.Errorf("held: %v, with %v", v.Held(), v.Measures)
	}
	// A squatter has come and filled a lobby, and no more than that.
	if links := account.Cost(string(trust.Link)); links.Files < 500 || links.Files > 900 || links.PeakBytes > 200e6 {
		t.Errorf("a link held %d files and %d bytes", links.Files, links.PeakBytes)
	}
}

// make hostile used to play the full hall on any machine, and so failed on cores that could not play it.
func TestHostilePhonesAreJudgedInAHallThatFits(t *testing.T) {
	var played []int
	size, unfit, err := largestHall(0, 26, func(size drill.Size, giveUp bool) (*drill.Overload, error) {
		if played = append(played, size.Seats); size.Seats > 5000 && giveUp {
			return &drill.Overload{Fits: size.Within(size.Seats * 7 / 10)}, nil
		}
		return nil, nil
	})
	if err != nil || unfit != nil || size.Seats != 4050 || len(played) != 3 {
		t.Errorf("it played halls of %v, and ended with %v, %v, %v", played, size, unfit, err)
	}
	if _, unfit, _ := largestHall(9000, 26, func(drill.Size, bool) (*drill.Overload, error) { return &drill.Overload{}, nil }); unfit == nil {
		t.Error("a hall that was asked for and did not fit counts")
	}
}
