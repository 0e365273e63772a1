package intake

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

func watching(viewer plan.ViewerID, links ...plan.LinkID) plan.Report {
	r := plan.Report{Viewer: viewer, Phase: plan.Playing, MaxRung: 5}
	for _, link := range links {
		r.Paths = append(r.Paths, plan.Path{Link: link})
	}
	return r
}

func TestOnlyASignedPlanIsBelieved(t *testing.T) {
	var in Intake
	checks := 0
	for _, c := range []struct {
		id     plan.ID
		signed bool
	}{
		{plan.ID{Epoch: 1 << 63, Slot: 1}, false},
		{plan.ID{Epoch: 5}, true}, // a fence, of an epoch that may have no plan yet
		{plan.ID{Epoch: 4, Slot: 90}, true},
		{plan.ID{Epoch: 4, Slot: 90}, true},
		{plan.ID{Epoch: 4, Slot: 91}, false},
	} {
		if got := in.Repeat(c.id, func() bool { checks++; return c.signed }); got != c.signed {
			t.Errorf("%v is believed: %v", c.id, got)
		}
	}
	liar := in.from(9, 0)
	liar.Accepted = plan.ID{Epoch: 1 << 40, Slot: 1}
	in.take(0, liar, nil)
	if newest := in.Summary(0, 1).Newest; newest != (plan.ID{Epoch: 5}) || in.NewestPlan() != (plan.ID{Epoch: 4, Slot: 90}) || checks != 4 {
		t.Errorf("the newest is %v, and the newest plan %v, after %d checks", newest, in.NewestPlan(), checks)
	}
}

// passOn takes in one report from a link that has the viewer connected.
func (in *Intake) passOn(via plan.LinkID, at time.Duration, r plan.Report) {
	r.Paths = slices.Clone(r.Paths)
	in.take(at, in.from(via, at, r.Viewer), []plan.Report{r})
}

const liar = 9

type forgery struct{ honest, forged plan.Report }

// forgeries is what link 9 may say of viewer 7, who reports through link 0.
func forgeries() map[string]forgery {
	starved := plan.Report{Viewer: 7, Phase: plan.Starting, Paths: []plan.Path{{Link: liar}, {Link: 0, SignalKbps: 1, MeasuredKbps: 1}, {Link: 1, SignalKbps: 1}, {Link: 1}}}
	cutOff, lastPath := watching(7, 0, 1), watching(7, 1, 2, 3, 0)
	cutOff.Paths[0].State, cutOff.Paths[1].State = plan.Corrupt, plan.Down
	for i := range 3 {
		lastPath.Paths[i].State = plan.Down
	}
	return map[string]forgery{
		"that the viewer has left":       {watching(7, 0, 1), plan.Report{Viewer: 7}},
		"that it has only the liar":      {watching(7, 0), watching(7, liar)},
		"that it wants little":           {watching(7, 0, 1), starved},
		"and is one of its paths":        {watching(7, 0, liar), watching(7, liar)},
		"that it has one true path":      {watching(7, 0, 1), watching(7, liar, 0)},
		"that its paths have failed":     {watching(7, 0, 1), cutOff},
		"that its failed paths are fine": {lastPath, watching(7, liar, 1, 2, 3)},
	}
}

// Link 9 forges reports for a stock player in every slot, and always has the last word.
func TestALinkCannotTakeAPlayerFromTheLinkThatReportsForIt(t *testing.T) {
	for _, c := range forgeries() {
		var in Intake
		for slot := range 20 {
			now := time.Duration(slot) * plan.Slot
			if slot%4 != 3 { // its report misses a batch
				in.passOn(0, now, watching(7, 0))
			}
			in.passOn(liar, now+plan.Slot-10*ms, c.forged)
			in.wantOnly(t, now+plan.Slot, watching(7, 0))
		}
	}
}

