package sim

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
	"github.com/kestrel-fabric/kestrel/lab/sim/mutant"
	"github.com/kestrel-fabric/kestrel/lab/sim/seeds"
)

// powerCuts is a hall of controllers, one edge and one more machine, all of which but the edge are witnesses. The edge remembers no
// plan, so nothing but the witnesses can show that a disk is old.
type powerCuts struct {
	rollbacks
	encoder *process
	// copiesAtOnce has disks copied at the very moment at which the witnesses are lost. That looks just like a power cut.
	copiesAtOnce bool
}

// powerTally counts the rounds by how they went.
type powerTally struct{ ordered, waited, lostEntries int }

func newPowerCuts(seed uint64, story seeds.Story) powerCuts {
	hall := &scenario.Scenario{
		Ladder: plan.Ladder{64}, Controllers: []int{3, 3, 3, 5}[rand.New(rand.NewPCG(seed, 1)).IntN(4)], Origins: 1, Links: []scenario.Link{{ID: "L0", Kbps: 400}},
	}
	p := powerCuts{rollbacks: rollbacks{newWorld(hall, seed, storm{}, "")}, encoder: &process{}}
	p.story = story
	p.encoder.launch(p.world, "encoder", func() {}, nil)
	for _, c := range p.controllers {
		p.store.witnesses = append(p.store.witnesses, &witness{process: &c.process})
	}
	p.store.witnesses = append(p.store.witnesses, &witness{process: p.encoder})
	p.store.tick()
	p.RunUntil(zero)
	return p
}

func (p powerCuts) play(least, most time.Duration) { p.RunUntil(p.Now + p.between(least, most)) }

func (p powerCuts) chance(oneIn int) bool { return p.random.IntN(oneIn) == 0 }

func (p powerCuts) set(on bool, some ...*process) {
	for _, node := range some {
		if on != node.alive() {
			p.tell("%s is on: %v", node.name, on)
			map[bool]func(){true: node.boot, false: node.kill}[on]()
		}
	}
}

// copyDisks is for some controllers, and perhaps the encoder's machine.
func (p powerCuts) copyDisks(some []*controller, encoderToo bool) (restore func()) {
	var all []func()
	for _, c := range some {
		all = append(all, p.copyDisk(c))
	}
	w := p.store.witnesses[len(p.controllers)]
	newest := w.newest
	return func() {
		for _, restore := range all {
			restore()
		}
		if encoderToo {
			w.newest = newest
		}
	}
}

// copyDisk is for a controller and its witness.
func (p powerCuts) copyDisk(c *controller) (restore func()) {
	w := p.store.witnesses[slices.Index(p.controllers, c)]
	disk, newest := c.disk, w.newest
	if p.chance(6) {
		disk, newest = state{}, plan.ID{}
	}
	p.tell("%s's disk is copied at plan %v", c.name, disk.log.Plan)
	return func() { c.disk, w.newest = disk, newest }
}

