package judge

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// The fair rung is 2 of 0, 1, 2 throughout. L2 is only there to be killed.
const evening = `{
  "name": "test", "duration_s": 40, "ladder_kbps": [100, 200, 400], "controllers": 3, "origins": 2,
  "feeds": [{"id": "main", "kind": "live"}],
  "links": [{"id": "L0", "kbps": 1000, "delay_ms": 100}, {"id": "L1", "kbps": 1000, "delay_ms": 200}, {"id": "L2", "kbps": 1000}],
  "viewers": [{"id": 0, "paths": {"L0": 9000, "L1": 9000}}],
  "events": [
    {"at_s": 0.25, "do": "watch", "viewer": 0, "feed": "main"},
    {"at_s": 5, "do": "kill", "node": "leader", "for_s": 4},
    {"at_s": 20, "do": "kill", "node": "L2", "for_s": 10}
  ]
}`

func digest(seq int, rung plan.Rung) string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, seq, rung)))
}

// flawless is a run of the evening in which everything holds. Plan i is made at i/2 s, and segment i asked for at 2i+0.25 s.
func flawless(t testing.TB) *Run {
	s, err := scenario.Parse([]byte(evening))
	if err != nil {
		t.Fatal(err)
	}
	r := &Run{
		Scenario: s, starts: []record.Start{{}},
		faults:    []record.Fault{{T: 5, Event: 1, Node: "c0"}, {T: 20, Event: 2, Node: "L2"}},
		takeovers: []record.Takeover{{T: -1, Node: "c0", Epoch: 1}, {T: 5.4, Node: "c1", Epoch: 2, FromEpoch: 1, FromSlot: 10, FromDigest: "plan 10"}},
	}
	for i := range 80 {
		p := record.Plan{T: float64(i) / 2, Node: "c0", Epoch: 1, Slot: uint64(i), Digest: fmt.Sprint("plan ", i), SolveMs: 1, Reports: 1}
		if i > 10 {
			p.Node, p.Epoch = "c1", 2
		}
		r.plans = append(r.plans, p)
		if i%10 == 0 {
			split := map[string]plan.Kbps{"L0": 200, "L1": 200}
			r.grants = append(r.grants, record.Grants{Epoch: p.Epoch, Slot: p.Slot, Grants: []record.Grant{{Rung: 2, SplitKbps: split}}})
		}
		for _, link := range []string{"L0", "L1"} {
			r.slots = append(r.slots, record.Slot{T: p.T + 0.4, Link: link, Epoch: p.Epoch, Slot: p.Slot, DeclaredKbps: 950, GrantedKbps: 200, SentBytes: 12500})
			r.wires = append(r.wires, record.Wire{T: p.T, Link: link, Bytes: int64(i) * 14000})
		}
	}
	for seq := range 20 {
		at := 2 * float64(seq)
		for rung := range plan.Rung(3) {
			r.published = append(r.published, record.Published{T: at, Node: "o0", Feed: "main", Seq: seq, Rung: rung, Bytes: s.SegmentBytes(seq, rung), SHA256: digest(seq, rung)})
		}
		p := r.plans[4*seq]
		r.segments = append(r.segments, record.Segment{
			Feed: "main", Seq: seq, Requested: at + 0.25, Done: at + 0.5, Played: at + 0.5, Epoch: p.Epoch, Slot: p.Slot, GrantedRung: 2,
		})
		r.playAt(seq, 2)
	}
	return r
}

func (r *Run) playAt(seq int, rung plan.Rung) {
	g := &r.segments[seq]
	g.Rung, g.Bytes, g.SHA256 = rung, r.Scenario.SegmentBytes(seq, rung), digest(seq, rung)
	g.Links = map[string]int{"L0": g.Bytes / 2, "L1": g.Bytes / 2}
}

func (r *Run) stallBefore(seq int, seconds float64) {
	for i := seq; i < len(r.segments); i++ {
		r.segments[i].Done += seconds
		r.segments[i].Played += seconds
	}
}

func near(a, b float64) bool { return math.Abs(a-b) < 1e-9 }

