package moment

import (
	"bytes"
	"encoding/json"
	"math"
	"reflect"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// At 10 s the east link is dead, viewer 2's replay has ended, and viewer 3 has no signal.
const evening = `{
  "name": "small", "duration_s": 20, "ladder_kbps": [950, 1900, 3800], "controllers": 3, "origins": 2,
  "feeds": [{"id": "main", "kind": "live"}, {"id": "goal", "kind": "replay", "segments": 2}],
  "links": [{"id": "west", "kbps": 2000}, {"id": "east", "kbps": 50000}],
  "viewers": [{"id": 0, "paths": {"west": 9000, "east": 9000}}, {"id": 1, "paths": {"east": 9000}},
    {"id": 2, "paths": {"west": 9000}}, {"id": 3, "paths": {"west": 0}}],
  "events": [
    {"at_s": 1, "do": "watch", "viewer": 0, "feed": "main"}, {"at_s": 1, "do": "watch", "viewer": 1, "feed": "main"},
    {"at_s": 1, "do": "watch", "viewer": 2, "feed": "goal"}, {"at_s": 1, "do": "watch", "viewer": 3, "feed": "main"},
    {"at_s": 8, "do": "kill", "node": "east"}]
}`

func solve(t *testing.T, atS float64) (*Moment, error) {
	t.Helper()
	s, err := scenario.Parse([]byte(evening))
	if err != nil {
		t.Fatal(err)
	}
	return Solve(s, atS)
}

func TestJSONAndSummary(t *testing.T) {
	m, err := solve(t, 10)
	if err != nil {
		t.Fatal(err)
	}
	var out bytes.Buffer
	if err := m.WriteJSON(&out); err != nil {
		t.Fatal(err)
	}
	var got struct{ Grants []record.Grant }
	if err := json.Unmarshal(out.Bytes(), &got); err != nil {
		t.Fatal(err)
	}
	want := []record.Grant{
		{Viewer: 0, Rung: 1, SplitKbps: map[string]plan.Kbps{"west": 1900}},
		{Viewer: 1, SplitKbps: map[string]plan.Kbps{}},
		{Viewer: 3, SplitKbps: map[string]plan.Kbps{}},
	}
	if !reflect.DeepEqual(got.Grants, want) || !strings.Contains(out.String(), `"solve_ms":`) {
		t.Errorf("got %s", &out)
	}

	out.Reset()
	if err := m.WriteSummary(&out); err != nil {
		t.Fatal(err)
	}
	for _, line := range []string{
		"3 viewers on 2 links", "Full links: 1 of 2\n  west", "Out of service: east", "Cannot be served: 2",
		"viewer 1: no link that it reaches is usable (east)",
	} {
		if !strings.Contains(out.String(), line) {
			t.Errorf("no %q in\n%s", line, &out)
		}
	}
}

func TestMomentOutsideTheEvening(t *testing.T) {
	for _, atS := range []float64{-1, 20, math.NaN()} {
		if _, err := solve(t, atS); err == nil {
			t.Errorf("%g s was solved", atS)
		}
	}
	if m, err := solve(t, 0); err != nil || m.WriteSummary(&bytes.Buffer{}) != nil {
		t.Errorf("an empty hall: %v", err)
	}
}