// round has a minority fall behind, and the power fail. Another minority stays off, or was on other mains and only cut off or paused. Of the
// majority that is left, a minority of all may have old disks, and the encoder's may be as old.
func (p powerCuts) round(tally *powerTally) {
	all, edge := slices.Clone(p.controllers), &p.edges[0].process
	p.random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	minority := len(all) / 2
	old, behind, absent, returning := all[1:minority+1], all[:p.random.IntN(minority+1)], all[minority+1:], all[:minority+1]
	encoderDown, idle, restored, encoderStaysOff := p.chance(3), p.chance(4), p.chance(2), p.chance(6)

	p.set(!encoderDown, p.encoder)
	p.set(!idle, edge)
	p.play(ms, 4*time.Second)
	p.away(behind, false)
	encoderToo := len(behind) > 0 && p.chance(4)
	unwitnessed := encoderDown && len(behind) == minority || encoderToo
	if unwitnessed && !p.copiesAtOnce {
		p.play(3*plan.GrantLife, 4*plan.GrantLife)
	}
	if idle {
		p.play(plan.GrantLife, 2*plan.GrantLife)
	}
	p.play(0, time.Second)
	restore := p.copyDisks(old, encoderToo)
	p.play(ms, []time.Duration{600 * ms, 5 * time.Second}[p.random.IntN(2)])

	p.tell("the power fails")
	var wake []func()
	for _, i := range p.random.Perm(len(all) + 1) {
		switch {
		case i == len(all):
			p.set(false, p.encoder, edge)
		case slices.Contains(absent, all[i]) && p.chance(2):
			wake = append(wake, all[i].pause())
		default:
			p.away(all[i:i+1], false)
			all[i].note = note{}
		}
		p.play(0, 200*ms)
	}
	if restored {
		restore()
	}
	p.play(ms, 20*time.Second)
	p.set(!encoderStaysOff, p.encoder)
	p.set(true, edge)
	for _, c := range returning {
		p.play(0, 3*time.Second)
		p.back([]*controller{c})
	}
	if p.plansWithin(30 * time.Second) {
		p.promises.fail("promise 3: controllers with no proof of their disks plan without the absent")
	}
	// This operator gives the word only when it costs no plan, so that every plan counts in every round.
	if slices.ContainsFunc(returning, p.hasEveryPlan) {
		p.order(returning[0])
		tally.ordered++
	} else {
		tally.waited++
	}
	if p.store.forgiven {
		tally.lostEntries++
	}

	for _, resume := range wake {
		resume()
	}
	p.back(absent)
	p.set(true, p.encoder)
	if p.play(2*stopAfter, 3*stopAfter); slices.ContainsFunc(all, func(c *controller) bool { return !c.ready() }) {
		p.promises.fail("no recovery: every controller runs, and one is not ready")
	}
	p.store.forgiven = false
}

func (p powerCuts) plansWithin(limit time.Duration) bool {
	plans := p.promises.tally.plans
	p.RunUntil(p.Now + limit)
	return p.promises.tally.plans > plans
}

func (p powerCuts) hasEveryPlan(c *controller) bool {
	return !slices.ContainsFunc(p.promises.acked, c.disk.log.Plan.Before)
}

// order is `kestrel resume`.
func (p powerCuts) order(c *controller) {
	p.tell("%s is told to resume", c.name)
	if c.overruled = true; !p.plansWithin(18 * time.Second) {
		p.promises.fail("no recovery: an operator has given the word, and there is no plan")
	}
}

//suite:test full
func TestAPowerCutLosesNoPlan(t *testing.T) { playPowerCuts(t, false) }

//suite:test full
func TestACopyThatLooksLikeAPowerCutLosesNoPlan(t *testing.T) { playPowerCuts(t, true) }

func playPowerCuts(t *testing.T, copiesAtOnce bool) {
	sum := seeds.Run(t, *first, *count, func(seed uint64, story seeds.Story) (tally powerTally, _ error) {
		p := newPowerCuts(seed, story)
		p.copiesAtOnce = copiesAtOnce
		for range 3 {
			p.round(&tally)
		}
		return tally, p.promises.broken
	}, func(a, b powerTally) powerTally {
		return powerTally{a.ordered + b.ordered, a.waited + b.waited, a.lostEntries + b.lostEntries}
	})
	if *count >= 60 && (2*sum.ordered < *count || 4*sum.waited < *count || sum.lostEntries == 0) {
		t.Errorf("too little happened for the checks to mean much: %+v", sum)
	}
}

// A minority of machines is copied with its memory, and put back beside those that were behind. A write quorum of witnesses had every
// plan, but any of them may stay off.
func TestASnapshotWithItsMemoryLosesNoWitnessedPlan(t *testing.T) {
	seeds.Run(t, *first, *count, func(seed uint64, story seeds.Story) (int, error) {
		p := newPowerCuts(seed, story)
		all, edge := slices.Clone(p.controllers), &p.edges[0].process
		p.random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		minority := len(all) / 2
		behind, old, absent := all[:minority], all[minority:2*minority], all[2*minority:]
		p.play(3*time.Second, 4*time.Second)
		p.away(slices.Concat(behind, old), false)
		restore, notes := p.copyDisks(old, false), map[*controller]note{}
		for _, c := range old {
			notes[c] = c.note
		}
		p.back(old)
		p.play(time.Second, 8*time.Second)
		p.away(all, false)
		p.set(false, edge)
		p.set(p.chance(2), p.encoder)
		restore()
		for _, c := range old {
			c.note = notes[c]
		}
		p.set(true, edge)
		p.store.forgiven = true // entries other than plans have no witness
		p.back(slices.Concat(behind, old))
		p.play(5*time.Second, 20*time.Second)
		if p.back(absent); !p.plansWithin(2 * stopAfter) {
			p.promises.fail("no recovery: every controller runs, and there is no plan")
		}
		return p.promises.tally.plans, p.promises.broken
	}, func(a, b int) int { return a + b })
}

