// Package judge holds a drill's records against the five promises and the rules of play, and measures the run against
// the offline fair optimum. It trusts no node, and shares no logic with any.
package judge

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// All in seconds.
const (
	segmentS  = 2.0
	partS     = segmentS / scenario.Parts
	slotS     = 0.5
	bufferS   = 6.0    // the longest between a segment's arrival and its playing
	requestS  = 10.0   // the longest between the request for a segment and its playing, waits aside
	settleS   = 10.0   // from a disturbance to the next steady moment
	skewS     = 0.1    // allowed between the clocks of two machines
	lagS      = 1.0    // allowed for the runner to apply an event
	roundingS = 0.0015 // of times that were written in whole milliseconds
)

// catchUpSpeed is how fast a live feed may play, to get nearer to the camera.
const catchUpSpeed = 1.1

// The positions in Verdict.Promises.
const (
	capacity = iota
	integrity
	durability
	expiry
	service
	fairPlay
)

// Verdict is what a run measured, and what it held.
type Verdict struct {
	Name string `json:"scenario"`
	// Baseline names the stock players of a run with no controller, and is empty for a run of Kestrel.
	Baseline string             `json:"baseline,omitempty"`
	Measures map[string]float64 `json:"measures"`
	// Promises holds the five promises in order, and then the rules of play.
	Promises []Promise `json:"promises"`

	run        *Run
	s          *scenario.Scenario
	origin     map[content]*record.Published
	appeared   map[feedSeq]appearance
	filming    map[string]float64  // when each live feed's camera began on seq 0
	slots      map[string]slotList // by link
	viewings   []viewing
	viewingsOf map[plan.ViewerID][]scenario.Viewing
	viewedS    float64   // their total length
	optima     []optimum // for the middle of each second
	fitting    [][]int8  // for each of those, if it was needed: the rung that fits each viewer in real bytes
	utility    []float64 // by rung: the log of its bitrate over the lowest
	keptBytes  map[string]int
	acked      map[plan.ID]*record.Plan
}

// Promise is the verdict on one promise.
type Promise struct {
	Name      string `json:"name"`
	Statement string `json:"statement"`
	// Made is false for the promises that a baseline does not make.
	Made     bool     `json:"made"`
	Breaches []Breach `json:"breaches"`
}

// Breach is one way in which a promise was broken.
type Breach struct {
	Rule     string   `json:"rule"`
	Count    int      `json:"count"`
	Examples []string `json:"examples"`
}

// Judge measures the run and checks every promise.
func (r *Run) Judge() *Verdict {
	v := &Verdict{Name: r.Scenario.Name, Measures: map[string]float64{}, run: r, s: r.Scenario}
	if len(r.baselines) > 0 {
		v.Baseline = r.baselines[0].Players
	}
	coordinated := v.Baseline == ""
	v.Promises = []Promise{
		capacity:   {"Capacity", "No link is granted or sends more than it declares in any slot, or goes back an epoch.", coordinated, []Breach{}},
		integrity:  {"Bytes", "Every played segment is the origin's, with no piece twice or of another bitrate.", true, []Breach{}},
		durability: {"Durability", "An epoch has one leader, who found the newest acknowledged plan.", coordinated, []Breach{}},
		expiry:     {"Expiry", "A viewer goes above the lowest rung only on a grant at most 4 slots old.", coordinated, []Breach{}},
		service:    {"Service", "In steady state no covered viewer waits over 1 s, or is two rungs under its fair one.", coordinated, []Breach{}},
		fairPlay:   {"Rules of play", "The faults, the shaping, the feeds and the playing were what the scenario says.", true, []Breach{}},
	}
	v.readOrigins()
	v.dateFilming()
	v.checkFilming()
	v.readViewings()
	if coordinated {
		v.readSlots()
	}
	v.solveOptima()
	v.leaveOutHostile()
	v.checkBytes()
	v.checkEmulation()
	v.measureWaits()
	v.checkSeeks()
	v.measureQuality()
	v.measureCost()
	v.measureWrites()
	if coordinated {
		v.checkDurability()
		v.checkCapacity()
		v.checkExpiry()
		v.checkWholePlans()
		v.measurePlans()
	}
	return v
}

// Scenario is the evening that was played.
func (v *Verdict) Scenario() *scenario.Scenario { return v.s }

// KeptBytes is how much of what the viewers played came from the link.
func (v *Verdict) KeptBytes(link string) int { return v.keptBytes[link] }

// require notes a breach of the rule unless it holds.
func (v *Verdict) require(holds bool, promise int, rule string, example func() string) {
	p := &v.Promises[promise]
	if holds || !p.Made {
		return
	}
	i := slices.IndexFunc(p.Breaches, func(b Breach) bool { return b.Rule == rule })
	if i < 0 {
		i, p.Breaches = len(p.Breaches), append(p.Breaches, Breach{Rule: rule})
	}
	b := &p.Breaches[i]
	if b.Count++; len(b.Examples) < 3 {
		b.Examples = append(b.Examples, example())
	}
}

// Held tells whether every promise and every rule held.
func (v *Verdict) Held() bool {
	return !slices.ContainsFunc(v.Promises, func(p Promise) bool { return len(p.Breaches) > 0 })
}

// Outcome is the verdict on the promise in a word or two.
func (p Promise) Outcome() string {
	switch {
	case !p.Made:
		return "not made"
	case len(p.Breaches) > 0:
		return "BROKEN"
	}
	return "held"
}

// Print writes the measures, then the verdict on each promise.
func (v *Verdict) Print(w io.Writer) {
	var b strings.Builder
	for _, name := range slices.Sorted(maps.Keys(v.Measures)) {
		fmt.Fprintf(&b, "%-22s %.6g\n", name, v.Measures[name])
	}
	b.WriteString("\n")
	for _, p := range v.Promises {
		fmt.Fprintf(&b, "%-9s%-15s%s\n", p.Outcome(), p.Name, p.Statement)
		for _, breach := range p.Breaches {
			fmt.Fprintf(&b, "  %s: failed %d times\n    %s\n", breach.Rule, breach.Count, strings.Join(breach.Examples, "\n    "))
		}
	}
	fmt.Fprintf(&b, "\nThe slowest 1%% of viewings waited %.3f s, at quality %.3f.\n", v.Measures["wait_p99_s"], v.Measures["quality"])
	_, _ = io.WriteString(w, b.String())
}

// quantile sorts the values, and returns the one that has the given share of them before it.
func quantile(values []float64, share float64) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[min(len(values)-1, int(share*float64(len(values))))]
}

// over divides, and takes a share of nothing to be 0.
func over[N int | float64](part, whole N) float64 {
	if whole == 0 {
		return 0
	}
	return float64(part) / float64(whole)
}

// tally counts how often something was so.
type tally struct{ so, all int }

func (t *tally) add(so bool) {
	if t.all++; so {
		t.so++
	}
}

func (t *tally) share() float64 { return over(t.so, t.all) }
