package judge

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// onEdges is the flawless run on two edges. e0 sends on both links until it is cut from the controllers at 20 s, and e1 from then on.
// Each holds most of a link.
func onEdges(t testing.TB, replace ...string) *Run {
	text := strings.NewReplacer(`"origins": 2`, `"origins": 2, "edges": 2`, `"kill", "node": "L2"`, `"cut", "from": "controllers", "node": "e0"`).Replace(evening)
	s, err := scenario.Parse([]byte(strings.NewReplacer(replace...).Replace(text)))
	if err != nil {
		t.Fatal(err)
	}
	r := flawless(t)
	r.Scenario, r.faults[1].Node = s, "e0"
	for i := range r.slots {
		slot := &r.slots[i]
		if slot.Edge, slot.GrantedKbps = "e0", 900; slot.T > 20 {
			slot.Edge = "e1"
		}
	}
	return r
}

// goOn has e0 write so many more slots for L0 after 20 s, out of phase with e1's.
func (r *Run) goOn(slots int, granted plan.Kbps, sentBytes int) {
	for i := range slots {
		r.slots = append(r.slots, record.Slot{T: 20.3 + float64(i)/2, Edge: "e0", Link: "L0", Epoch: 2, Slot: 39, DeclaredKbps: 950, GrantedKbps: granted, SentBytes: sentBytes})
	}
	order(r.slots, 0, func(l *record.Slot) *float64 { return &l.T })
}

func TestAHandoverMayOverlapInTheRecords(t *testing.T) {
	for name, overlap := range map[string]func(*Run){
		"the slot in which its grants ended": func(r *Run) { r.goOn(1, 900, 50_000); r.slotOf("e0", 20.3).AfterGrantsMs = 400 },
		"the lowest rung with no grant":      func(r *Run) { r.goOn(20, 0, 6000) },
	} {
		r := onEdges(t)
		if overlap(r); !r.Judge().Held() {
			t.Errorf("%s: %+v", name, r.Judge().Promises)
		}
	}
}

func TestEachBreachByEdgesIsCaught(t *testing.T) {
	for _, c := range []struct {
		promise int
		rule    string
		spoil   func(r *Run)
	}{
		{capacity, "booked twice", func(r *Run) { r.goOn(3, 51, 0) }},
		{capacity, "together send no more", func(r *Run) {
			for i := range r.slots {
				r.slots[i].SentBytes = 40_000
			}
			r.goOn(4, 0, 40_000)
		}},
		{capacity, "epoch never goes back", func(r *Run) { r.slots[100].Epoch, r.slots[100].Slot = 1, 9 }},
		{capacity, "count the grants", func(r *Run) {
			for i := range r.slots {
				r.slots[i].GrantedKbps = 100
			}
		}},
		{fairPlay, "links and edges", func(r *Run) { r.slots[100].Edge = "" }},
		{fairPlay, "writes nothing", func(r *Run) { r.Scenario.Events[2].Do = scenario.Pause; r.goOn(5, 0, 0) }},
		{fairPlay, "fault is applied", func(r *Run) { r.baselines, r.faults = []record.Baseline{{Players: "tuned"}}, nil }},
	} {
		r := onEdges(t)
		c.spoil(r)
		wantBreach(t, r.Judge(), c.promise, c.rule)
	}
}

func TestAnEdgesFaultStrikesItsViewers(t *testing.T) {
	r := onEdges(t)
	r.stallBefore(11, 1.5)
	r.usage = []record.Usage{{T: 40, Role: "edge", CPUSeconds: 10}}
	v := r.Judge()
	if m := v.Measures; !v.Held() || !near(m["struck_wait_p99_s"], 1.75) || !near(m["cores_per_gbit"], 0.25/m["mean_gbit_s"]) {
		t.Errorf("%+v, with %v", v.Promises, m)
	}
	if struck := flawless(t).Judge().Measures["struck_wait_p99_s"]; struck != 0 {
		t.Errorf("the fault of a link that nobody reaches struck for %v s", struck)
	}
}

func TestTheOptimumNeedsOneEdge(t *testing.T) {
	for edges, want := range map[string][]int8{"1": {-1}, "2": {2}} {
		s := onEdges(t, `"edges": 2`, `"edges": `+edges).Scenario
		if got := solve(s, 25, []int{0}, nil, []float64{0, math.Ln2, 2 * math.Ln2}).fair; !slices.Equal(got, want) {
			t.Errorf("with one of %s edges cut, the fair rungs are %v, want %v", edges, got, want)
		}
	}
}

func TestAFaultOfAnotherEdgeExcusesNoStall(t *testing.T) {
	r := onEdges(t, `"edges": 2`, `"edges": 3`, `"node": "e0"`, `"node": "e2"`)
	r.faults[1].Node = "e2"
	r.stallBefore(11, 1.5)
	wantBreach(t, r.Judge(), service, "steady wait")
}

func TestAnEdgesReturnExcusesOnlyTheViewersThatItTakesBack(t *testing.T) {
	r := onEdges(t)
	r.stallBefore(17, 1.5)
	wantBreach(t, r.Judge(), service, "steady wait")
	for i := range r.slots {
		if r.slots[i].T > 33 {
			r.slots[i].Edge = "e0"
		}
	}
	if v := r.Judge(); !v.Held() {
		t.Errorf("%+v", v.Promises)
	}
}
