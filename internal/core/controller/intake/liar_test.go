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
	in.Take(0, liar, nil)
	if newest := in.Summary(0, 1).Newest; newest != (plan.ID{Epoch: 5}) || in.NewestPlan() != (plan.ID{Epoch: 4, Slot: 90}) || checks != 4 {
		t.Errorf("the newest is %v, and the newest plan %v, after %d checks", newest, in.NewestPlan(), checks)
	}
}

// passOn takes in one report from a link that holds the viewer's ticket.
func (in *Intake) passOn(via plan.LinkID, at time.Duration, r plan.Report) {
	r.Paths = slices.Clone(r.Paths)
	in.Take(at, in.from(via, at, r.Viewer), []plan.Report{r})
}

// covers tells whether the solver finds in got all that want asks for.
func covers(got, want plan.Report) bool {
	usable := slices.DeleteFunc(slices.Clone(got.Paths), func(p plan.Path) bool { return p.Ceiling() == 0 })
	usable = usable[:min(len(usable), plan.MaxPaths)]
	lost := func(p plan.Path) bool {
		return p.State == plan.Up && !slices.ContainsFunc(usable, func(u plan.Path) bool { return u.Link == p.Link && u.Ceiling() >= p.Ceiling() })
	}
	return got.Phase >= want.Phase && got.MaxRung >= want.MaxRung && got.Held >= want.Held && got.BufferMs >= want.BufferMs &&
		!slices.ContainsFunc(want.Paths, lost)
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

// The viewer's ticket has no secret. Link 9 forges its reports in every slot, always has the last word, and may have had
// the first. With the viewer's ticket it can only add to the true report, and only while it talks. Without, it changes nothing.
func TestWithoutSealsALinkCanOnlyAddToAnothersReport(t *testing.T) {
	for name, c := range forgeries() {
		c.honest.Held, c.honest.BufferMs = 4, 3000
		for _, token := range []string{ticketOf(7), "made up"} {
			for _, liarFirst := range []bool{false, true} {
				if token != ticketOf(7) && c.honest.Paths[len(c.honest.Paths)-1].Link == liar {
					continue // one of its paths has the ticket
				}
				var in Intake
				lie := func(at time.Duration) {
					link, forged := in.from(liar, at), c.forged
					in.Show(liar, 7, token, 1)
					forged.Paths = slices.Clone(forged.Paths)
					in.Take(at, link, []plan.Report{forged})
				}
				in.from(liar, 0, 7)
				if liarFirst {
					lie(time.Minute)
				}
				for slot := range 24 {
					now := time.Minute + time.Duration(slot)*plan.Slot
					for link := plan.LinkID(1); link <= 3; link++ {
						in.Take(now, in.from(link, now, 7), nil)
					}
					if slot%4 != 3 { // its report misses a batch
						in.passOn(0, now, c.honest)
					}
					if slot < 20 {
						lie(now + 10*ms)
						lie(now + plan.Slot - 10*ms)
					}
					got, exact := in.Reports(now+plan.Slot), token != ticketOf(7) || slot >= 22
					if len(got) != 1 || !covers(got[0], c.honest) || exact && !reflect.DeepEqual(got[0], c.honest) {
						t.Fatalf("a liar with %q (first: %v) says %s: slot %d has %+v", token, liarFirst, name, slot, got)
					}
				}
			}
		}
	}
}

// A phone is heard at once through another link. The report that it left behind counts for a moment longer.
func TestAPhoneMayTurnToAnotherLink(t *testing.T) {
	failed := watching(7, 1, 0)
	failed.Paths[1].State = plan.Down
	for name, c := range map[string]struct {
		befall  func(*Intake)
		next    plan.Report
		aloneMs int64
	}{
		"by choice":            {func(*Intake) {}, watching(7, 1, 0), 1500},
		"when its link dies":   {func(in *Intake) { in.Drop(0) }, watching(7, 1, 0), 500},
		"when its link drains": {func(in *Intake) { in.link(0).Draining = true }, watching(7, 3), 500},
		"when its path fails":  {func(*Intake) {}, failed, 1500},
		"when it has moved":    {func(in *Intake) { in.Show(0, 7, "", 1) }, watching(7, 3, 2), 500},
		"to a link of its own": {func(*Intake) {}, watching(7, 3), 1500},
		"to say that it left":  {func(*Intake) {}, plan.Report{Viewer: 7, Paths: []plan.Path{{Link: 1}}}, 1500},
	} {
		var in Intake
		in.Take(0, in.from(1, 0, 7), nil)
		in.Take(0, in.from(2, 0, 7), nil)
		in.passOn(0, 0, watching(7, 0, 1))
		c.befall(&in)
		home, want := c.next.Paths[0].Link, []plan.Report{c.next}
		if c.next.Phase == plan.Idle {
			want = want[:0]
		}
		for now := plan.Slot; now.Milliseconds() <= c.aloneMs; now += plan.Slot {
			in.passOn(home, now, c.next)
			if got := in.Reports(now); len(want) > 0 && !covers(got[0], c.next) || now.Milliseconds() == c.aloneMs && !reflect.DeepEqual(got, want) {
				t.Errorf("%s: after %v the plan has %+v", name, now, got)
			}
		}
		if in.link(0).reporting != 0 || in.link(home).reporting != 1 {
			t.Errorf("%s: links %+v", name, in.links)
		}
	}
}

func TestMadeUpViewersAreFewAndBookNoOtherLink(t *testing.T) {
	var in Intake
	in.Take(0, in.from(0, 0, 5), nil)
	for batch := range 100 {
		reports := make([]plan.Report, 1000)
		for i := range reports {
			reports[i] = watching(plan.ViewerID(10+batch*1000+i), 9, 0, 60_000)
		}
		in.Take(0, in.from(9, 0), reports)
	}
	in.Take(0, in.from(1, 0, 5), []plan.Report{watching(5, 1, 0)})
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

// The thief has never met viewer 7. It names the viewer's true links, speaks first and last, and has a stolen friend.
func TestALinkWithoutTheTicketNeverHoldsAViewerWhoReports(t *testing.T) {
	const thief, friend = 9, 8
	for name, befall := range map[string]func(*Intake){
		"its link drains":         func(in *Intake) { in.link(0).Draining = true },
		"its link dies":           func(in *Intake) { in.Drop(0) },
		"its report expires":      func(in *Intake) { in.Sweep(time.Hour) },
		"the controller restarts": func(in *Intake) { *in = Intake{} },
	} {
		var in Intake
		in.Take(0, in.from(0, 0, 7), []plan.Report{watching(7, 0, 1, 2)})
		befall(&in)
		for now := plan.Slot; now < 10*plan.Slot; now += plan.Slot {
			lie := func(via plan.LinkID) {
				link := in.from(via, now)
				in.Show(via, 7, ticketOf(6), 1)
				in.Take(now, link, []plan.Report{watching(7, thief, friend, 0, 1, 2)})
			}
			in.Take(now, in.from(2, now, 7), nil)
			lie(thief)
			lie(friend)
			if slices.ContainsFunc(in.viewers[7].claims, func(c claim) bool { return c.via >= friend && c.isUp(2) }) {
				t.Fatalf("%s: the thief books a true link", name)
			}
			in.Take(now, in.from(1, now, 7), []plan.Report{watching(7, 1, 2)})
			lie(thief)
			if got := in.Reports(now); len(got) != 1 || !slices.Equal(got[0].Paths, watching(7, 1, 2).Paths) {
				t.Fatalf("%s: at %v the plan has %+v", name, now, got)
			}
		}
	}
}

func TestSignaturesAreCheckedOnlyInADisputeAndOnce(t *testing.T) {
	var in Intake
	var viewers []plan.ViewerID
	for viewer := range plan.ViewerID(3 * checksPerBatch) {
		viewers = append(viewers, viewer)
	}
	home, thief, checks := in.from(0, 0, viewers...), in.from(9, 0), 0
	in.from(1, 0, viewers...)
	verify := in.Verify
	in.Verify = func(viewer plan.ViewerID, token string) bool { checks++; return verify(viewer, token) }
	batch := func(via Link, want int) {
		t.Helper()
		var reports []plan.Report
		for _, viewer := range viewers {
			reports = append(reports, watching(viewer, via.Link, 1))
		}
		if in.Take(0, via, reports); checks != want {
			t.Fatalf("%d checks, want %d", checks, want)
		}
	}
	in.Show(1, 5, ticketOf(5)+", renewed", leastQuota)
	if batch(home, 1); !in.viewers[5].claims[0].isUp(1) {
		t.Error("a path that was opened with a newer ticket does not count")
	}
	for _, viewer := range viewers {
		in.Show(9, viewer, "made up", leastQuota)
	}
	for i := 1; i < 6; i++ {
		batch(thief, 1+min(i, 3)*checksPerBatch)
	}
}

func TestALinkIsAWitnessOnlyWithAPlanThatCanBeChecked(t *testing.T) {
	var in Intake
	for link := range plan.LinkID(4) {
		l := in.from(link, 0)
		l.Unproven, l.SawPlan = link == 1, link != 3
		in.Take(0, l, nil)
	}
	if in.Drop(2); in.Witnesses() != 1 {
		t.Errorf("%d witnesses, want 1", in.Witnesses())
	}
}

// BenchmarkSlot times the parts of a slot's work on 100,000 viewers, each with paths to three of 666 links. One path in nine
// has a new measurement, as on a lossy network.
func BenchmarkSlot(b *testing.B) {
	const links = 666
	in := Intake{SealKey: func() string { return sealKey }}
	batches, rosters := make([][]plan.Report, links), make([]proto.Roster, links)
	for viewer := range plan.ViewerID(100_000) {
		home := plan.LinkID(viewer % links)
		r := watching(viewer, home, (home+1)%links, (home+7)%links)
		batches[home] = append(batches[home], sealedAt(0, r))
		for _, p := range r.Paths {
			in.Show(p.Link, viewer, ticketOf(viewer), leastQuota)
			if rand.IntN(9) == 0 {
				rosters[p.Link].Measurements = append(rosters[p.Link].Measurements, proto.Measurement{Viewer: viewer})
			}
		}
	}
	take := func() {
		for link, reports := range batches {
			in.Take(0, Link{Status: plan.Status{Link: plan.LinkID(link)}}, reports)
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
			in.TakeRoster(plan.LinkID(link), &rosters[link], leastQuota)
		}
	}
	take()
	for name, work := range map[string]func(){"measure": measure, "check": check, "take": take, "gather": func() { in.Reports(0) }} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				work()
			}
		})
	}
}

func TestOfTwoWordsOnOnePathTheBetterCounts(t *testing.T) {
	fast, slow := []plan.Path{{Link: 1, SignalKbps: 9000}}, []plan.Path{{Link: 1, SignalKbps: 1}}
	for _, got := range [][]plan.Path{mergePaths(fast, slow), mergePaths(slow, fast)} {
		if !slices.Equal(got, fast) {
			t.Errorf("got %+v", got)
		}
	}
}
