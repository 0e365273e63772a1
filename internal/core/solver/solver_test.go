package solver

import (
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// house is a full house at half the size.
func house(seed uint64) *hall { return bowl(seed, 4500, 30) }

func (h *hall) rungs() (rungs []plan.Rung) {
	for _, g := range h.plan.Grants {
		rungs = append(rungs, g.Rung)
	}
	return rungs
}

// best is the gain of a plan from cold.
func (h *hall) best() float64 {
	cold := *h
	cold.plan = New(h.ladder).Next(plan.ID{}, h.reports, h.links, plan.Plan{})
	return cold.gain()
}

func TestSameInputSamePlan(t *testing.T) {
	a, b := house(1), house(1)
	for range 3 {
		a.run(t, 2)
		b.run(t, 2)
		if !reflect.DeepEqual(a.plan, b.plan) {
			t.Fatalf("plans %v differ", a.plan.ID)
		}
	}
}

func TestFewChangeRungWhenOnePercentComeOrGo(t *testing.T) {
	h := bowl(2, 9000, 60)
	h.run(t, 10)
	h.leave(100)
	gone := h.run(t, 1)
	h.arrive(90)
	come := h.run(t, 1)
	if most := 9000 * 3 / 100; gone.rungs >= most || come.rungs >= most {
		t.Errorf("%d changed rung when 1%% left, and %d when 1%% came", gone.rungs, come.rungs)
	}
}

func TestWobbleChurnsNothing(t *testing.T) {
	h := house(3)
	wobbly := func(rate plan.Kbps) plan.Kbps { return rate * plan.Kbps(970+h.rng.IntN(61)) / 1000 }
	links, changed := slices.Clone(h.links), changes{}
	const slots = 120
	for slot := range 20 + slots {
		for l := range links {
			h.links[l].BookableKbps = wobbly(links[l].BookableKbps)
		}
		for _, r := range h.reports {
			for p := range r.Paths {
				r.Paths[p].MeasuredKbps = wobbly(r.Paths[p].SignalKbps * 9 / 10)
			}
		}
		if c := h.run(t, 1); slot >= 20 {
			changed.rungs, changed.splits = changed.rungs+c.rungs, changed.splits+c.splits
		}
	}
	if n := len(h.reports); changed.rungs > n*6/10 || changed.splits > n*slots/25 {
		t.Errorf("in one minute %d viewers saw %+v changes", n, changed)
	}
}

func TestOddRungRotates(t *testing.T) {
	for name, seat := range map[string]func() *hall{
		"few on one link": func() *hall {
			h := newHall(1, ladder, 13_000)
			h.seat(7, 0)
			return h
		},
		"an uneven ring": func() *hall {
			h := newHall(1, ladder, 60_000, 70_000, 50_000, 60_000)
			for l, viewers := range []int{50, 20, 40, 20} {
				h.seat(viewers, plan.LinkID(l), plan.LinkID(l+1)%4)
			}
			return h
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := seat()
			sums, switches := make([]plan.Kbps, len(h.reports)), 0
			for slot := range 1200 {
				if slot%100 == 50 {
					h.solver = New(ladder) // a new leader
				}
				switches += h.run(t, 1).rungs
				for i, g := range h.plan.Grants {
					if sums[i] += ladder[g.Rung]; g.Base != 1 {
						t.Fatalf("%+v: all equals reached rung 1", g)
					}
				}
			}
			if least, most := slices.Min(sums), slices.Max(sums); most*10 > least*11 || switches > 5*len(sums) {
				t.Errorf("ten minutes' mean rates run from %d to %d, with %d switches", least/1200, most/1200, switches)
			}
		})
	}
}

