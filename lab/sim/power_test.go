package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
	"github.com/kestrel-fabric/kestrel/lab/sim/mutant"
	"github.com/kestrel-fabric/kestrel/lab/sim/seeds"
)

// powerCuts is a hall of controllers, one edge and one more machine, all of which but the edge are witnesses. The edge remembers no
// plan, so nothing but the witnesses can show that a disk is old.
type powerCuts struct {
	rollbacks
	encoder *process
}

// powerTally counts the rounds by how they went.
type powerTally struct{ returned, waited, lostEntries, exposed int }

func newPowerCuts(seed uint64, story seeds.Story) powerCuts {
	hall := &scenario.Scenario{
		Ladder: plan.Ladder{64}, Controllers: []int{3, 3, 3, 5}[rand.New(rand.NewPCG(seed, 1)).IntN(4)], Origins: 1, Links: []scenario.Link{{ID: "L0", Kbps: 400}},
	}
	p := powerCuts{rollbacks{newWorld(hall, seed, storm{}, "")}, &process{}}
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
	if unwitnessed { // a copy from the very moment at which the witnesses were lost cannot be told from a power cut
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
	before := len(p.store.unwitnessed)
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
	// N-controllers-8: a plan that two stored after the witnesses had gone may be lost with an old disk, unless a witness that returns knows
	// of it. Such rounds are counted, and every other plan and check must hold in them.
	if last := p.store.unwitnessed[before:]; restored && !unwitnessed && len(last) > 0 {
		known := func(id plan.ID) bool {
			for i, w := range p.store.witnesses {
				answers := i == len(all) && !encoderStaysOff || i < len(all) && slices.Contains(returning, p.controllers[i])
				if answers && !w.newest.Before(id) {
					return true
				}
			}
			return false
		}
		p.promises.acked = slices.DeleteFunc(p.promises.acked, func(id plan.ID) bool { return slices.Contains(last, id) && !known(id) })
		tally.exposed++
	}
	p.play(ms, 20*time.Second)
	p.set(!encoderStaysOff, p.encoder)
	p.set(true, edge)
	for _, c := range returning {
		p.play(0, 3*time.Second)
		p.back([]*controller{c})
	}
	plans := p.promises.tally.plans
	switch p.play(30*time.Second-ms, 30*time.Second); {
	case p.promises.tally.plans > plans:
		tally.returned++
	case !restored && len(behind) == 0 && !encoderStaysOff && len(all) == 3:
		p.promises.fail("no recovery: the disks are good and have their witnesses, and there is no plan")
	default:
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

func TestAPowerCutNeedsNobodyAndLosesNoPlan(t *testing.T) {
	sum := seeds.Run(t, *first, *count, func(seed uint64, story seeds.Story) (tally powerTally, _ error) {
		p := newPowerCuts(seed, story)
		for range 3 {
			p.round(&tally)
		}
		return tally, p.promises.broken
	}, func(a, b powerTally) powerTally {
		return powerTally{a.returned + b.returned, a.waited + b.waited, a.lostEntries + b.lostEntries, a.exposed + b.exposed}
	})
	if *count >= 60 && (2*sum.returned < *count || sum.waited < *count || sum.lostEntries == 0) {
		t.Errorf("too little happened for the checks to mean much: %+v", sum)
	}
}

// A disk is copied just after another controller has stopped. Its controller claims an epoch, the power fails, and the copy is put back.
func TestBugARestoredControllerClaimsNoEpochTwice(t *testing.T) {
	p := newPowerCuts(4468, nil)
	for range 2 {
		p.round(&powerTally{})
	}
	if p.promises.broken != nil {
		t.Error(p.promises.broken)
	}
}

// The two return just as their stop becomes a long one, so that only one of them resumes on the proofs.
func TestBugPlansResumeSoonAfterAStopOfAnyLength(t *testing.T) {
	if knownbug.Fails(t, "T20-7") {
		return
	}
	for stop := 11 * time.Second; stop < 13*time.Second; stop += 20 * ms {
		p := newPowerCuts(1, nil)
		p.play(3*time.Second, 4*time.Second)
		p.controllers[2].pause()
		p.away(p.controllers[:2], false)
		p.RunUntil(p.Now + stop)
		p.back(p.controllers[:1])
		p.RunUntil(p.Now + 30*ms)
		p.back(p.controllers[1:2])
		plans := p.promises.tally.plans
		if p.RunUntil(p.Now + 18*time.Second); p.promises.tally.plans == plans {
			t.Errorf("no plan for 18 s after a stop of %v", stop)
		}
	}
}

func TestEveryMutantOfTheWitnessesIsCaught(t *testing.T) {
	if !*mutants {
		t.Skip("needs -mutants, as make simulate gives")
	}
	for _, m := range []struct{ name, rule, without, breach string }{
		{"what witnesses know does not count", "s.Testimony.Newest[witness]; best.Before(newest)", "s.Testimony.Newest[witness]; false", "promise 3"},
		{"any number of witnesses will do", "len(s.Testimony.Newest) < needed", "len(s.Testimony.Newest) < 0*needed", "promise 3"},
		{"only one of five may forget", "max(1, (len(s.Controllers)-1)/2)", "1", "promise 3"},
		{"a disk that was behind counts", "best.Slot <= r.Log.Plan.Slot+lastSlots", "true", "promise 3"},
		{"nobody is fenced", "Leapt(own, sent) &&", "false &&", "promise 3"},
		{"the disks must end at the very same plan", "r.Log.Plan.Slot+lastSlots", "r.Log.Plan.Slot", "no recovery"},
	} {
		t.Run(m.name, func(t *testing.T) {
			mutant.MustFail(t, "../../internal/core/controller/rejoin/witnesses.go", m.rule, m.without, m.breach, "PowerCut", 2000)
		})
	}
}
