package intake

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/plan"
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
	liar := from(9, 0)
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
		if c.liarFirst {
			in.Take(time.Minute, from(liar, time.Minute, 7), []plan.Report{c.forged})
		}
		for slot := range 20 {
			now := time.Minute + time.Duration(slot)*plan.Slot
			in.Take(now, from(1, now, 7), nil)
			if slot%4 != 3 { // its report misses a batch
				in.Take(now, from(0, now, 7), []plan.Report{c.honest})
			}
			for _, after := range []time.Duration{10 * ms, plan.Slot - 10*ms} {
				in.Take(now+after, from(liar, now+after, 7), []plan.Report{c.forged})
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
		"when it has moved":     {func(*Intake) {}, watching(7, 3, 2), 500},
		"with nobody's witness": {func(*Intake) {}, watching(7, 3), 4000},
	} {
		var in Intake
		in.Take(0, from(0, 0, 7), []plan.Report{watching(7, 0, 1)})
		in.Take(0, from(2, 0, 7), nil)
		c.befall(&in)
		now, home := time.Duration(0), c.next.Paths[0].Link
		for ; now < time.Minute && (in.viewers[7] == nil || in.viewers[7].via != home); in.Sweep(now) {
			now += plan.Slot
			in.Take(now, from(home, now, 7), []plan.Report{c.next})
		}
		if now.Milliseconds() != c.afterMs || in.link(0).reporting != 0 || in.link(home).reporting != 1 {
			t.Errorf("%s: heard after %v, want %d ms; links %+v", name, now, c.afterMs, in.links)
		}
	}
}

func TestMadeUpViewersAreFewAndBookNoOtherLink(t *testing.T) {
	var in Intake
	in.Take(0, from(0, 0, 5), nil)
	for batch := range 100 {
		reports := make([]plan.Report, 1000)
		for i := range reports {
			reports[i] = watching(plan.ViewerID(10+batch*1000+i), 9, 0, 60_000)
		}
		in.Take(0, from(9, 0), reports)
	}
	in.Take(0, from(1, 0), []plan.Report{watching(5, 1, 0)})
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
