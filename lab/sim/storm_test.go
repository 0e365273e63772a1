package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
	"github.com/kestrel-fabric/kestrel/lab/sim/mutant"
	"github.com/kestrel-fabric/kestrel/lab/sim/seeds"
)

// A storm is a tiny hall that meets more than a scenario can ask for: faults that overlap and take a majority, phones that
// crash, clocks that drift, and messages that are delayed, lost and repeated. Its segments are real bytes.
//
//	make simulate                                             # thousands of seeds, then the mutants
//	go test ./lab/sim -run Storm -first 17 -seeds 1 -v        # one seed, with its story

var (
	first = flag.Uint64("first", 1, "the first seed")
	count = flag.Int("seeds", 60, "how many seeds to run; one is told as a story")
	// mutants shows that the simulation can fail; no gain was measured. It is off because it runs again for each rule. Turn it on after
	// a change to a rule or to its check (journal/simulation.md).
	mutants = flag.Bool("mutants", false, "also check that the simulation fails when a rule is taken out")
)

const (
	// Faults fall between these times. By the end, everything must be working again.
	stormBeginsS, stormEndsS, runEndsS = 1, 13, 27
	// mostEvents is about five times what a run takes.
	mostEvents = 500_000
)

// tinyHall is three slow links, and five viewers who keep them busy and tap now and then.
func tinyHall(random *rand.Rand) *scenario.Scenario {
	s := &scenario.Scenario{
		DurationS: runEndsS, Ladder: plan.Ladder{64, 128, 256}, SizeFactors: []float64{1, 1.02, 0.98}, Origins: 2, Controllers: 3 + 2*random.IntN(2),
		Feeds: []scenario.Feed{{ID: "goal", Kind: scenario.Replay, Segments: 20}, {ID: "main", Kind: scenario.Live}},
	}
	loss := []float64{0, 0, 1}[random.IntN(3)]
	for i := range 3 {
		s.Links = append(s.Links, scenario.Link{ID: fmt.Sprint("L", i), Kbps: 400, DelayMs: 2, LossPercent: loss})
	}
	for i := range 5 {
		s.Viewers = append(s.Viewers, scenario.Viewer{ID: i, Paths: scenario.Paths{s.Links[i%3].ID: 1000, s.Links[(i+1)%3].ID: 1000}})
	}
	for at := 0.0; at < stormEndsS; at += 0.5 {
		for i := range s.Viewers {
			if at == 0 || random.Float64() < 0.03 {
				s.Events = append(s.Events, scenario.Event{AtS: at, Do: scenario.Watch, Viewer: i, Feed: s.Feeds[random.IntN(2)].ID})
			}
		}
	}
	return s
}

func runStorm(seed uint64, story func(string, ...any)) *promises { return runStormOn(0, seed, story) }

// runStormOn has so many edges share the links. With none, each has its own.
func runStormOn(edges int, seed uint64, story func(string, ...any), more ...func(*world)) *promises {
	return runStormIn(func(hall *scenario.Scenario) { hall.Edges = edges }, seed, story, more...)
}

// runStormIn changes the tiny hall first.
func runStormIn(change func(*scenario.Scenario), seed uint64, story func(string, ...any), more ...func(*world)) *promises {
	random := rand.New(rand.NewPCG(seed, 1))
	level := func() float64 { return []float64{0, 0.01, 0.05, 0.2}[random.IntN(4)] }
	from, until := zero+stormBeginsS*time.Second, zero+stormEndsS*time.Second
	hall := tinyHall(random)
	change(hall)
	w := newWorld(hall, seed, storm{from, until, level(), level(), level(), 400e-6, true}, "")
	w.story, w.MostFired = story, mostEvents
	for range 4 + random.IntN(12) {
		w.After(w.between(from, until-10*ms), w.strikeAnyone)
	}
	w.After(from+time.Duration(random.Int64N(int64(until-from-time.Second))), func() { w.replaceDisk(random) })
	for _, add := range more {
		add(w)
	}
	w.play()
	if w.Fired > mostEvents {
		w.promises.fail("no rest: messages are going round in circles")
	}
	for i, b := range w.promises.edges {
		if w.Now-b.acceptedAt > 2*plan.Slot {
			w.promises.fail("no recovery: link %d has had no plan since %v", i, b.acceptedAt-zero)
		}
	}
	for i, b := range w.promises.viewers {
		if w.Now-b.playedAt > 3*plan.SegmentTime {
			w.promises.fail("no recovery: viewer %d has had no segment since %v", i, b.playedAt-zero)
		}
	}
	return &promises{broken: w.promises.broken, tally: w.promises.tally, viewers: w.promises.viewers}
}

// replaceDisk may restart one controller with an old or an empty disk, whatever state the others are in.
func (w *world) replaceDisk(random *rand.Rand) {
	c, disk := w.controllers[random.IntN(len(w.controllers))], []string{scenario.DiskOld, scenario.DiskEmpty, ""}[random.IntN(3)]
	if disk != "" {
		lasts := time.Duration(random.Int64N(int64(time.Second)))
		w.After(lasts, w.apply(scenario.Event{Do: scenario.Kill, Disk: disk, ForS: lasts.Seconds()}, &c.process))
	}
}