func TestMeasures(t *testing.T) {
	r := flawless(t)
	r.playAt(0, 0)
	r.playAt(15, 1)
	r.stallBefore(16, 0.5)
	r.segments[3].Wasted = 18750
	r.starts[0].Delayed = true
	r.usage = []record.Usage{{T: 20, Role: "link", CPUSeconds: 4, PeakBytes: 3 << 20}, {T: 40, Role: "link", CPUSeconds: 6}, {T: 40, Role: "crowd", CPUSeconds: 9}}
	r.writes = []record.Writes{{Writes: 50, Seconds: 10}, {Writes: 50, Seconds: 30}}
	for i := range r.slots {
		r.slots[i].Writes = 5
	}
	v := r.Judge()
	if !v.Held() {
		t.Fatalf("%+v", v.Promises)
	}
	const viewedS = 39.75
	lost := math.Log(4)*(0.75+2) + math.Log(2)*2 // the waits and the first segment at a quarter, one segment at half
	for name, want := range map[string]float64{
		"wait_p99_s": 0.75, "start_p99_s": 0.25, "stall_max_s": 0.5, "long_stalls": 0, "epochs": 2, "plan_gap_max_s": 0.5,
		"multipath": 1, "split_followed": 1, "waste": 0.01, "live_delay_p99_s": 3, "at_fair": 0.9, "ungranted": 0,
		"live_delay_p50_s": 2.5, "delayed": 1, "link_cores": 0.25, "link_peak_mb": 3, "phone_writes_per_s": 2.5, "link_write_kb": 2.5,
		"switches_per_min": 2 * 60 / (viewedS - 10), "quality": math.Exp(-(lost + 0.25*math.Log(4)) / viewedS), // the bound counts all of second 0
	} {
		if got, ok := v.Measures[name]; !ok || math.Abs(got-want) > 1e-9 {
			t.Errorf("%s is %v, want %v", name, got, want)
		}
	}

	var byCause [lossCauses]float64
	for _, s := range v.Timeline() {
		for cause, utility := range s.lost {
			byCause[cause] += utility / math.Log(2)
		}
	}
	want := [lossCauses]float64{lostWaiting: 1.5, lostFirst: 4, lostUnderLater: 2}
	if !slices.EqualFunc(byCause[:], want[:], near) {
		t.Errorf("lost %v halvings, want %v", byCause, want)
	}
	var story strings.Builder
	if v.PrintSlowest(&story, 1); !strings.Contains(story.String(), "stalled at 32.500 s for 0.500 s") {
		t.Errorf("the story leaves out the stall:\n%s", &story)
	}
}

