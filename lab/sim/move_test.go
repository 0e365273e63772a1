package sim

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// There is room for all at the top rung. Half of the fans reach one link, so nothing can hide a gap in its grants.
func TestAnEdgeThatStopsAndReturnsCostsNoFanAStallOrARung(t *testing.T) {
	t.Parallel()
	const links, fans, stopsAtS = 6, 60, 14.2
	s := &scenario.Scenario{
		Name: "restart", DurationS: 34, Ladder: plan.Ladder{200, 400, 800}, Controllers: 3, Origins: 2, Edges: 3,
		Feeds: []scenario.Feed{{ID: "main", Kind: scenario.Live}, {ID: "goal", Kind: scenario.Replay, Segments: 20}},
	}
	for i := range links {
		s.Links = append(s.Links, scenario.Link{ID: fmt.Sprint("L", i), Kbps: 20_000, DelayMs: 5})
	}
	for i := range fans {
		s.Viewers = append(s.Viewers, scenario.Viewer{ID: i, Paths: scenario.Paths{s.Links[i%links].ID: 9000, s.Links[(i+i/links%2)%links].ID: 9000}})
		s.Events = append(s.Events, scenario.Event{AtS: 1 + 2*float64(i)/fans, Do: scenario.Watch, Viewer: i, Feed: s.Feeds[i%5%2].ID})
	}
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
