package intake

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

const ms = time.Millisecond

// from is a link's word, once it has these viewers connected and no others.
func (in *Intake) from(link plan.LinkID, sent time.Duration, connected ...plan.ViewerID) Link {
	in.ForgetRosters(plan.EdgeID(link))
	for _, viewer := range connected {
		in.connect(link, viewer)
	}
	return Link{Status: plan.Status{Link: link}, Contact: Contact{Sent: sent}}
}

func (in *Intake) connect(link plan.LinkID, viewer plan.ViewerID) {
	in.list(link, &proto.Roster{Joined: []plan.ViewerID{viewer}}, leastQuota)
}

func TestReportsMatchAPlainMap(t *testing.T) {
	var in Intake
	plain, random := map[plan.ViewerID]entry{}, rand.New(rand.NewPCG(1, 2))
	for now := time.Duration(0); now < time.Minute; now += 100 * ms {
		batch := make([]plan.Report, random.IntN(8))
		for i := range batch {
			batch[i] = plan.Report{Viewer: plan.ViewerID(random.IntN(200)), Phase: plan.Phase(random.IntN(3)), BufferMs: int(now)}
			plain[batch[i].Viewer] = entry{report: batch[i], sent: now}
		}
		if in.take(now, in.from(0, now), batch); random.IntN(4) > 0 {
			continue
		}
		want := []plan.Report{}
		for e := range maps.Values(plain) {
			if e.report.Phase != plan.Idle && now-e.sent <= reportLife {
				want = append(want, e.report)
			}
		}
		slices.SortFunc(want, func(a, b plan.Report) int { return cmp.Compare(a.Viewer, b.Viewer) })
		if got := asSaid(in.Reports(now)); !reflect.DeepEqual(got, want) {
			t.Fatalf("at %v: got %+v, want %+v", now, got, want)
		}
	}
	if in.Sweep(2 * time.Minute); in.Viewers() != 0 {
		t.Errorf("%d viewers are never forgotten", in.Viewers())
	}
}

func TestADelayedBatchIsOldNews(t *testing.T) {
	var in Intake
	in.take(2000*ms, in.from(0, 2000*ms), []plan.Report{{Viewer: 7, Phase: plan.Idle}})
	in.take(2001*ms, in.from(1, 900*ms, 7), []plan.Report{{Viewer: 7, Phase: plan.Playing}})
	if reports, links := in.Reports(2002*ms), in.Statuses(2002*ms); len(reports) != 0 || len(links) != 1 {
		t.Errorf("got %+v and %+v", reports, links)
	}
	if in.Drop(0); len(in.Statuses(2002*ms)) != 0 {
		t.Error("a link whose connection has closed has capacity")
	}
}

func TestAShortStopDoesNotReachThePlan(t *testing.T) {
	const up, down, corrupt = plan.Up, plan.Down, plan.Corrupt
	var in Intake
	for slot, c := range []struct{ reported, planned plan.PathState }{
		{down, down}, {down, down}, {up, up}, // it has yet to connect
		{down, up}, {down, up}, {up, up}, // a stop
		{down, up}, {down, up}, {down, down}, {down, down}, {up, up}, // a death
		{corrupt, corrupt},
	} {
		now := time.Minute + time.Duration(slot)*plan.Slot
		in.take(now, in.from(1, now, 0), nil)
		in.take(now, in.from(0, now, 0), []plan.Report{sealedAt(now, plan.Report{Phase: plan.Playing, Paths: []plan.Path{{Link: 0}, {Link: 1, State: c.reported}}})})
		if got := in.Reports(now)[0].Paths[1].State; got != c.planned {
			t.Errorf("in slot %d the path is %v, want %v", slot, got, c.planned)
		}
		if len(in.Statuses(now+1100*ms)) != 2 || len(in.Statuses(now+1600*ms)) != 0 {
			t.Error("a link should lose its capacity with the third batch that it misses")
		}
	}
}

func TestSettling(t *testing.T) {
	var in Intake
	for _, c := range []struct {
		atMs           int
		batch, settled bool
	}{
		{0, false, false},
		{100, true, false}, {600, true, false}, {1100, true, false}, {1200, false, true}, // just started
		{1600, true, true}, {2450, false, false}, {2500, true, false}, {2600, false, true}, // a short pause
		{7000, true, false}, {7500, true, false}, {8000, true, false}, {8100, false, true}, // a long one
	} {
		now := time.Duration(c.atMs) * ms
		if c.batch {
			in.take(now, in.from(0, now), nil)
		}
		if got := in.Summary(now, 1).Settled; got != c.settled {
			t.Errorf("at %d ms settled is %v", c.atMs, got)
		}
	}
}

// The controller runs for 50 ms of each second, and then reads one edge's batch before the other's.
func TestAControllerThatRunsInBurstsSettlesOnceItHasHeardAll(t *testing.T) {
	var in Intake
	for now := time.Second; now < 10*time.Second; now += time.Second {
		in.take(now, in.from(0, now), nil)
		early := in.Summary(now, 2).Settled
		in.take(now+10*ms, in.from(1, now), nil)
		if late := in.Summary(now+50*ms, 2).Settled; early || late != (now >= 3*time.Second) {
			t.Errorf("at %v settled is %v with one edge heard, and %v with both", now, early, late)
		}
	}
}

// take and list are for a link that is an edge of its own.
func (in *Intake) take(now time.Duration, link Link, reports []plan.Report) {
	link.Edge = plan.EdgeID(link.Link)
	in.hear(now, link.Edge, Edge{Contact: link.Contact})
	in.takeLink(now, link)
	in.TakeReports(link.Edge, []LinkReports{{Link: link.Link, Reports: reports}})
}

func (in *Intake) list(link plan.LinkID, changes *proto.Roster, quota int) {
	changes.Link = link
	in.takeRoster(plan.EdgeID(link), *changes, quota)
}