// A link goes on reporting for a player for a while after the player's last request.
func TestAPlayerMayTurnToAnotherLink(t *testing.T) {
	for name, c := range map[string]struct {
		old            Link
		lingers, moved time.Duration
	}{
		"by choice":            {Link{}, 3 * time.Second, 4 * time.Second},
		"when its link hangs":  {Link{}, 0, 1500 * ms},
		"when its link dies":   {Link{Contact: Contact{Gone: true}}, 0, plan.Slot},
		"when its link drains": {Link{Status: plan.Status{Draining: true}}, 3 * time.Second, plan.Slot},
	} {
		var in Intake
		in.take(0, c.old, []plan.Report{watching(7, 0)})
		for now := plan.Slot; now < 5*time.Second; now += plan.Slot {
			in.passOn(1, now, watching(7, 1))
			if c.old.Sent = now; now < c.lingers {
				in.take(now, c.old, []plan.Report{watching(7, 0)})
			}
			if got := asSaid(in.Reports(now)); len(got) != 1 || now >= c.moved && !reflect.DeepEqual(got[0], watching(7, 1)) {
				t.Errorf("%s: after %v the plan has %+v", name, now, got)
			}
		}
		if in.link(0).reporting != 0 || in.link(1).reporting != 1 {
			t.Errorf("%s: links %+v", name, in.links)
		}
	}
}

func TestMadeUpViewersAreFewAndBookNoOtherLink(t *testing.T) {
	var in Intake
	in.take(0, in.from(0, 0, 5), nil)
	for batch := range 100 {
		reports := make([]plan.Report, 1000)
		for i := range reports {
			reports[i] = watching(plan.ViewerID(10+batch*1000+i), 9, 0, 60_000)
		}
		in.take(0, in.from(9, 0), reports)
	}
	in.take(0, in.from(1, 0, 5), []plan.Report{sealedAt(0, watching(5, 1, 0))})
	reports := in.Reports(0)
	if len(reports) != leastQuota+1 {
		t.Errorf("%d viewers, want the liar's %d and one more", len(reports), leastQuota)
	}
	for _, r := range reports {
		for i, p := range r.Paths {
			if up := r.Viewer == 5 || i == 0; up != (p.State == plan.Up) {
				t.Fatalf("viewer %d has the paths %+v", r.Viewer, r.Paths)
			}
		}
	}
}

// BenchmarkSlot times the parts of a slot's work on 100,000 viewers, each with paths to three of 666 links. One path in nine
// has a new measurement, as on a lossy network.
func BenchmarkSlot(b *testing.B) {
	const links = 666
	in := Intake{SealKey: func() string { return sealKey }}
	batches, rosters := make([][]plan.Report, links), make([]proto.Roster, links)
	for viewer := range plan.ViewerID(100_000) {
		home := plan.LinkID(rand.IntN(links))
		r := watching(viewer, home, (home+1)%links, (home+7)%links)
		batches[home] = append(batches[home], sealedAt(0, r))
		for _, p := range r.Paths {
			in.connect(p.Link, viewer)
			if rand.IntN(9) == 0 {
				rosters[p.Link].Measurements = append(rosters[p.Link].Measurements, proto.Measurement{Viewer: viewer})
			}
		}
	}
	take := func() {
		for link, reports := range batches {
			in.take(0, Link{Status: plan.Status{Link: plan.LinkID(link)}}, reports)
		}
	}
	check := func() {
		for _, reports := range batches {
			in.CheckSeals(reports)
		}
	}
	measure := func() {
		for link := range rosters {
			for i := range rosters[link].Measurements {
				rosters[link].Measurements[i].Kbps++
			}
			in.list(plan.LinkID(link), &rosters[link], leastQuota)
		}
	}
	take()
	evict := make([]byte, 512<<20)
	for name, work := range map[string]func(){"measure": measure, "check": check, "take": take, "gather": func() { in.Reports(0) }} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				for _, reports := range batches { // as if they had just been read, half a second after the last
					for i := range reports {
						reports[i].Paths = slices.Clone(reports[i].Paths)
					}
				}
				for i := 0; i < len(evict); i += 64 {
					evict[i]++
				}
				b.StartTimer()
				work()
			}
		})
	}
}
