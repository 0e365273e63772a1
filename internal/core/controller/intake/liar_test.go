package intake

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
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

// Viewer 7 reports through link 0. Link 9 forges its reports in every slot, and always has the last word.
func TestALinkCannotOverruleAnothersReport(t *testing.T) {
	const liar = 9
	idle, starved := plan.Report{Viewer: 7}, watching(7, liar, 0, 1, 1)
	starved.MaxRung = 0
	for name, c := range map[string]struct {
		honest, forged plan.Report
		liarFirst      bool
	}{
		"that the viewer has left":        {watching(7, 0, 1), idle, false},
		"that it has only the liar":       {watching(7, 0), watching(7, liar), false},
		"that it wants little":            {watching(7, 0, 1), starved, false},
		"and is one of its paths":         {watching(7, 0, liar), watching(7, liar), false},
		"from before the viewer has come": {watching(7, 0, 1), watching(7, liar, 0), true},
	} {
		var in Intake
		in.from(liar, 0, 7) // the phone may have a path to it
		lie := func(at time.Duration) {
			link, forged := in.from(liar, at, 7), c.forged
			if c.liarFirst { // so it has never met the viewer
				in.Show(liar, 7, "made up", 1)
			}
			forged.Paths = slices.Clone(forged.Paths)
			in.Take(at, link, []plan.Report{forged})
		}
		if c.liarFirst {
			lie(time.Minute)
		}
		for slot := range 20 {
			now := time.Minute + time.Duration(slot)*plan.Slot
			in.Take(now, in.from(1, now, 7), nil)
			if slot%4 != 3 { // its report misses a batch
				honest := c.honest
				honest.Paths = slices.Clone(honest.Paths)
				in.Take(now, in.from(0, now, 7), []plan.Report{honest})
			}
			for _, after := range []time.Duration{10 * ms, plan.Slot - 10*ms} {
				lie(now + after)
			}
			if got := in.Reports(now + plan.Slot); len(got) != 1 || got[0].MaxRung != 5 || !slices.Equal(got[0].Paths, c.honest.Paths) {
				t.Fatalf("a liar says %s: slot %d has %+v", name, slot, got)
			}
		}
	}
}

func TestAPhoneMayTurnToAnotherLink(t *testing.T) {
	for name, c := range map[string]struct {
		befall  func(*Intake)
		next    plan.Report
		afterMs int64
	}{
		"by choice":             {func(*Intake) {}, watching(7, 1, 0), 1500},
		"when its link dies":    {func(in *Intake) { in.Drop(0) }, watching(7, 1, 0), 500},
		"when its link drains":  {func(in *Intake) { in.link(0).Draining = true }, watching(7, 3), 500},
		"when it has moved":     {func(in *Intake) { in.Show(0, 7, "", 1) }, watching(7, 3, 2), 500},
		"with nobody's witness": {func(*Intake) {}, watching(7, 3), 1500},
	} {
		var in Intake
		in.Take(0, in.from(0, 0, 7), []plan.Report{watching(7, 0, 1)})
		in.Take(0, in.from(2, 0, 7), nil)
		c.befall(&in)
		now, home := time.Duration(0), c.next.Paths[0].Link
		for ; now < time.Minute && (in.viewers[7] == nil || in.viewers[7].via != home); in.Sweep(now) {
			now += plan.Slot
			in.Take(now, in.from(home, now, 7), []plan.Report{c.next})
		}
		if now.Milliseconds() != c.afterMs || in.link(0).reporting != 0 || in.link(home).reporting != 1 {
			t.Errorf("%s: heard after %v, want %d ms; links %+v", name, now, c.afterMs, in.links)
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
			if e := in.viewers[7]; e.via >= friend && e.isUp(2) {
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
	if batch(home, 1); !in.viewers[5].isUp(1) {
		t.Error("a path that was opened with a newer ticket does not count")
	}
	for _, viewer := range viewers {
		in.Show(9, viewer, "made up", leastQuota)
	}
	for i := 1; i < 6; i++ {
		batch(thief, 1+min(i, 3)*checksPerBatch)
	}
}

func TestALinkWhosePlanCannotBeCheckedIsNoWitness(t *testing.T) {
	var in Intake
	for link := range plan.LinkID(3) {
		l := in.from(link, 0)
		l.Unproven = link == 1
		in.Take(0, l, nil)
	}
	if in.Drop(2); in.Witnesses() != 1 {
		t.Errorf("%d witnesses, want 1", in.Witnesses())
	}
}

// BenchmarkSlot times the two parts of a slot's work on 100,000 viewers, each with paths to three of 666 links.
func BenchmarkSlot(b *testing.B) {
	const links = 666
	var in Intake
	batches := make([][]plan.Report, links)
	for viewer := range plan.ViewerID(100_000) {
		home := plan.LinkID(viewer % links)
		r := watching(viewer, home, (home+1)%links, (home+7)%links)
		batches[home] = append(batches[home], r)
		for _, p := range r.Paths {
			in.Show(p.Link, viewer, ticketOf(viewer), leastQuota)
		}
	}
	take := func() {
		for link, reports := range batches {
			in.Take(0, Link{Status: plan.Status{Link: plan.LinkID(link)}}, reports)
		}
	}
	take()
	for name, work := range map[string]func(){"take": take, "gather": func() { in.Reports(0) }} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				work()
			}
		})
	}
}
