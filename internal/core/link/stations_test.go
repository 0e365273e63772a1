package link_test

import (
	"reflect"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/solver"
)

var wholeRadio = plan.Level{Time: plan.AllAir, Air: plan.AllAir / 2, Usual: plan.AllAir / 2, Kbps: 100_000}

func (e *ear) reports(phase plan.Phase, links ...plan.LinkID) *ear {
	r := plan.Report{Phase: phase, MaxRung: 2, BufferMs: 2000}
	for _, id := range links {
		r.Paths = append(r.Paths, plan.Path{Link: id})
	}
	_ = e.say(&proto.Report{Stamp: e.bench.now, Report: r})
	return e
}

// order has the link follow one more plan, and returns what that gives each of three viewers.
func (b *bench) order(orders proto.Orders, table proto.Table) (kbps [3]plan.Kbps) {
	b.slot++
	orders.ID, orders.Born, orders.Tables = plan.ID{Epoch: 1, Slot: b.slot}, b.now, []proto.Table{table}
	_ = b.Control(b.now, &orders)
	for id := range kbps {
		kbps[id] = b.Share(b.now, plan.ViewerID(id))
	}
	return kbps
}

func viewersOf(reports []plan.Report) (all []plan.ViewerID) {
	for _, r := range reports {
		all = append(all, r.Viewer)
	}
	return all
}

func TestARadioDealsToPhonesWithNoOtherLinkAndPassesOnTheRest(t *testing.T) {
	t.Parallel()
	b := radioBench(t)
	b.open(0).reports(plan.Starting, 0)
	b.open(1).reports(plan.Starting, 0, 7)
	b.open(2).reports(plan.Starting, 0)
	batch := b.Link.Link.Batch(b.now)
	if batch.Status.Demand.Viewers != 2 || batch.Summed != 2 || !reflect.DeepEqual(viewersOf(batch.Reports), []plan.ViewerID{1}) || len(batch.Census.Reports) != 2 {
		t.Errorf("the batch is %+v", batch)
	}
	named := []plan.Grant{{Viewer: 1, Split: []plan.Share{{Kbps: 800}}}}
	for name, c := range map[string]struct {
		table proto.Table
		want  [3]plan.Kbps
	}{
		"a level":                   {proto.Table{Level: &wholeRadio, Grants: named}, [3]plan.Kbps{2400, 800, 2400}},
		"none":                      {proto.Table{Grants: named}, [3]plan.Kbps{0, 800, 0}},
		"a small budget":            {proto.Table{Level: &plan.Level{Air: plan.AllAir, Kbps: 1000}}, [3]plan.Kbps{800, 0, 0}},
		"a grant of the leader's":   {proto.Table{Level: &wholeRadio, Grants: grantsOf(1, 1)}, [3]plan.Kbps{1400, 0, 2400}},
		"a ticket in use elsewhere": {proto.Table{Level: &wholeRadio, Estimates: proto.Estimates{Displaced: []plan.ViewerID{2}}}, [3]plan.Kbps{2400, 0, 0}},
	} {
		if got := b.order(proto.Orders{}, c.table); got != c.want {
			t.Errorf("with %s they get %v", name, got)
		}
	}
}

func TestAViewerIsDealtToUntilItLeavesOrItsReportExpires(t *testing.T) {
	t.Parallel()
	b := radioBench(t)
	b.open(0).reports(plan.Starting, 0)
	leaver := b.open(1).reports(plan.Starting, 0)
	b.Link.Link.Batch(b.now)
	leaver.reports(plan.Idle, 0)
	b.wait(plan.ReportLife - plan.Slot)
	if census := b.Link.Link.Batch(b.now).Census; len(census.Reports) != 1 || b.order(proto.Orders{}, proto.Table{Level: &wholeRadio}) != [3]plan.Kbps{2400} {
		t.Errorf("one has left, and the census is %+v", census)
	}
	b.wait(2 * plan.Slot)
	if b.Link.Link.Batch(b.now); b.order(proto.Orders{}, proto.Table{Level: &wholeRadio}) != [3]plan.Kbps{} {
		t.Error("a silent viewer keeps its grant")
	}
}

func TestAMovingRadioDealsUntilItHasPassedEveryReportOn(t *testing.T) {
	t.Parallel()
	b, s := radioBench(t), settings(1_000_000)
	s.Air, s.Shared = plan.AirFrom(0.88), true
	b.Set(s)
	b.order(proto.Orders{Senders: plan.Senders{{Backup: 1}}}, proto.Table{})
	b.open(0).reports(plan.Starting, 0)
	b.Link.Link.Batch(b.now)
	moving := proto.Orders{Senders: plan.Senders{{Backup: 1, Stage: plan.Calling}}}
	if got := b.order(moving, proto.Table{Level: &wholeRadio}); got[0] == 0 {
		t.Error("the plan that begins the move gives nothing")
	}
	if batch := b.Link.Link.Batch(b.now); len(batch.Reports) != 1 || batch.Status.Demand != nil || b.order(moving, proto.Table{Level: &wholeRadio})[0] != 0 {
		t.Errorf("the next batch is %+v", batch)
	}
}

