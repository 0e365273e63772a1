package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/rejoin"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
	"github.com/kestrel-fabric/kestrel/lab/sim/mutant"
	"github.com/kestrel-fabric/kestrel/lab/sim/seeds"
)

// rollbacks is a hall of controllers alone. With no links there are no plans, so nothing but the proofs can show that a disk is
// old, and the replicas' own entries stand for drains.
type rollbacks struct{ *world }

// wait is for no time, or about that of a restart, of some entries or of a long stop.
func (r rollbacks) wait() {
	most := []time.Duration{ms, 300 * ms, 3 * time.Second, 3 * time.Second, 2 * rejoin.LongStop}[r.random.IntN(5)]
	r.RunUntil(r.Now + r.between(most/2, most))
}

// away kills some controllers, or cuts them off if it may.
func (r rollbacks) away(some []*controller, mayCut bool) {
	for _, c := range some {
		if mayCut && r.random.IntN(2) == 0 {
			r.tell("%s is cut off", c.name)
			c.cutFrom = scenario.FromAll
		} else if c.alive() {
			r.tell("%s is killed", c.name)
			c.kill()
		}
	}
}

func (r rollbacks) back(some []*controller) {
	for _, c := range some {
		r.tell("%s is back", c.name)
		if c.cutFrom = ""; !c.alive() {
			c.boot()
		}
	}
}

// round has a minority run without their notes while others are absent. They are then put back as they were, disks and notes, beside those others.
func (r rollbacks) round() {
	all := slices.Clone(r.controllers)
	r.random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	minority := func() int { return 1 + r.random.IntN(len(all)/2) }
	moved, behind := all[:minority()], all[len(all)-minority():]
	informed, ordered := all[len(moved):len(all)-len(behind)], r.random.IntN(2) == 0

	// An operator who gives the order has switched the absent off.
	r.away(behind[:r.random.IntN(len(behind)+1)], !ordered)
	r.wait()
	r.away(moved, false)
	var copies []replica
	for _, c := range moved {
		r.tell("%s's volume is copied, and its note hidden", c.name)
		copies, c.note = append(copies, c.replica), note{}
		if r.back([]*controller{c}); r.random.IntN(4) == 0 {
			r.wait()
		}
	}
	r.wait()
	if c := moved[0]; ordered && !c.ready() {
		r.tell("%s is told to resume", c.name)
		c.overruled = true
	}
	r.wait()
	r.away(behind, !ordered)
	r.wait()
	r.away(informed, true)
	r.away(moved, false)
	for i, c := range moved {
		r.tell("%s's volume is rolled back, and its note found again", c.name)
		c.disk, c.note = copies[i].disk, copies[i].note
	}
	if c := behind[0]; !c.alive() && r.random.IntN(4) == 0 {
		r.tell("%s's machine restarts", c.name)
		c.note = note{}
	}
	r.back(moved)
	r.back(behind)
	r.wait()
	r.back(informed)
	r.RunUntil(r.Now + 2*stopAfter)
	if slices.ContainsFunc(all, func(c *controller) bool { return !c.ready() }) {
		r.promises.fail("no recovery: every controller runs, and one is not ready")
	}
}

func TestNoRollbackBehindAHiddenNoteLosesAnEntry(t *testing.T) {
	seeds.Run(t, *first, *count, func(seed uint64, story seeds.Story) (entries uint64, err error) {
		hall := &scenario.Scenario{Ladder: plan.Ladder{64}, Controllers: 3 + 2*rand.New(rand.NewPCG(seed, 1)).IntN(2)}
		r := rollbacks{newWorld(hall, seed, storm{}, "")}
		r.story = story
		r.store.tick()
		r.RunUntil(zero)
		for range 4 {
			r.round()
		}
		if r.promises.broken != nil {
			err = fmt.Errorf("%w, of %d controllers", r.promises.broken, hall.Controllers)
		}
		return r.store.newest.entries, err
	}, func(a, b uint64) uint64 { return a + b })
}

func TestEveryMutantOfTheIncarnationsIsCaught(t *testing.T) {
	if !*mutants {
		t.Skip("needs -mutants, as make simulate gives")
	}
	for _, m := range []struct{ name, rule, without string }{
		{"nobody need be told", "!self.FirstStart ||", "true ||"},
		{"an order is obeyed at once", "s.Telling > silentTime", "true"},
		{"a long stop does not count", "!r.LongStopped", "true"},
		{"new incarnations vouch for each other", "r.FirstStart && r.Name != s.Self", "false"},
	} {
		t.Run(m.name, func(t *testing.T) {
			mutant.MustFail(t, "../../internal/core/controller/rejoin/incarnations.go", m.rule, m.without, "promise 3", "HiddenNote", 300)
		})
	}
}
