package intake

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/topology"
)

// Each of these links is a radio with an edge of its own.
var radios = Venue{Topology: topology.New(topology.Own(0, 1000), topology.Own(1, 1000)), Ladder: plan.Ladder{800}}

func on(link plan.LinkID, at time.Duration) plan.Report {
	return sealedAt(at, plan.Report{Viewer: 7, Phase: plan.Playing, Paths: []plan.Path{{Link: link}}})
}

// batch passes some reports on.
func (in *Intake) batch(link plan.LinkID, at time.Duration, reports ...plan.Report) {
	b := &proto.Batch{Clock: at, Links: []proto.LinkBatch{{Status: plan.Status{Link: link, Radio: plan.Radio{Declared: plan.AllAir}}, Reports: reports}}}
	vetted := radios.Vet(plan.EdgeID(link), b)
	in.TakeBatch(at, at, plan.EdgeID(link), b, radios)
	in.TakeReports(plan.EdgeID(link), vetted)
}

func (in *Intake) census(link plan.LinkID, at time.Duration, gap int, r plan.Report) {
	reports, _ := radios.VetCensus(plan.EdgeID(link), &proto.Census{Clock: at, Links: []proto.LinkCensus{
		{Link: link, Gap: gap, Reports: []plan.Report{r}, Dealt: []proto.Dealt{{Rung: 2, Kbps: 2400}}},
	}})
	in.TakeCensus(plan.EdgeID(link), reports)
}

func (in *Intake) deal(link plan.LinkID, at time.Duration) {
	in.batch(link, at)
	in.census(link, at, 0, on(link, at))
}

// want checks how many viewers the plan, the counts and the status have.
func (in *Intake) want(t *testing.T, now time.Duration, planned, dealt int) *Roll {
	t.Helper()
	reports, roll, counted := in.Reports(now), in.Roll(now), 0
	for roll.Copy(now) {
	}
	in.Sweep(now)
	for _, d := range in.Dealt {
		counted += d.Sealed
	}
	if all, _ := roll.Join(reports, nil); len(reports) != planned || counted != dealt || len(all) != planned+dealt {
		t.Fatalf("at %v the plan has %d viewers, the counts %d and the status %d", now, len(reports), counted, len(all))
	}
	return roll
}

func TestAViewerIsThePlansOrItsSendersByItsNewestReport(t *testing.T) {
	in := sealing()
	in.batch(0, 500*ms, on(0, 500*ms))
	in.want(t, 500*ms, 1, 0)
	in.deal(0, 1000*ms)
	if roll := in.want(t, 1000*ms, 0, 1); len(roll.Grants) != 1 || roll.Grants[0].On(0) != 2400 {
		t.Errorf("the status has the grants %+v", roll.Grants)
	}
	in.batch(0, 1500*ms, on(0, 1000*ms))
	in.census(0, 1000*ms, 0, on(0, 1000*ms)) // it has waited for a core
	in.want(t, 1500*ms, 1, 0)
	in.deal(1, 2000*ms)
	if in.want(t, 2000*ms, 0, 1); maps.Collect(in.Dealt)[1].Viewers != 1 {
		t.Errorf("the counts are %v", maps.Collect(in.Dealt))
	}
	if in.want(t, 2001*ms+reportLife, 0, 0); in.Viewers() != 0 {
		t.Error("it is never forgotten")
	}
}

func TestABatchTakesAViewerOutOfThePlanAsItPutsItInTheDemand(t *testing.T) {
	in := sealing()
	in.batch(0, 500*ms, on(0, 500*ms))
	b := &proto.Batch{Clock: time.Second, Links: []proto.LinkBatch{{Status: plan.Status{Radio: plan.Radio{Declared: plan.AllAir}}, Reclaimed: []plan.Report{on(0, time.Second)}}}}
	news, _ := NewSieve(0).Sift(radios.Vet(0, b))
	in.TakeBatch(time.Second, time.Second, 0, b, radios)
	in.TakeReports(0, news)
	in.want(t, time.Second, 0, 1)
}

func TestAViewerOutlastsTheGapInACensusAndTheLossOfOne(t *testing.T) {
	in := sealing()
	in.batch(0, time.Second)
	in.census(0, time.Second, proto.MaxCensusGap, on(0, time.Second))
	in.want(t, time.Second+2*(proto.MaxCensusGap+1)*plan.Slot, 0, 1)
}

func TestACensusCannotTakeAViewerWithOtherLinksOutOfThePlan(t *testing.T) {
	in, both := sealing(), sealedAt(time.Second, plan.Report{Viewer: 7, Phase: plan.Playing, Paths: []plan.Path{{Link: 0}, {Link: 1}}})
	in.batch(0, time.Second, both)
	in.batch(1, time.Second)
	in.census(1, time.Second, 0, both)
	in.want(t, time.Second, 1, 0)
}

func TestSendersHearOfARoamAndOfATicketOnTwoRadios(t *testing.T) {
	in := sealing()
	told := func(now time.Duration) map[plan.LinkID]proto.Estimates {
		estimates := map[plan.LinkID]proto.Estimates{}
		in.Notify(now, estimates)
		return estimates
	}
	in.deal(0, 500*ms)
	in.deal(1, 1000*ms)
	if e := told(1000 * ms); !slices.Equal(e[1].Roamers, []plan.ViewerID{7}) || len(e[0].Displaced)+len(e[1].Displaced) > 0 {
		t.Errorf("after a roam they are told %+v", e)
	}
	for now := 1500 * ms; now < 10*time.Second; now += plan.Slot {
		in.deal(0, now)
		in.deal(1, now+ms)
		if e := told(now + ms); len(e[0].Displaced) != 1 || len(e[1].Displaced) != 0 {
			t.Fatalf("at %v they are told %+v", now, e)
		}
	}
	in.deal(0, 10*time.Second)
	if e := told(10 * time.Second); len(e[0].Displaced) > 0 {
		t.Errorf("once it is alone they are told %+v", e)
	}
}