// A disk is copied just after another controller has stopped. The two restart and claim some epochs, the power fails, and the copy is put back.
func TestARestoredControllerClaimsNoEpochTwice(t *testing.T) {
	p := newPowerCuts(4468, nil)
	old, absent, behind, edge := p.controllers[0], p.controllers[1], p.controllers[2], &p.edges[0].process
	p.play(3*time.Second, 4*time.Second)
	p.set(false, &behind.process, p.encoder)
	disk, takeovers := old.disk, p.promises.tally.takeovers
	for range 6 { // so that each claims some epochs
		p.set(false, &p.store.leader.process)
		p.set(true, &old.process, &absent.process)
		p.play(5*time.Second, 6*time.Second)
	}
	forgotten := slices.Max(slices.Collect(maps.Keys(p.promises.leaders)))
	p.set(false, &old.process, &absent.process, edge)
	old.disk, old.note, behind.note, p.promises.acked = disk, note{}, note{}, nil // the operator gives those plans up
	p.set(true, &old.process, &behind.process, edge)
	p.play(time.Second, 2*time.Second)
	if p.order(old); old.disk.head.Epoch <= forgotten || p.promises.tally.takeovers < takeovers+4 {
		t.Errorf("epoch %d follows epoch %d, after %d takeovers", old.disk.head.Epoch, forgotten, p.promises.tally.takeovers-takeovers)
	}
	if p.promises.broken != nil {
		t.Error(p.promises.broken)
	}
}

// The two return just as their stop becomes a long one, so that only one of them may resume on the proofs. Plans must then come at once,
// or as soon after an operator's word as they ever do.
func TestPlansResumeSoonAfterAStopOfAnyLength(t *testing.T) {
	for stop := 11 * time.Second; stop < 13*time.Second; stop += 20 * ms {
		p := newPowerCuts(1, nil)
		p.play(3*time.Second, 4*time.Second)
		p.controllers[2].pause()
		p.away(p.controllers[:2], false)
		p.RunUntil(p.Now + stop)
		p.back(p.controllers[:1])
		p.RunUntil(p.Now + 30*ms)
		p.back(p.controllers[1:2])
		if !p.plansWithin(3 * time.Second) {
			if stop <= 11500*ms {
				t.Errorf("a stop of %v needs an operator", stop)
			}
			p.order(p.controllers[1])
		}
		if p.promises.broken != nil {
			t.Errorf("after a stop of %v: %v", stop, p.promises.broken)
		}
	}
}

func TestEveryMutantOfTheWitnessesIsCaught(t *testing.T) {
	if !*mutants {
		t.Skip("needs -mutants, as make simulate gives")
	}
	for _, m := range []struct{ name, file, rule, without, tests string }{
		{"what witnesses know does not count", "witnesses.go", "s.Testimony.Newest[witness]; best.Before(newest)", "s.Testimony.Newest[witness]; false", "ItsMemory"},
		{"any number of witnesses will do", "witnesses.go", "len(s.Testimony.Newest) < needed", "len(s.Testimony.Newest) < 0*needed", "ItsMemory"},
		{"only one of five may forget", "witnesses.go", "max(1, (len(s.Controllers)-1)/2)", "1", "ItsMemory"},
		{"nobody is fenced", "witnesses.go", "Leapt(own, sent) &&", "false &&", "PowerCut"},
		{"witnesses stand in for proofs", "incarnations.go", "return r.Proven && ", "return !r.Log.empty() && ", "PowerCut"},
	} {
		t.Run(m.name, func(t *testing.T) {
			mutant.MustFail(t, "../../internal/core/controller/rejoin/"+m.file, m.rule, m.without, "promise 3", m.tests, 2000)
		})
	}
}