// If the leader and the new sender both counted a radio's viewers, each would get half of its time.
func TestANewSenderCountsAViewerOnlyInTheBatchThatTakesItFromTheLeader(t *testing.T) {
	t.Parallel()
	b := radioBench(t)
	e := b.open(0)
	b.order(proto.Orders{}, proto.Table{Level: &wholeRadio, Grants: grantsOf(2, 1)})
	e.reports(plan.Playing, 0)
	if batch := b.Link.Link.Batch(b.now); batch.Status.Demand.Viewers != 1 || len(batch.Reclaimed) != 1 {
		t.Errorf("the batch is %+v", batch)
	}
	b.order(proto.Orders{}, proto.Table{Level: &wholeRadio, Grants: grantsOf(2, 1)}) // it has since reported elsewhere
	if batch := b.Link.Link.Batch(b.now); batch.Status.Demand.Viewers+len(batch.Reclaimed) > 0 {
		t.Errorf("the next is %+v", batch)
	}
}

func TestACensusWithAGapHasEveryViewerInTurnAndEveryWaitAtOnce(t *testing.T) {
	t.Parallel()
	b := radioBench(t)
	calm, stalling := b.open(0), b.open(1)
	told := map[plan.ViewerID]int{}
	for range 12 {
		b.order(proto.Orders{CensusGap: 3}, proto.Table{Level: &wholeRadio})
		b.wait(plan.Slot)
		calm.reports(plan.Playing, 0)
		_ = stalling.say(&proto.Report{Report: plan.Report{Phase: plan.Playing, WaitedMs: 100, Paths: []plan.Path{{}}}})
		for _, r := range b.Link.Link.Batch(b.now).Census.Reports {
			told[r.Viewer]++
		}
	}
	if told[0] != 3 || told[1] != 12 {
		t.Errorf("in twelve slots they are told %v times", told)
	}
}

func TestAPhoneThatRoamsIsDealtToByItsNewRadioAtOnce(t *testing.T) {
	t.Parallel()
	from, to := radioBench(t), radioBench(t)
	e := from.open(0).reports(plan.Starting, 0)
	from.Release(e.path)
	to.Adopt(to.now, e.path)
	from.Link.Link.Batch(from.now)
	if old, next := from.order(proto.Orders{}, proto.Table{Level: &wholeRadio}), to.order(proto.Orders{}, proto.Table{Level: &wholeRadio}); old[0] != 0 || next[0] == 0 {
		t.Errorf("the old radio gives it %d kbit/s, and the new one %d", old[0], next[0])
	}
}

// BenchmarkRadios times an edge's two steps in a slot, on one core, for a 32nd of 400,000 viewers on 6,000 radios.
func BenchmarkRadios(b *testing.B) {
	const radios, viewers = 188, 67
	var summing, dealing time.Duration
	benches, ears := make([]*bench, radios), make([]*ear, 0, radios*viewers)
	for i := range benches {
		benches[i] = radioBench(b)
		for id := range plan.ViewerID(viewers) {
			e := benches[i].open(id)
			e.path.TellSolo(plan.Kbps(60_000 + 4000*id))
			ears = append(ears, e)
		}
	}
	leader := solver.New(ladder)
	for b.Loop() {
		for _, radio := range benches {
			radio.now += plan.Slot
			radio.Turn(radio.now)
		}
		for _, e := range ears {
			_ = e.say(&proto.Report{Report: plan.Report{Phase: plan.Playing, MaxRung: 5, Held: 1, BufferMs: 2000, Paths: []plan.Path{{}}}})
		}
		for _, radio := range benches {
			began := time.Now()
			status, _ := radio.Link.Link.Batch(radio.now).Status, radio.Roster()
			summing += time.Since(began)
			status.BookableKbps = 1_000_000
			level := leader.Next(plan.ID{}, nil, []plan.Status{status}, plan.Plan{}).Levels[0]
			began = time.Now()
			radio.order(proto.Orders{CensusGap: proto.MaxCensusGap}, proto.Table{Level: &level})
			dealing += time.Since(began)
		}
	}
	b.ReportMetric(summing.Seconds()*1000/float64(b.N), "sum-ms")
	b.ReportMetric(dealing.Seconds()*1000/float64(b.N), "deal-ms")
}