func TestClimbingAfterAnOutageIsGradual(t *testing.T) {
	for _, viewers := range []int{300, 1800} {
		h := bowl(4, viewers, 12)
		h.run(t, 10)
		for i := range h.reports {
			h.reports[i].Held = 0
		}
		h.solver = New(ladder)
		rungs := make([]plan.Rung, viewers)
		var loads map[plan.LinkID]plan.Kbps
		for range 10 {
			h.run(t, 1)
			for i, g := range h.plan.Grants {
				if g.Rung > rungs[i]+1 {
					t.Fatalf("%+v jumped from rung %d", g, rungs[i])
				}
			}
			now := Loads(h.plan)
			for l, before := range loads {
				if rise := now[l] - before; rise > h.links[l].BookableKbps/2 {
					t.Fatalf("link %d rose by %d kbit/s in one plan", l, rise)
				}
			}
			rungs, loads = h.rungs(), now
		}
		if quality := math.Exp(h.gain() - h.best()); quality < 0.99 {
			t.Errorf("%d viewers are at %.3f of a cold plan after 5 s", viewers, quality)
		}
	}
}

func TestClimbersComeInGroups(t *testing.T) {
	h := newHall(1, ladder, 80_000)
	h.seat(100, 0)
	h.run(t, 10)
	h.links[0].BookableKbps = 240_000
	for before := Loads(h.plan)[0]; before < 240_000; {
		h.run(t, 1)
		now := Loads(h.plan)[0]
		if now <= before || now > before+240_000/5 {
			t.Fatalf("the load went from %d to %d kbit/s", before, now)
		}
		before = now
	}
}

func TestNewcomerGoesStraightToItsEqualsRung(t *testing.T) {
	h := newHall(1, ladder, 300_000, 300_000)
	h.seat(1, 0, 1)
	r := &h.reports[0]
	r.BufferMs, r.Paths[0].SignalKbps, r.Paths[1].State = 0, 3000, plan.Down
	h.run(t, 2)
	if got := h.plan.Grants[0].Rung; got != 2 {
		t.Fatalf("on its first path it has rung %d", got)
	}
	r.Held, r.Paths[1].State = 0, plan.Up // its first grant is still on its way
	h.run(t, 1)
	if got := h.plan.Grants[0].Rung; got != ladder.Top() {
		t.Fatalf("on both paths it has rung %d", got)
	}
}

func TestLowBufferKeepsItsRungButDoesNotClimb(t *testing.T) {
	h := newHall(1, ladder, 5000)
	h.seat(2, 0)
	h.run(t, 10)
	h.reports[0].BufferMs, h.links[0].BookableKbps = 200, 100_000
	h.run(t, 10)
	if got := h.rungs(); !slices.Equal(got, []plan.Rung{2, 5}) {
		t.Errorf("rungs are %v", got)
	}
}

func TestOverloadSparesThoseWatchingAndThoseElsewhere(t *testing.T) {
	h := newHall(1, ladder, 8000, 40_000)
	h.seat(10, 0)
	h.seat(10, 1)
	h.seat(10, 0)
	for i := range 10 {
		h.reports[i].Phase = plan.Starting
	}
	for range turnSlots {
		h.run(t, 1)
		for i, g := range h.plan.Grants {
			if g.Waiting != (i < 10) || i/10 == 1 && g.Rung != 3 {
				t.Fatalf("in plan %v: %+v", h.plan.ID, g)
			}
		}
		h.reports[0].Phase = plan.Playing // saying so displaces nobody who holds a grant
	}
	h.reports = h.reports[:25]
	h.run(t, 1)
	if waiting := h.share(func(_ plan.Report, g plan.Grant) bool { return g.Waiting }); waiting != 5.0/25 {
		t.Errorf("%.2f wait after five have left", waiting)
	}
}

func TestSplitsRecoverFromADeadLink(t *testing.T) {
	h := house(5)
	h.run(t, 10)
	link := h.links[4]
	h.links[4].BookableKbps = 0
	h.run(t, 10)
	h.links[4] = link
	h.run(t, 20)
	if parallel, pressed := h.share(h.parallel), h.share(h.pressed); parallel < 0.9 || pressed > 0.02 {
		t.Errorf("%.3f fetch in parallel, and %.3f have a path near its ceiling", parallel, pressed)
	}
}