func TestEachBreachIsCaught(t *testing.T) {
	for _, c := range []struct {
		promise int
		rule    string
		spoil   func(r *Run)
	}{
		{capacity, "epoch never goes back", func(r *Run) { r.slots[40].Epoch, r.slots[40].Slot = 1, 9 }},
		{capacity, "only acknowledged plans", func(r *Run) { r.slots[40].Slot = 999 }},
		{capacity, "granted no more", func(r *Run) { r.slots[22].GrantedKbps = 951 }},
		{capacity, "sends no more", func(r *Run) { r.slots[22].SentBytes = 59376 }},
		{capacity, "declares no more", func(r *Run) { r.slots[22].DeclaredKbps = 1001 }},
		{capacity, "account for every byte", func(r *Run) { r.slots = r.slots[20:] }},
		{capacity, "lasts 500 ms", func(r *Run) { r.slots = slices.Insert(r.slots, 0, r.slots[0], r.slots[0]) }},
		{capacity, "fits its links", func(r *Run) { r.grants[2].Grants[0].SplitKbps["L2"] = 1001 }},
		{capacity, "fits its links", func(r *Run) { r.grants[2].Grants[0].SplitKbps["L2"] = 1 }}, // which has declared nothing
		{capacity, "fits its links", func(r *Run) { // only with what an edge has derived
			r.grants = append(r.grants, record.Grants{Edge: "e0", Epoch: r.grants[2].Epoch, Slot: r.grants[2].Slot, Grants: []record.Grant{{Viewer: 1, SplitKbps: map[string]plan.Kbps{"L0": 751}}}})
		}},
		{capacity, "count the grants", func(r *Run) { // by clinging to an expired plan, with no fault to excuse it
			for i := 84; i < len(r.slots); i++ {
				r.slots[i].Slot, r.slots[i].GrantedKbps = 40, 0
			}
		}},
		{capacity, "carries its rung", func(r *Run) { r.grants[2].Grants[0].SplitKbps["L1"] = 100 }},
		{capacity, "count the grants", func(r *Run) {
			for i := range r.slots {
				r.slots[i].GrantedKbps = 0
			}
		}},
		{integrity, "length and digest", func(r *Run) { r.segments[7].SHA256 = digest(7, 1) }},
		{integrity, "pieces add up", func(r *Run) { r.segments[7].Links["L0"] += 1000 }},
		{integrity, "origins agree", func(r *Run) { r.published = append(r.published, r.published[0]); r.published[0].SHA256 = digest(99, 0) }},
		{durability, "has one leader", func(r *Run) { r.takeovers = append(r.takeovers, r.takeovers[1]) }},
		{durability, "by the epoch's leader", func(r *Run) { r.plans[30].Node = "c2" }},
		{durability, "survives", func(r *Run) { r.takeovers[1].FromSlot, r.takeovers[1].FromDigest = 9, "plan 9" }},
		{durability, "read back", func(r *Run) { r.takeovers[1].FromDigest = "another" }},
		{expiry, "within its grant", func(r *Run) { r.segments[7].GrantedRung = 1 }},
		{expiry, "within its grant", func(r *Run) { r.segments[7].Epoch, r.segments[7].Slot = 0, 0 }},
		{expiry, "holds for 4 slots", func(r *Run) { r.segments[7].Slot -= 4 }},
		{expiry, "is the plan's", func(r *Run) { r.grants[2].Grants[0].Rung = 1 }},
		{service, "steady wait", func(r *Run) { r.stallBefore(15, 1.05) }},
		{service, "steady wait", func(r *Run) { r.segments = r.segments[:19] }},
		{service, "two rungs under", func(r *Run) { r.playAt(15, 0) }},
		{fairPlay, "fault is applied", func(r *Run) { r.faults[1].T += 2 }},
		{fairPlay, "writes nothing", func(r *Run) { r.slots = append(r.slots, record.Slot{T: 25, Link: "L2"}) }},
		{fairPlay, "leader is replaced", func(r *Run) { r.takeovers[1].T = 9.5 }},
		{fairPlay, "held to its rate", func(r *Run) { r.wires[158].Bytes += 300_000 }},
		{fairPlay, "crossed the shaped wire", func(r *Run) { r.wires = nil }},
		{fairPlay, "after the tap", func(r *Run) { r.segments[0].Requested = 0 }},
		{fairPlay, "one after another", func(r *Run) { r.stallBefore(3, -0.1) }},
		{fairPlay, "round trip", func(r *Run) { r.starts[0].Delayed, r.segments[0].Done = true, 0.44 }},
		{fairPlay, "round trip", func(r *Run) { r.starts[0].Delayed, r.Scenario.Viewers[0].Cold = true, true }},
		{fairPlay, "held to its ceiling", func(r *Run) { r.segments[3].Done = r.segments[3].Requested + 0.01 }},
		{fairPlay, "dead link", func(r *Run) {
			r.Scenario.Viewers[0].Paths["L2"], r.segments[12].Links = 9000, map[string]int{"L2": 100_000}
		}},
		{fairPlay, "as it is filmed", func(r *Run) { r.published[57].T -= 1.5 }},
		{fairPlay, "before its filming", func(r *Run) { g := &r.segments[4]; r.playAt(4, 0); g.Requested, g.Epoch, g.Slot = 3.9, 0, 0 }},
		{fairPlay, "has its size", func(r *Run) { r.published[0].Bytes -= 2 }},
		{fairPlay, "written out whole", func(r *Run) { r.grants = nil }},
		{fairPlay, "fit the scenario", func(r *Run) { r.segments[3].Rung = 7 }},
	} {
		r := flawless(t)
		c.spoil(r)
		wantBreach(t, r.Judge(), c.promise, c.rule)
	}
}

// wantBreach requires that a rule of one promise was broken, and that all other promises held.
func wantBreach(t *testing.T, v *Verdict, broken int, rule string) {
	t.Helper()
	for promise, p := range v.Promises {
		caught := slices.ContainsFunc(p.Breaches, func(b Breach) bool { return strings.Contains(b.Rule, rule) })
		if promise == broken && (!caught || v.Held()) || promise != broken && len(p.Breaches) > 0 {
			t.Errorf("breaking %q: %s has %+v", rule, p.Name, p.Breaches)
		}
	}
}

func TestServiceIsPromisedOnlyAtSteadyMoments(t *testing.T) {
	r := flawless(t)
	r.stallBefore(2, 1.5) // soon after the tap
	r.playAt(8, 0)        // soon after the leader's return
	if v := r.Judge(); !v.Held() || v.Measures["long_stalls"] != 1 {
		t.Errorf("%+v, with %v long stalls", v.Promises, v.Measures["long_stalls"])
	}
}

