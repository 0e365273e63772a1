package solver

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// sender has the viewers of radio 0 that are not the leader's.
type sender struct {
	*Dealer
	stations []*Station
}

func newSender(reports []plan.Report) sender {
	s := sender{Dealer: NewDealer(radioLadder)}
	for _, r := range reports {
		station := NewStation(r)
		station.Path, s.stations = r.Paths[0], append(s.stations, &station)
	}
	return s
}

// slot returns the leader's grants, and then the sender's.
func (s sender) slot(leader *Solver, own []plan.Report, status plan.Status) []plan.Grant {
	status.Demand = s.Demand(&status, s.stations)
	p := leader.Next(plan.ID{Epoch: 1}, own, []plan.Status{status}, plan.Plan{})
	return append(p.Grants, s.Deal(p.Levels[0], false, s.stations)...)
}

func randomRadio(random *rand.Rand, most int) ([]plan.Report, plan.Status) {
	solos := make([]plan.Kbps, 1+random.IntN(most))
	for i := range solos {
		solos[i] = plan.Kbps(30_000 * math.Exp(random.Float64()*2.5))
	}
	reports := onRadio(solos...)
	for i := range reports {
		reports[i].MaxRung -= plan.Rung(random.IntN(4))
	}
	return reports, aRadio(0, plan.Air(500_000+random.IntN(380_000)))
}

func airOf(grants []plan.Grant, reports []plan.Report) (air plan.Air) {
	for _, g := range grants {
		air += plan.AirOf(g.On(0), reports[g.Viewer].Paths[0].SoloKbps)
	}
	return air
}

// The twin has no level to keep to, and finds the exact one itself.
func TestGrantsThatFollowFromALevelAreNearlyAlwaysThoseOfAnExactSolve(t *testing.T) {
	all, differ := 0, 0
	for seed := range uint64(500) {
		reports, status := randomRadio(rand.New(rand.NewPCG(seed, 1)), 100)
		twin := newSender(reports)
		want := twin.Deal(plan.Level{Time: plan.AllAir, Air: status.Radio.Bookable, Usual: status.Radio.Bookable, Kbps: status.BookableKbps}, false, twin.stations)
		for i, g := range newSender(reports).slot(New(radioLadder), nil, status) {
			if all++; g.Rung != want[i].Rung {
				differ++
			}
			if g.Waiting != want[i].Waiting || g.Rung < want[i].Rung-1 {
				t.Fatalf("seed %d: got %+v, want %+v", seed, g, want[i])
			}
		}
	}
	if differ*1000 > all {
		t.Errorf("%d of %d rungs differ", differ, all)
	}
}

func TestTheLeaderAndTheSenderShareARadioFairly(t *testing.T) {
	all, under := 0, 0
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 2))
		reports, status := randomRadio(random, 30)
		cut := random.IntN(len(reports))
		grants := newSender(reports[cut:]).slot(New(radioLadder), reports[:cut], status)
		if air := airOf(grants, reports); air > status.Radio.Bookable {
			t.Fatalf("seed %d: %d of %d is granted", seed, air, status.Radio.Bookable)
		}
		for i, fair := range equalTime(reports, status.Radio.Bookable.Share()) {
			if all++; grants[i].Rung < fair {
				under++
			}
			if grants[i].Waiting || grants[i].Rung < fair-1 {
				t.Fatalf("seed %d: got %+v, and rung %d is fair", seed, grants[i], fair)
			}
		}
	}
	if under*100 > all {
		t.Errorf("%d of %d are under their fair rungs", under, all)
	}
}

func TestNoDemandHoweverWrongOverbooksARadio(t *testing.T) {
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 3))
		reports, status := randomRadio(random, 150)
		cut := random.IntN(len(reports))
		status.BookableKbps = plan.Kbps(1 + random.IntN(200_000))
		status.Demand = &plan.Demand{Viewers: random.IntN(3) * random.IntN(1000), Playing: plan.Air(random.IntN(2_000_000))}
		for i := range status.Demand.Air {
			status.Demand.Air[i] = plan.Air(random.IntN(1 << random.IntN(31)))
		}
		s, p := newSender(reports[cut:]), New(radioLadder).Next(plan.ID{Epoch: 1}, reports[:cut], []plan.Status{status}, plan.Plan{})
		p.Grants = append(p.Grants, s.Deal(p.Levels[0], false, s.stations)...)
		if air, kbps := airOf(p.Grants, reports), Loads(p)[0]; air > status.Radio.Bookable || kbps > status.BookableKbps {
			t.Fatalf("seed %d: %d of the time and %d kbit/s are granted of %+v", seed, air, kbps, status)
		}
	}
}

func TestASenderKeepsToThePlansLevel(t *testing.T) {
	s := newSender(onRadio(100_000, 100_000))
	for time, want := range map[plan.Air]plan.Rung{plan.AllAir: 5, 119_999: 4} {
		if g := s.Deal(plan.Level{Time: time, Air: plan.AllAir, Kbps: 100_000}, false, newSender(onRadio(100_000, 100_000)).stations)[0]; g.Base != want {
			t.Errorf("at a level of %d it deals %+v", time, g)
		}
	}
}

// Each needs a tenth of the time, and the radio has room for eight.
func TestPlacesGoToThoseWhoPlayWhicheverDealsToThem(t *testing.T) {
	for _, leaders := range []bool{true, false} {
		reports := onRadio(slices.Repeat([]plan.Kbps{8000}, 16)...)
		for i := range reports {
			if i < 6 == leaders && i < 12 {
				reports[i].Phase = plan.Playing
			}
		}
		for i, g := range newSender(reports[6:]).slot(New(radioLadder), reports[:6], aRadio(0, 850_000)) {
			if g.Waiting && reports[i].Phase == plan.Playing {
				t.Errorf("if the leader's play is %v, viewer %d waits", leaders, i)
			}
		}
	}
}

func TestUnlocatedViewersGetACarefulShareOfWhatSendersSayTheOthersHave(t *testing.T) {
	located, unlocated := aRadio(0, 800_000), plan.Status{Link: 1, Unlocated: true, BookableKbps: 100_000, Demand: &plan.Demand{}}
	located.Demand = &plan.Demand{Viewers: 20}
	level := *New(radioLadder).Next(plan.ID{Epoch: 1}, nil, []plan.Status{located, unlocated}, plan.Plan{}).Levels.Of(1)
	s := newSender(onRadio(100_000, 100_000, 100_000)) // they have come since the demand
	for _, g := range s.Deal(level, true, s.stations) {
		if g.On(1) != 2400 { // of 3,000 kbit/s
			t.Errorf("by %+v it deals %+v", level, g)
		}
	}
}