// strikeAnyone applies one fault. The leader is the likeliest victim.
func (w *world) strikeAnyone() {
	cut := func(from string) scenario.Event { return scenario.Event{Do: scenario.Cut, From: from} }
	faults := []scenario.Event{{Do: scenario.Kill}, {Do: scenario.Pause}}
	victim := &w.controllers[w.random.IntN(len(w.controllers))].process
	switch n := w.random.IntN(10); {
	case n < 4:
		if leader := w.processes[w.store.newest.head.Leader]; leader != nil {
			victim = leader
		}
		fallthrough
	case n < 6:
		faults = append(faults, cut(scenario.FromControllers), cut(scenario.FromLinks))
	case n < 9:
		victim = &w.edges[w.random.IntN(len(w.edges))].process
		faults = append(faults, cut(scenario.FromControllers), scenario.Event{Do: scenario.Corrupt},
			scenario.Event{Do: scenario.Rate, Kbps: plan.Kbps(100 + w.random.IntN(300)), Silent: w.random.IntN(2) == 0})
		if w.scenario.Edges > 0 {
			faults = append(faults, cut(scenario.FromAll))
		}
	default:
		victim = &w.fans[w.random.IntN(len(w.fans))].process
	}
	lasts := min(w.between(10*ms, []time.Duration{300 * ms, 4 * time.Second}[w.random.IntN(2)]), w.storm.until-w.Now)
	fault := faults[w.random.IntN(len(faults))]
	if fault.ForS = lasts.Seconds(); fault.Do == scenario.Rate && w.scenario.Edges > 0 {
		victim = w.resolve(w.links[w.random.IntN(len(w.links))].name)
	}
	w.After(lasts, w.apply(fault, victim))
}

func TestASeedIsOneStorm(t *testing.T) {
	var stories [2]string
	for i := range stories {
		p := runStorm(7, func(format string, args ...any) { stories[i] += fmt.Sprintf(format, args...) })
		stories[i] += fmt.Sprint(p.tally, p.viewers)
	}
	if stories[0] != stories[1] {
		t.Errorf("first %s\nthen %s", stories[0], stories[1])
	}
}

func (a tally) plus(b tally) tally {
	return tally{a.plans + b.plans, a.takeovers + b.takeovers, a.handovers + b.handovers, a.segments + b.segments, a.granted + b.granted, a.sideBySide + b.sideBySide}
}

func TestPromisesHoldInEveryStorm(t *testing.T) {
	sum := seeds.Run(t, *first, *count, func(seed uint64, story seeds.Story) (tally, error) {
		p := runStorm(seed, story)
		return p.tally, p.broken
	}, tally.plus)
	if *count >= 10 && (sum.takeovers < 2**count || sum.granted*10 < sum.segments) {
		t.Error("too little happened for the checks to mean much")
	}
}

// TestEveryMutantIsCaught takes one rule at a time out of the product's source, and runs the simulation on that.
func TestEveryMutantIsCaught(t *testing.T) {
	if !*mutants {
		t.Skip("needs -mutants, as make simulate gives")
	}
	const core = "../../internal/core/"
	const ledger, leadership = core + "link/ledger/ledger.go", core + "controller/leadership/leadership.go"
	for _, m := range []struct{ name, file, rule, without, breach string }{
		{"no epoch check", ledger, "part.ID.Epoch < l.epoch || !l.table.ID.Before(part.ID)",
			"part.ID.Epoch == l.epoch && !l.table.ID.Before(part.ID)", "promise 1: an epoch went back"},
		{"no fence after a restart", ledger, "true, max(l.epoch, epoch)", "true, l.epoch", "promise 1: an epoch went back"},
		{"a budget for each epoch", ledger, "l.table, l.born, ",
			"if part.ID.Epoch != l.table.ID.Epoch { l.slot.SentBytes = 0 }; l.table, l.born, ", "promise 1: over the budget"},
		{"send without commit", leadership, "Step{Action: Commit, Head: m.mine}",
			"Step{Action: Send, Head: m.mine, Born: m.born, Dated: m.dated}", "promise 1: not acknowledged"},
		{"send whatever the commit's outcome", leadership, "switch {\n\tcase outcome == Refused:",
			"switch outcome = Acknowledged; {\n\tcase outcome == Refused:", "promise 1: not acknowledged"},
		{"age counted from arrival", ledger, "part, min(born, now),", "part, now,", "promise 4"},
		{"pieces not checked", core + "media/join.go", "checker.Matches(j.Header, runs)", "len(runs) > 0", "promise 2"},
		{"a grant that never expires", core + "phone/paths/told.go", "now < g.Born+plan.GrantLife", "now < g.Born+time.Hour", "promise 4"},
	} {
		t.Run(m.name, func(t *testing.T) {
			mutant.MustFail(t, m.file, m.rule, m.without, m.breach, "Storm", 300)
		})
	}
}
