package scenario

import (
	"bytes"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const example = `{
  "name": "example", "duration_s": 60, "ladder_kbps": [800, 1400, 2400], "size_factors": [1.0, 0.94],
  "controllers": 3, "origins": 2,
  "part_shares": [0.28, 0.08, 0.08, 0.08, 0.08, 0.08, 0.08, 0.08, 0.08, 0.08], "live_delay_s": 1,
  "feeds": [{"id": "main", "kind": "live"}, {"id": "goal", "kind": "replay", "segments": 8, "ready_s": 30}],
  "links": [{"id": "L0", "kbps": 300000, "delay_ms": 3, "jitter_ms": 4, "loss_percent": 0.5}, {"id": "L1", "kbps": 280000}],
  "viewers": [{"id": 0, "paths": {"L0": 40000, "L1": 9000}, "max_rung": 1},
    {"id": 1, "paths": {"L1": 5000}, "signal_factor": 0, "cold": true}],
  "events": [
    {"at_s": 0.5, "do": "watch", "viewer": 0, "feed": "main"},
    {"at_s": 10, "do": "rate", "node": "L0", "kbps": 0, "silent": true, "for_s": 5},
    {"at_s": 20, "do": "kill", "node": "leader", "for_s": 5},
    {"at_s": 21, "do": "rate", "node": "L0", "kbps": 1000, "for_s": 2},
    {"at_s": 31, "do": "watch", "viewer": 0, "feed": "goal"},
    {"at_s": 32, "do": "watch", "viewer": 1, "feed": "goal"},
    {"at_s": 35, "do": "move", "viewer": 0, "paths": {"L1": 700}},
    {"at_s": 40, "do": "leave", "viewer": 0},
    {"at_s": 50, "do": "cut", "node": "L1"},
    {"at_s": 51, "do": "starve", "node": "o1", "percent": 5}
  ]
}`

func mustParse(t *testing.T) *Scenario {
	t.Helper()
	s, err := Parse([]byte(example))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestQuestions(t *testing.T) {
	s := mustParse(t)
	goal, _ := s.Feed("goal")
	for name, c := range map[string]struct{ got, want any }{
		"second viewing":   {s.Viewings()[1], Viewing{Viewer: 0, Event: 4, Feed: goal, TapS: 31, EndS: 40, Speed: 1, EndEvent: 7}},
		"paths":            {[]Paths{s.PathsAt(0, 34), s.PathsAt(0, 35)}, []Paths{{"L0": 40000, "L1": 9000}, {"L1": 700}}},
		"rates":            {[]plan.Kbps{s.RateAt(0, 10), s.RateAt(0, 15), s.RateAt(0, 22), s.RateAt(1, 59)}, []plan.Kbps{0, 300000, 1000, 0}},
		"sizes":            {[]int{s.SegmentBytes(2, 0), s.SegmentBytes(3, 1)}, []int{200000, 329000}},
		"parts":            {[]int{s.PartsBytes(2, 0, 1), s.PartsBytes(2, 0, 2), s.PartsBytes(2, 0, Parts)}, []int{56000, 72000, 200000}},
		"signals":          {[]plan.Kbps{s.Viewers[0].Signal(900), s.Viewers[1].Signal(900)}, []plan.Kbps{900, 0}},
		"live delay":       {[]float64{s.LiveDelay().Seconds(), new(Scenario).LiveDelay().Seconds()}, []float64{1, 2.5}},
		"screens":          {[]plan.Rung{s.MaxRung(0), s.MaxRung(1)}, []plan.Rung{1, 2}},
		"defaults":         {[]string{s.Events[2].Disk, s.Events[8].From}, []string{DiskKept, FromAll}},
		"controller names": {[]bool{s.IsController("c2"), s.IsController("c3"), s.IsController("c01")}, []bool{true, false, false}},
	} {
		if !reflect.DeepEqual(c.got, c.want) {
			t.Errorf("%s: got %v, want %v", name, c.got, c.want)
		}
	}
}

func TestSaveThenLoadChangesNothing(t *testing.T) {
	for _, name := range []string{"plain.json", "packed.json.gz"} {
		path := filepath.Join(t.TempDir(), name)
		if err := mustParse(t).Save(path); err != nil {
			t.Fatal(err)
		}
		if got, err := Load(path); err != nil || !reflect.DeepEqual(got, mustParse(t)) {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}

func TestMistakesNameTheFieldAndTheValue(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{`"duration_s": 60`, `"duration_s": "long"`, `duration_s: "long" is not a number`},
		{`"duration_s": 60`, `"duration_s": -1`, `duration_s: -1 is not between`},
		{`1400`, `700`, `ladder_kbps[1]: 700 is not above`},
		{`[800, 1400, 2400]`, `[]`, `ladder_kbps: 0 rungs`},
		{`[800, 1400, 2400]`, `7`, `ladder_kbps: 7 is not a list`},
		{`0.94`, `0`, `size_factors[1]: 0 is not`},
		{`[800, `, `[2, `, `size_factors: part 1 of seq 0 has 40 bytes`},
		{`0.28, `, ``, `part_shares: 9 shares that add up to 0.72`},
		{`"live_delay_s": 1`, `"live_delay_s": -1`, `live_delay_s: -1 is not`},
		{`"jitter_ms": 4`, `"jitter_ms": -4`, `links[0].jitter_ms: -4`},
		{`"signal_factor": 0`, `"signal_factor": -2`, `viewers[1].signal_factor: -2`},
		{`, "percent": 5`, ``, `events[9].percent: 0`},
		{`"kind": "live"`, `"kind": "dead"`, `feeds[0].kind: "dead"`},
		{`"segments": 8`, `"segments": 0`, `feeds[1].segments: 0`},
		{`"id": "L1"`, `"id": "L0"`, `links[1].id: "L0" is used twice`},
		{`"id": "L1"`, `"id": "../x"`, `links[1].id: "../x" is not a name`},
		{`280000`, `2.5`, `links[1].kbps: 2.5 is not a whole number`},
		{`"id": 1`, `"id": 7`, `viewers[1].id: 7`},
		{`"L1": 5000`, `"L9": 5000`, `viewers[1].paths: "L9" is not a link`},
		{`"L1": 5000`, `"L1": -5`, `viewers[1].paths.L1: -5`},
		{`"max_rung": 1`, `"max_rung": 3`, `viewers[0].max_rung: 3`},
		{`"viewer": 1, `, ``, `events[5].viewer: missing`},
		{`"viewer": 1`, `"viewer": 2`, `events[5].viewer: 2`},
		{`"feed": "main"`, `"feed": "nil"`, `events[0].feed: "nil"`},
		{`"feed": "main"`, `"feed": [1]`, `events[0].feed: a list is not a string`},
		{`"at_s": 20`, `"at_s": 2`, `events[2].at_s: 2 is earlier`},
		{`"do": "kill"`, `"do": "maim"`, `events[2].do: "maim"`},
		{`"node": "leader"`, `"node": "c3"`, `events[2].node: "c3"`},
		{`"node": "leader"`, `"node": "c2", "disk": "new"`, `events[2].disk: "new"`},
		{`true, "for_s": 5`, `true, "for_s": 12`, `events[3].at_s: 21 is within another fault of L0`},
		{`{"L1": 700}`, `{"L1": 700}, "silent": true`, `events[6].paths`},
		{`"origins": 2,`, `"origins": 2`, `line 4`},
	} {
		_, err := Parse([]byte(strings.Replace(example, c.old, c.new, 1)))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %s: got %v, want %s", c.new, err, c.want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(example))
	f.Add([]byte("\x1f\x8b\x08"))
	f.Fuzz(func(t *testing.T, data []byte) {
		s, err := Parse(data)
		if err != nil {
			return
		}
		for _, w := range s.Viewings() {
			viewer := w.Viewer
			s.SegmentBytes(viewer, s.MaxRung(viewer))
			for name := range s.PathsAt(viewer, s.DurationS) {
				link, _ := s.LinkID(name)
				s.RateAt(link, s.DurationS/2)
			}
		}
		var written bytes.Buffer
		if err := s.Write(&written); err != nil {
			t.Fatal(err)
		}
		again, err := Parse(written.Bytes())
		if err != nil || !slices.Equal(again.Viewings(), s.Viewings()) {
			t.Fatalf("it does not survive being written: %v", err)
		}
	})
}
