package service

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/lab/judge"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
	"github.com/kestrel-fabric/kestrel/lab/sim"
)

// fansSag simulates an ordinary hall with one fault: from 15 s on, one of its six links silently carries only so many kbit/s of its
// 90,000. So many in a hundred of its phones have weak paths. It returns the breaches of promise 5.
func fansSag(t *testing.T, seed uint64, kbps, weak int) (breaches []judge.Breach) {
	type fields = map[string]any
	rng, cameras := rand.New(rand.NewPCG(seed, 0)), []string{"main", "side", "net"}
	var feeds, links, viewers, events []fields
	for _, name := range cameras {
		feeds = append(feeds, fields{"id": name, "kind": "live"})
	}
	for i := range 6 {
		links = append(links, fields{"id": fmt.Sprint("L", i), "kbps": 90_000, "delay_ms": 3, "jitter_ms": 1})
	}
	for i := range 120 {
		paths, least, most := fields{}, 8000, 50_000
		if rng.IntN(100) < weak {
			least, most = 1200, 4000
		}
		for k := range 2 + rng.IntN(3)/2 {
			paths[fmt.Sprint("L", (i+k)%6)] = least + rng.IntN(most-least)
		}
		viewers = append(viewers, fields{"id": i, "paths": paths, "signal_factor": rng.IntN(2)})
		events = append(events, fields{"at_s": float64(i) / 25, "do": "watch", "viewer": i, "feed": cameras[rng.IntN(3)]})
	}
	events = append(events, fields{"at_s": 15, "do": "rate", "node": "L2", "kbps": kbps, "silent": true})
	text, _ := json.Marshal(fields{
		"name": "sag", "duration_s": 60, "ladder_kbps": []int{800, 1400, 2400, 4000, 7000, 12000}, "size_factors": []float64{1, 0.9, 1.1, 0.95, 1.05},
		"controllers": 3, "origins": 2, "feeds": feeds, "links": links, "viewers": viewers, "events": events,
	})
	s, err := scenario.Parse(text)
	rig.Must(t, err)
	dir := t.TempDir()
	rig.Must(t, os.Mkdir(filepath.Join(dir, "records"), 0o700))
	rig.Must(t, s.Save(filepath.Join(dir, "scenario.json.gz")))
	rig.Must(t, sim.Run(s, 1, filepath.Join(dir, "records")))
	run, err := judge.Load(dir)
	rig.Must(t, err)
	promises := run.Judge().Promises
	return promises[slices.IndexFunc(promises, func(p judge.Promise) bool { return p.Name == "Service" })].Breaches
}

// Promise 5, with strong paths, no loss and one fault. The link finds that its wire is slow, and its phones leave it. If it took
// its idleness for a sign that the wire is whole again, the plan would book thirty times what it carries.
func TestFansStayFairWhileALinksWireStaysSlow(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{1, 5} {
		for _, breach := range fansSag(t, seed, 3000, 0) {
			t.Errorf("seed %d: %q failed %d times, as with %.110s", seed, breach.Rule, breach.Count, breach.Examples[0])
		}
	}
}

// A far wire falls silently to a quarter for 9 s. It heals during a light scene, which asks it for no more than its estimate, and a heavy one follows.
func TestAWireThatHealsInALightSceneIsSoonBookedAgain(t *testing.T) {
	t.Parallel()
	s, err := scenario.Load("testdata/healed-wire.json.gz")
	rig.Must(t, err)
	for network := range uint64(3) {
		hall{s}.holds(t, network+1)
	}
}
