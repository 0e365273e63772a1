package sim

import (
	"flag"
	"runtime"
	"sync"
	"testing"

	"github.com/kestrel-fabric/kestrel/lab/sim/mutant"
)

var (
	first   = flag.Uint64("first", 1, "the first seed")
	seeds   = flag.Int("seeds", 60, "how many seeds to run; one is told as a story")
	mutants = flag.Bool("mutants", false, "also check that the simulation fails when a rule is taken out")
)

func TestPromisesHoldInEveryOrder(t *testing.T) {
	var story func(string, ...any)
	if *seeds == 1 {
		story = t.Logf
	}
	judges := make([]judge, *seeds)
	var workers sync.WaitGroup
	for worker, all := 0, runtime.GOMAXPROCS(0); worker < all; worker++ {
		workers.Go(func() {
			for i := worker; i < *seeds; i += all {
				j := run(*first+uint64(i), story).judge
				judges[i] = judge{broken: j.broken, tally: j.tally}
			}
		})
	}
	workers.Wait()

	var sum tally
	broken := 0
	for i, j := range judges {
		sum = tally{sum.steps + j.tally.steps, sum.plans + j.tally.plans, sum.takeovers + j.tally.takeovers, sum.segments + j.tally.segments, sum.granted + j.tally.granted}
		if j.broken != nil {
			if broken++; broken <= 5 {
				t.Errorf("seed %d: %v", *first+uint64(i), j.broken)
			}
		}
	}
	t.Logf("%d of %d seeds failed; in all %+v", broken, *seeds, sum)
	if *seeds >= 10 && (sum.takeovers < 2**seeds || sum.granted*10 < sum.segments) {
		t.Error("too little happened for the checks to mean much")
	}
}

func TestASeedIsOneRun(t *testing.T) {
	if a, b := run(7, nil), run(7, nil); a.judge.tally != b.judge.tally || a.random.Uint64() != b.random.Uint64() {
		t.Errorf("%+v, then %+v", a.judge.tally, b.judge.tally)
	}
}

// TestEveryMutantIsCaught takes one rule at a time out of the product's source, and runs the simulation on that.
func TestEveryMutantIsCaught(t *testing.T) {
	if !*mutants {
		t.Skip("needs -mutants, as make simulate gives")
	}
	const core = "../../../internal/core/"
	const ledger, leadership = core + "link/ledger/ledger.go", core + "controller/leadership/leadership.go"
	for _, m := range []struct{ name, file, rule, without, breach string }{
		{"no epoch check", ledger, "part.ID.Epoch < l.epoch || !l.table.ID.Before(part.ID)",
			"part.ID.Epoch == l.epoch && !l.table.ID.Before(part.ID)", "promise 1: an epoch went back"},
		{"no fence after a restart", ledger, "true, max(l.epoch, epoch)", "true, l.epoch", "promise 1: an epoch went back"},
		{"a budget for each epoch", ledger, "l.table, l.born, ",
			"if part.ID.Epoch != l.table.ID.Epoch { l.slot.SentBytes = 0 }; l.table, l.born, ", "promise 1: over the budget"},
		{"send without commit", leadership, "Step{Action: Commit, Head: m.mine}",
			"Step{Action: Send, Head: m.mine, Born: m.born}", "promise 1: not acknowledged"},
		{"send whatever the commit's outcome", leadership, "switch {\n\tcase outcome == Refused:",
			"switch outcome = Acknowledged; {\n\tcase outcome == Refused:", "promise 1: not acknowledged"},
		{"age counted from arrival", ledger, "part, min(born, now),", "part, now,", "promise 4"},
		{"pieces not checked", core + "media/join.go", "reached == j.manifest.End(i)", "i >= 0", "promise 2"},
	} {
		t.Run(m.name, func(t *testing.T) {
			mutant.MustFail(t, m.file, m.rule, m.without, m.breach, "-run", "Promises", "-seeds", "300")
		})
	}
}