func TestSplitsFollowCeilingsAndEvenOutLoads(t *testing.T) {
	h := newHall(1, plan.Ladder{1000}, 100_000, 100_000)
	h.seat(100, 0, 1)
	for _, r := range h.reports {
		r.Paths[1].SignalKbps = 15_000
	}
	all := h.reports
	h.reports = all[:10]
	h.run(t, 1)
	if got := h.plan.Grants[0].On(1); got < 230 || got > 290 {
		t.Errorf("the path with 23%% of the ceilings carries %d of 1000 kbit/s", got)
	}
	h.links[0].BookableKbps, h.reports = 75_000, all
	h.run(t, 2*spreadSlots)
	if load := Loads(h.plan)[0]; load > 75_000*3/4 {
		t.Errorf("one link carries %d of 75,000 kbit/s beside a quiet one", load)
	}
}

func TestLateSolveIsFeasibleAndTheNextMakesUp(t *testing.T) {
	h := house(6)
	h.solver.Late = func() bool { return true }
	h.run(t, 1)
	late, best := h.gain(), h.best()
	h.solver.Late = nil
	h.run(t, 1)
	if late > best-0.005 || late < best-0.1 || h.gain() < best-0.002 {
		t.Errorf("gain is %.4f when late and then %.4f, against %.4f", late, h.gain(), best)
	}
}

func TestASignalThatWasMeasuredToBeWrongIsNotBlamed(t *testing.T) {
	paths := []plan.Path{{SignalKbps: 1000, MeasuredKbps: 9000}}
	if got, weak := weakPaths(paths, 4000); weak {
		t.Errorf("got %+v", got)
	}
}

func TestExplain(t *testing.T) {
	for want, change := range map[Cause]func(*hall, *plan.Report){
		NoPath:     func(h *hall, _ *plan.Report) { h.links[0].BookableKbps = 0 },
		TopRung:    func(h *hall, _ *plan.Report) { h.run(t, 5) },
		Screen:     func(_ *hall, r *plan.Report) { r.MaxRung = 1 },
		WeakSignal: func(_ *hall, r *plan.Report) { r.Paths[0].SignalKbps = 2000 },
		SlowPaths:  func(_ *hall, r *plan.Report) { r.Paths[0].MeasuredKbps = 2000 },
		FullLinks:  func(h *hall, _ *plan.Report) { h.links[0].BookableKbps = 2000 },
		LowBuffer:  func(_ *hall, r *plan.Report) { r.BufferMs = 0 },
		Climbing:   func(*hall, *plan.Report) {},
	} {
		h := newHall(1, ladder, 1400)
		h.seat(1, 0)
		h.run(t, 10)
		h.links[0].BookableKbps = 100_000
		change(h, &h.reports[0])
		h.run(t, 1)
		got := Explain(ladder, h.reports[0], h.links, h.plan)
		if blames := slices.Contains([]Cause{NoPath, WeakSignal, SlowPaths, FullLinks}, want); got.Cause != want || blames != (len(got.Links) == 1) {
			t.Errorf("got %+v, want %q", got, want)
		}
	}
}

func TestSlowMotionLeavesItsRestToOthers(t *testing.T) {
	h := newHall(1, ladder, 4*ladder[2])
	h.seat(4, 0)
	h.run(t, 10)
	before := h.rungs()
	h.reports[0].Speed, h.reports[1].Speed, h.reports[2].Speed = plan.QuarterSpeed, plan.QuarterSpeed, plan.HalfSpeed
	h.run(t, 10)
	slow := h.rungs()
	h.reports[0].Speed, h.reports[1].Speed, h.reports[2].Speed = plan.FullSpeed, plan.FullSpeed, plan.FullSpeed
	h.run(t, 1)
	if slices.Max(before) != 2 || slices.Min(slow) != 3 || !slices.Equal(h.rungs(), before) {
		t.Errorf("the rungs were %v, then %v, and then %v", before, slow, h.rungs())
	}
}

func TestALinkThatServesOnlyTheLowestRungRaisesNobody(t *testing.T) {
	h := newHall(1, plan.Ladder{800, 1400, 2400}, 100_000, 100_000, 100_000)
	h.links[0].LowestOnly, h.links[1].LowestOnly = true, true
	h.seat(1, 0, 1)
	h.seat(1, 1, 2)
	h.run(t, 1)
	if alone, helped := h.plan.Grants[0], h.plan.Grants[1]; alone.Waiting || alone.Rung != 0 || helped.Rung != 2 || helped.On(1) > 800 {
		t.Errorf("they are granted %+v and %+v", alone, helped)
	}
}
