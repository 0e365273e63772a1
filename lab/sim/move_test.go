package sim

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/judge"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// ring is a hall of three edges, in which half of the fans reach one link and the rest two.
func ring(links, fans int, kbps plan.Kbps, durationS float64) *scenario.Scenario {
	s := &scenario.Scenario{
		Name: "ring", DurationS: durationS, Ladder: plan.Ladder{200, 400, 800}, SizeFactors: []float64{1}, Controllers: 3, Origins: 2, Edges: 3,
		Feeds: []scenario.Feed{{ID: "main", Kind: scenario.Live}, {ID: "goal", Kind: scenario.Replay, Segments: 40}},
	}
	for i := range links {
		s.Links = append(s.Links, scenario.Link{ID: fmt.Sprint("L", i), Kbps: kbps, DelayMs: 5})
	}
	for i := range fans {
		s.Viewers = append(s.Viewers, scenario.Viewer{ID: i, Paths: scenario.Paths{s.Links[i%links].ID: 9000, s.Links[(i+i/links%2)%links].ID: 9000}})
		s.Events = append(s.Events, scenario.Event{AtS: 1 + 2*float64(i)/float64(fans), Do: scenario.Watch, Viewer: i, Feed: s.Feeds[i%5%2].ID})
	}
	return s
}

// playJudged plays an evening that has been meddled with, and returns its waits of over some seconds.
func playJudged(t *testing.T, s *scenario.Scenario, overS float64, meddle func(*world)) (*world, []judge.Gap) {
	return playJudgedOn(t, s, 1, overS, meddle)
}

func playJudgedOn(t *testing.T, s *scenario.Scenario, network uint64, overS float64, meddle func(*world)) (*world, []judge.Gap) {
	dir := t.TempDir()
	records := filepath.Join(dir, "records")
	err := errors.Join(os.Mkdir(records, 0o755), s.Save(filepath.Join(dir, "scenario.json.gz")))
	w := newWorld(s, network, storm{}, records)
	meddle(w)
	if err = errors.Join(err, w.run()); err != nil {
		t.Fatal(err)
	}
	run, err := judge.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	return w, run.Gaps(overS)
}

// Every link is booked to the full, and one of them carries only half of what the venue file says.
func TestFullLinksChangeHandsWithinOneBudgetAndWithNoStall(t *testing.T) {
	t.Parallel()
	passFullLinksRound(t, 1)
}

func TestNoHandoverMisleadsTheMeterOfASlowWire(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-meter-23", "handovers cost") {
		return
	}
	for network := uint64(15); network < 70 && !t.Failed(); network++ { // about one in nine shows it
		passFullLinksRound(t, network)
	}
}

func passFullLinksRound(t *testing.T, network uint64) {
	const slowKbps = 12_000
	s := ring(3, 150, 2*slowKbps, 50)
	s.Events = append(s.Events, scenario.Event{AtS: 4, Do: scenario.Rate, Node: "L0", Kbps: slowKbps, Silent: true})
	w, gaps := playJudgedOn(t, s, network, 0.1, func(w *world) {
		for slot := 40; slot < 100; slot++ {
			w.at(float64(slot)/2, func() {
				var booked plan.Kbps
				for _, g := range w.store.leader.last.Grants {
					booked += g.On(0)
				}
				if w.store.leader.placer.Drained = []plan.EdgeID{plan.EdgeID(slot / 8 % 3)}; booked > slowKbps*3/2 {
					t.Errorf("plan %v books %d kbit/s on the slow link", w.store.leader.last.ID, booked)
				}
			})
		}
	})
	if gaps = slices.DeleteFunc(gaps, func(g judge.Gap) bool { return g.FromS < 20 }); len(gaps) > 0 || w.promises.tally.handovers < 8 {
		t.Errorf("%d handovers cost %d stalls: %+v", w.promises.tally.handovers, len(gaps), gaps[:min(3, len(gaps))])
	}
}

func TestAPlannedMoveOnAnOverfullWireCostsNoWatcherAPlace(t *testing.T) {
	t.Parallel()
	w, gaps := playJudged(t, oneWire(42), 0.1, func(w *world) {
		for atS := 20.0; atS < 65; atS += 8 {
			w.at(atS, func() { w.store.leader.placer.Drained = []plan.EdgeID{w.store.newest.plan.Senders[0].Edge} })
		}
	})
	if gaps = stallsOfWatchers(gaps); len(gaps) > 0 || w.promises.tally.handovers < 6 {
		t.Errorf("%d handovers cost %d stalls: %+v", w.promises.tally.handovers, len(gaps), gaps[:min(3, len(gaps))])
	}
}

func TestEdgesThatAreAllShortOfProcessorTimeDoNotPassTheirLinksRound(t *testing.T) {
	t.Parallel()
	s := ring(12, 180, 20_000, 60)
	before := 0
	w, gaps := playJudged(t, s, 1, func(w *world) {
		w.at(12, func() {
			before, w.edges[0].cores, w.edges[1].cores, w.edges[2].cores = w.promises.tally.handovers, 0.035, 0.0385, 0.04375
		})
	})
	if moves := w.promises.tally.handovers - before; moves > len(s.Links) || len(gaps) > 0 {
		t.Errorf("%d links moved, and there were %d long waits", moves, len(gaps))
	}
}

// There is room for all at the top rung. Nothing can hide a gap in the grants of a fan who reaches one link.
func TestAnEdgeThatStopsAndReturnsCostsNoFanAStallOrARung(t *testing.T) {
	t.Parallel()
	const fans, stopsAtS = 60, 14.2
	s := ring(6, fans, 20_000, 34)
	dir := t.TempDir()
	w := newWorld(s, 1, storm{}, dir)
	e, handovers := w.edges[1], 0
	w.at(stopsAtS, func() { e.worker.Stop(); handovers = w.promises.tally.handovers })
	w.at(stopsAtS+3, e.kill)
	w.at(stopsAtS+4, e.boot)
	if err := w.run(); err != nil {
		t.Fatal(err)
	}
	back := slices.ContainsFunc(w.store.newest.plan.Senders, func(s plan.Sender) bool { return s.Edge == e.id })
	if handovers = w.promises.tally.handovers - handovers; handovers < 2 || !back {
		t.Fatalf("there were %d handovers, and the senders are %+v", handovers, w.store.newest.plan.Senders)
	}
	records, err := os.ReadFile(filepath.Join(dir, "crowd.jsonl"))
	if err != nil {
		t.Fatal(err)
	}
	playedAt, segments := map[int]float64{}, 0
	for line := range bytes.Lines(records) {
		var g record.Segment
		if json.Unmarshal(line, &g) != nil || g.Parts == nil || g.Requested < w.seconds(zero)+stopsAtS-2 {
			continue
		}
		atS := g.Requested - w.seconds(zero)
		if segments++; g.Rung < s.Ladder.Top() {
			t.Errorf("viewer %d took rung %d at %.2f s", g.Viewer, g.Rung, atS)
		}
		for _, part := range g.Parts {
			at := atS + part[1]/1000
			if last, played := playedAt[g.Watch]; played && at > last+0.21 {
				t.Errorf("viewer %d stalled from %.2f to %.2f s", g.Viewer, last+0.2, at)
			}
			playedAt[g.Watch] = at
		}
	}
	if segments < 8*fans {
		t.Errorf("only %d segments played", segments)
	}
}