func TestPictureSkippedBeyondAStallIsWait(t *testing.T) {
	r := flawless(t)
	r.segments = slices.Delete(r.segments, 10, 11)
	r.stallBefore(10, -1.5)                                                                                       // which leaves half a second's stall for the 2 s skipped
	if m := r.Judge().Measures; m["skipped_segments"] != 1 || math.Abs(m["wait_p50_s"]-(0.25+0.5+1.5+1)) > 1e-9 { // it runs dry 1 s before the end
		t.Errorf("got %v", m)
	}
}

func TestAStarvedNodeNeedNotFallSilent(t *testing.T) {
	r := flawless(t)
	starved := strings.NewReplacer(`"kill"`, `"starve", "percent": 5`, `"node": "L2"`, `"node": "L0"`).Replace(evening)
	s, err := scenario.Parse([]byte(starved))
	if err != nil {
		t.Fatal(err)
	}
	r.Scenario, r.takeovers[1].T = s, 9.5
	if v := r.Judge(); !v.Held() {
		t.Errorf("%+v", v.Promises)
	}
}

func TestBaselineIsHeldToItsBytesAlone(t *testing.T) {
	r := flawless(t)
	r.baselines, r.plans, r.takeovers, r.faults = []record.Baseline{{Players: "tuned"}}, nil, nil, r.faults[1:]
	r.stallBefore(15, 2)
	if v := r.Judge(); !v.Held() {
		t.Errorf("%+v", v.Promises)
	}
	if r.segments[0].SHA256 = ""; r.Judge().Held() {
		t.Error("wrong bytes passed")
	}
}

func writeAll[L record.Line](w *record.Writer, lines []L) {
	for _, line := range lines {
		w.Write(line)
	}
}

// save leaves the run as a drill would, and returns its folder and its one file of records.
func (r *Run) save(t testing.TB) (dir, file string) {
	dir = t.TempDir()
	if err := r.Scenario.Save(filepath.Join(dir, "scenario.json.gz")); err != nil {
		t.Fatal(err)
	}
	w, err := record.Create(filepath.Join(dir, "records"), "all")
	if err != nil {
		t.Fatal(err)
	}
	writeAll(w, r.starts)
	writeAll(w, r.faults)
	writeAll(w, r.wires)
	writeAll(w, r.published)
	writeAll(w, r.parts)
	writeAll(w, r.takeovers)
	writeAll(w, r.plans)
	writeAll(w, r.grants)
	writeAll(w, r.slots)
	writeAll(w, r.segments)
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	files, _ := filepath.Glob(filepath.Join(dir, "records", "*"))
	return dir, files[0]
}

func TestLoadForgivesOnlyALastLineCutShort(t *testing.T) {
	dir, _ := flawless(t).save(t)
	for _, c := range []struct {
		name, content string
		loads         bool
	}{
		{"killed.jsonl", "{\"ev\":\"other\"}\n{\"ev\":\"slot\",\"t\":", true},
		{"killed.jsonl.gz", "", true},
		{"spoilt.jsonl", "{\"ev\":\"slot\",\"t\":\n", false},
	} {
		if err := os.WriteFile(filepath.Join(dir, "records", c.name), []byte(c.content), 0o600); err != nil {
			t.Fatal(err)
		}
		if r, err := Load(dir); (err == nil) != c.loads || err == nil && !r.Judge().Held() {
			t.Errorf("with %s: %v", c.name, err)
		}
	}
}

func FuzzRecords(f *testing.F) {
	r := inParts(f)
	r.parts, r.segments[0] = r.parts[:2], flawless(f).segments[0]
	r.wires, r.published, r.plans, r.slots, r.segments, r.grants = r.wires[:3], r.published[:3], r.plans[:2], r.slots[:2], r.segments[:2], r.grants[:1]
	_, file := r.save(f)
	seed, err := os.ReadFile(file)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(seed)
	f.Fuzz(func(_ *testing.T, data []byte) {
		var file Run
		if file.read(bytes.NewReader(data)) != nil {
			return
		}
		if run, err := join(r.Scenario, []Run{file}); err == nil {
			v := run.Judge()
			v.PrintSlowest(io.Discard, 1)
			v.PrintLosses(io.Discard)
			v.LinkLoads()
		}
	})
}
