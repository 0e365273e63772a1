package solver

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

var radioLadder = plan.Ladder{800, 1400, 2400, 4000, 7000, 12_000}

func aRadio(id plan.LinkID, air plan.Air) plan.Status {
	return plan.Status{Link: id, BookableKbps: 950_000, Radio: plan.Radio{Declared: 880_000, Bookable: air, Granted: air}}
}

func onRadio(solos ...plan.Kbps) (reports []plan.Report) {
	for i, solo := range solos {
		reports = append(reports, plan.Report{Viewer: plan.ViewerID(i), Phase: plan.Starting, MaxRung: radioLadder.Top(), BufferMs: 2000, Paths: []plan.Path{{SoloKbps: solo}}})
	}
	return reports
}

// equalTime is the obvious twin of radio.level: it raises the time a hair at a time.
func equalTime(reports []plan.Report, air float64) (fair []plan.Rung) {
	rate := func(r plan.Report, time float64) float64 {
		return min(max(time*float64(r.Paths[0].SoloKbps), 800), float64(radioLadder[r.MaxRung]))
	}
	time := 1e-4
	for used := 0.0; time < 1 && used < air; time *= 1.002 {
		used = 0
		for _, r := range reports {
			used += rate(r, time*1.005) / float64(r.Paths[0].SoloKbps)
		}
	}
	for _, r := range reports {
		above, exact := slices.BinarySearch(radioLadder, plan.Kbps(rate(r, time)))
		if !exact {
			above--
		}
		fair = append(fair, plan.Rung(above))
	}
	return fair
}

func TestEverybodyOnARadioHasTheRungOfEqualTimeAndNoTimeIsLeft(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		solos := make([]plan.Kbps, 1+random.IntN(30))
		for i := range solos {
			solos[i] = plan.Kbps(50_000 * math.Exp(random.Float64()*2))
		}
		reports, air := onRadio(solos...), plan.Air(500_000+random.IntN(380_000))
		for i := range reports {
			reports[i].MaxRung -= plan.Rung(random.IntN(3))
		}
		grants, left := New(radioLadder).Next(plan.ID{Epoch: 1}, reports, []plan.Status{aRadio(0, air)}, plan.Plan{}).Grants, air
		for i, fair := range equalTime(reports, air.Share()) {
			g := grants[i]
			if left -= plan.AirOf(g.On(0), solos[i]); g.Base < fair || g.Rung > reports[i].MaxRung || g.On(0) != radioLadder[g.Rung] || left < 0 {
				t.Fatalf("seed %d: %+v leaves %d, and rung %d is fair", seed, g, left, fair)
			}
		}
		for i, g := range grants {
			if g.Rung < reports[i].MaxRung && plan.AirOf(radioLadder[g.Rung+1]-g.On(0), solos[i]) < left {
				t.Fatalf("seed %d: %d is left, and would raise %+v", seed, left, g)
			}
		}
	}
}

func TestWhoWaitsOnARadio(t *testing.T) {
	for name, c := range map[string]struct {
		solos   []plan.Kbps
		playing int
		waiting []plan.ViewerID
	}{
		"the dearest":                 {[]plan.Kbps{1000, 8000, 8000}, -1, []plan.ViewerID{0}},
		"even if it plays":            {[]plan.Kbps{1000, 8000, 8000}, 0, []plan.ViewerID{0}},
		"of equals, the newcomers":    {[]plan.Kbps{1600, 1600, 1600}, 2, []plan.ViewerID{0, 1}},
		"one that no time would help": {[]plan.Kbps{500, 80_000}, 0, []plan.ViewerID{0}},
	} {
		reports := onRadio(c.solos...)
		if c.playing >= 0 {
			reports[c.playing].Phase = plan.Playing
		}
		var waiting []plan.ViewerID
		for _, g := range New(radioLadder).Next(plan.ID{Epoch: 1}, reports, []plan.Status{aRadio(0, 880_000)}, plan.Plan{}).Grants {
			if g.Waiting {
				waiting = append(waiting, g.Viewer)
			} else if (g.Rung > 0) != (c.solos[0] == 500) {
				t.Errorf("%s: %+v", name, g)
			}
		}
		if !slices.Equal(waiting, c.waiting) {
			t.Errorf("%s: %v wait", name, waiting)
		}
	}
}

func TestWiresRadiosAndUnlocatedViewersShareAPlan(t *testing.T) {
	reports := onRadio(9000, 30_000, 30_000, 30_000, 500, 30_000, 0)
	reports[4].Paths = append(reports[4].Paths, plan.Path{Link: 1})
	reports[5].Paths[0].Link, reports[6].Paths[0].Link = 2, 1
	links := []plan.Status{aRadio(0, 800_000), {Link: 1, BookableKbps: 8000}, {Link: 2, BookableKbps: 950_000, Unlocated: true}}
	p := New(radioLadder).Next(plan.ID{Epoch: 1}, reports, links, plan.Plan{})
	for viewer, want := range map[int]struct {
		share plan.Share
		cause Cause
	}{0: {plan.Share{Link: 0, Kbps: 1400}, WeakRadio}, 3: {plan.Share{Link: 0, Kbps: 4000}, FullRadio}, 5: {plan.Share{Link: 2, Kbps: 2400}, Unlocated}, 6: {plan.Share{Link: 1, Kbps: 4000}, FullLinks}} {
		if g, why := p.Grants[viewer], Explain(radioLadder, reports[viewer], links, p); !slices.Equal(g.Split, []plan.Share{want.share}) || why.Cause != want.cause {
			t.Errorf("%+v, because %s", g, why.Cause)
		}
	}
	if g := p.Grants[4]; g.On(1) != 4000 {
		t.Errorf("one whom its radio cannot serve gets %+v", g)
	}
}

