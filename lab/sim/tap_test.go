package sim

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// The segments fit in TCP's first window and the round trip is long, so a viewing's wait is a count of round trips.
func TestRoundTripsFromATapToItsFirstPart(t *testing.T) {
	t.Parallel()
	const roundTripS = 0.1
	paths := scenario.Paths{"L0": 50_000, "L1": 30_000}
	s := &scenario.Scenario{
		Name: "taps", DurationS: 12, Ladder: plan.Ladder{40, 60}, Controllers: 3, Origins: 1,
		Feeds:   []scenario.Feed{{ID: "main", Kind: scenario.Live}, {ID: "goal", Kind: scenario.Replay, Segments: 4}},
		Links:   []scenario.Link{{ID: "L0", Kbps: 100_000, DelayMs: 500 * roundTripS}, {ID: "L1", Kbps: 100_000, DelayMs: 500 * roundTripS}},
		Viewers: []scenario.Viewer{{ID: 0, Paths: paths}, {ID: 1, Paths: paths, Cold: true}},
	}
	var want []int
	tap := func(atS float64, viewer int, feed string, roundTrips int) {
		s.Events, want = append(s.Events, scenario.Event{AtS: atS, Do: scenario.Watch, Viewer: viewer, Feed: feed}), append(want, roundTrips)
	}
	tap(3.5, 0, "main", 1)
	tap(5.5, 1, "main", 3) // TCP, TLS, and the WebSocket with the tap in it
	tap(7.5, 0, "goal", 1)
	tap(9.5, 1, "goal", 1)

	first := map[int]record.Segment{}
	for line := range bytes.Lines(allRecords(t, play(t, s, 1))) {
		var g record.Segment
		if json.Unmarshal(line[bytes.IndexByte(line, '{'):], &g) == nil && g.Parts != nil && first[g.Watch].Parts == nil {
			first[g.Watch] = g
		}
	}
	for i, e := range s.Events {
		g := first[i]
		if got := (g.Requested + g.Parts[0][0]/1000 - record.Seconds(began.Add(zero)) - e.AtS) / roundTripS; int(got) != want[i] || len(g.Links) != 2 || g.Wasted > 0 {
			t.Errorf("the tap at %.1f s took %.2f round trips, want %d; it kept %v and wasted %d bytes", e.AtS, got, want[i], g.Links, g.Wasted)
		}
	}
}