func TestEmptyRadiosGiveAnUnlocatedViewerNoMore(t *testing.T) {
	reports, links := onRadio(slices.Repeat([]plan.Kbps{100_000}, 31)...), []plan.Status{{Link: 99, BookableKbps: 950_000, Unlocated: true}}
	for id := range plan.LinkID(10) {
		links = append(links, aRadio(id, 880_000))
	}
	reports[0].Paths[0].Link = 99
	if grants := New(radioLadder).Next(plan.ID{Epoch: 1}, reports, links, plan.Plan{}).Grants; grants[0].Rung == 0 || grants[0].Rung > grants[1].Base {
		t.Errorf("it gets %+v, beside %+v", grants[0], grants[1])
	}
}

// Other traffic has been heavy for some seconds, one phone's grant has run out, and another's path has just lost packets.
func TestNoFloorOnARadioIsUnderWhatItsUsualTimePromises(t *testing.T) {
	reports, radio := onRadio(20_000, 60_000, 60_000, 100_000, 100_000, 200_000, 200_000, 200_000), aRadio(0, 400_000)
	radio.Radio.Usual = 600_000
	fair, s := equalTime(reports, 0.6), New(radioLadder)
	var p plan.Plan
	for slot := range uint64(20) {
		p = s.Next(plan.ID{Epoch: 1, Slot: slot + 1}, reports, []plan.Status{radio}, p)
		var air plan.Air
		for i, g := range p.Grants {
			if air += plan.AirOf(g.On(0), reports[i].Paths[0].SoloKbps); g.Floor() < fair[i]-1 || air > radio.Radio.Usual {
				t.Fatalf("in slot %d the floor of %+v is %d, and rung %d is fair", slot, g, g.Floor(), fair[i])
			}
			reports[i].Phase, reports[i].Held = plan.Playing, g.Rung
		}
		if slot > 10 {
			reports[5].Held, reports[6].Paths[0].MeasuredKbps = 0, 1500
		}
	}
}

// The other screens want no more than they have, so the equal time would be nearly all of it if the weak phone's reading counted.
func TestALowReadingOfAWeakPathMovesNoFloor(t *testing.T) {
	floors := func(measured plan.Kbps) (all []plan.Rung) {
		reports := onRadio(12_000, 130_000, 130_000, 130_000, 130_000, 130_000, 130_000, 130_000)
		reports[0].Paths[0].MeasuredKbps = measured
		for _, g := range New(radioLadder).Next(plan.ID{Epoch: 1}, reports, []plan.Status{aRadio(0, 800_000)}, plan.Plan{}).Grants {
			all = append(all, g.Floor())
		}
		return all
	}
	if usual, low := floors(12_000), floors(900); !slices.Equal(usual, low) {
		t.Errorf("the floors go from %v to %v", usual, low)
	}
}

// Rung 2 is just fair for a phone of 100 Mbit/s, which its new access point rates a quarter too low.
func TestARoamerThatIsUnderratedKeepsAFloorAboveTheLowestRung(t *testing.T) {
	reports, links := onRadio(slices.Repeat([]plan.Kbps{100_000}, 30)...), []plan.Status{aRadio(0, 730_000), aRadio(1, 730_000)}
	if fair := equalTime(reports, 0.73)[0]; fair != 2 {
		t.Fatalf("rung %d is fair", fair)
	}
	s, p := New(radioLadder), plan.Plan{}
	floorAfter := func(slots int, path plan.Path) plan.Rung {
		reports[0].Paths[0] = path
		for range slots {
			p = s.Next(plan.ID{Epoch: 1, Slot: p.ID.Slot + 1}, reports, links, p)
		}
		return p.Grants[0].Floor()
	}
	floorAfter(2, plan.Path{Link: 1, SoloKbps: 100_000})
	if floor := floorAfter(roamSlots/2, plan.Path{SoloKbps: 75_000}); floor != 1 {
		t.Errorf("after the roam its floor is %d", floor)
	}
	if floor := floorAfter(roamSlots, plan.Path{SoloKbps: 75_000}); floor != 0 {
		t.Errorf("its floor is still %d when its rate has had time to be learnt", floor)
	}
}

// Nobody waits whose lowest rung fits an equal share of the time, with what others leave of theirs. So nobody waits on a radio that can carry all.
func TestARadioTurnsAwayNobodyWhomAnEqualShareCarries(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 1))
		solos, needs, all := make([]plan.Kbps, 10+random.IntN(60)), []plan.Air(nil), 0.0
		for i := range solos {
			solos[i] = plan.Kbps(30_000 * math.Exp(random.Float64()*2))
			needs = append(needs, plan.AirOf(radioLadder[0], solos[i]))
			all += float64(needs[i])
		}
		air := min(880_000, plan.Air(all*(0.8+0.3*random.Float64())))
		for i, g := range New(radioLadder).Next(plan.ID{Epoch: 1}, onRadio(solos...), []plan.Status{aRadio(0, air)}, plan.Plan{}).Grants {
			var ifNobodyHadMore plan.Air
			for _, need := range needs {
				ifNobodyHadMore += min(need, needs[i])
			}
			if g.Waiting && ifNobodyHadMore <= air {
				t.Fatalf("seed %d: viewer %d waits, though equal shares of %d take only %d of %d", seed, i, needs[i], ifNobodyHadMore, air)
			}
		}
	}
}
