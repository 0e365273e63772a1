package intake

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/silence"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// evening has viewer 7 watching over links 0 and 1. Link 2 is elsewhere.
type evening struct {
	Intake
	now time.Duration
}

func newEvening() *evening {
	e := new(evening)
	e.connect(0, 7)
	e.connect(1, 7)
	e.pass(time.Second, 0, 1, 2)
	e.report(7, plan.Playing)
	return e
}

func (e *evening) report(viewer plan.ViewerID, phase plan.Phase) {
	r := plan.Report{Viewer: viewer, Phase: phase, Paths: []plan.Path{{Link: 0}, {Link: 1}}, Seal: plan.Seal{DateMs: e.now.Milliseconds()}}
	e.take(e.now, Link{Contact: Contact{Sent: e.now}}, []plan.Report{r})
}

const returnsWithin, givesUpAfter = silence.ReturnsWithin, silence.KeptFor

func (e *evening) CutOff() int {
	all, _ := e.Silent(e.now)
	return all.CutOff
}

func (e *evening) CutOffFrom(link plan.LinkID) int {
	_, byLink := e.Silent(e.now)
	return byLink[link].CutOff
}

// goodbye is told by edge 100.
func (e *evening) goodbye(ago time.Duration, viewers ...plan.ViewerID) {
	for _, viewer := range viewers {
		e.TakeGoodbyes(e.now, e.now, 100, []proto.Goodbye{{Viewer: viewer, Ago: ago}})
	}
}

// pass lets time go by, in which only some links speak.
func (e *evening) pass(d time.Duration, alive ...plan.LinkID) {
	for end := e.now + d; e.now < end; {
		e.now += plan.Slot
		for _, link := range alive {
			e.take(e.now, Link{Status: plan.Status{Link: link}, Contact: Contact{Sent: e.now}}, nil)
		}
		e.Sweep(e.now)
	}
}

func TestFansWhoLoseEveryLinkAreCounted(t *testing.T) {
	for name, c := range map[string]struct {
		then func(*evening)
		want int
	}{
		"its links die":           {func(e *evening) { e.pass(5*time.Minute, 2) }, 1},
		"every link dies":         {func(e *evening) { e.pass(time.Minute) }, 1},
		"its links' radios die":   {func(e *evening) { e.pass(time.Minute, 0, 1, 2) }, 1},
		"it gives up in the end":  {func(e *evening) { e.pass(givesUpAfter+time.Minute, 2) }, 0},
		"it had stopped watching": {func(e *evening) { e.report(7, plan.Idle); e.pass(5*time.Second, 2) }, 0},
		"it closes the page":      {func(e *evening) { e.goodbye(0, 7); e.pass(5*time.Second, 0, 1, 2) }, 0},
		"it leaves as one dies":   {func(e *evening) { e.goodbye(0, 7); e.pass(5*time.Second, 1, 2) }, 0},
		"it returns":              {func(e *evening) { e.pass(time.Minute, 2); e.report(7, plan.Playing); e.pass(plan.Slot, 0) }, 0},
		"its link has just come":  {func(e *evening) { e.pass(time.Minute, 2); e.pass(time.Second, 0, 2) }, 1},
		"it does not return":      {func(e *evening) { e.pass(time.Minute, 2); e.pass(returnsWithin+time.Second, 0, 2) }, 0},
		"its edges are lost, and it does not follow its links": {func(e *evening) {
			e.pass(2*time.Second, 2)
			for range 10 {
				e.Place(e.now, plan.Senders{{Link: 0, Edge: 2}, {Link: 1, Edge: 2}}, func(plan.EdgeID) bool { return false })
				e.takeLink(e.now, Link{Status: plan.Status{Link: 0}, Edge: 2})
				e.pass(plan.Slot, 2)
			}
		}, 1},
		"it alone walks away": {func(e *evening) {
			for range 30 {
				e.report(8, plan.Playing)
				e.pass(time.Second, 0, 1, 2)
			}
		}, 0},
		"a link makes viewers up": {func(e *evening) {
			for viewer := range plan.ViewerID(3 * leastQuota) {
				e.connect(0, viewer)
				if e.report(viewer, plan.Playing); viewer%1024 == 1023 {
					e.pass(5*time.Second, 2)
				}
			}
		}, leastQuota},
	} {
		e := newEvening()
		if c.then(e); e.CutOff() != c.want {
			t.Errorf("%s: %d are cut off, want %d", name, e.CutOff(), c.want)
		}
	}
}

func TestAFanWhoIsCutOffStillCountsForItsLinks(t *testing.T) {
	e := newEvening()
	if e.pass(5*time.Second, 2); e.CutOffFrom(0) != 1 || e.CutOffFrom(1) != 1 || e.CutOffFrom(2) != 0 {
		t.Error(e.Silent(e.now))
	}
}

func TestAFanIsArrivingForAWhileAfterItNamesALink(t *testing.T) {
	e := newEvening()
	for _, want := range []bool{true, false} {
		e.pass(arrivalTime/2, 0, 1)
		if e.report(7, plan.Playing); e.Reports(e.now)[0].Arriving != want {
			t.Errorf("at %v it is arriving: %v", e.now, !want)
		}
	}
	roamed := plan.Report{Viewer: 7, Phase: plan.Playing, Paths: []plan.Path{{Link: 2}}, Seal: plan.Seal{DateMs: e.now.Milliseconds()}}
	if e.take(e.now, Link{Contact: Contact{Sent: e.now}}, []plan.Report{roamed}); !e.Reports(e.now)[0].Arriving {
		t.Error("it is not after a roam")
	}
}

// watch lets time go by, in which an edge sends on link 0, and the first so many viewers report through it.
func (e *evening) watch(d time.Duration, edge plan.EdgeID, viewers plan.ViewerID) {
	for end := e.now + d; e.now < end; {
		e.now += plan.Slot
		e.hear(e.now, edge, Edge{Contact: Contact{Sent: e.now}})
		e.takeLink(e.now, Link{Edge: edge})
		var reports []plan.Report
		for viewer := range viewers {
			e.roster(edge, 0)[viewer] = plan.Rates{}
			reports = append(reports, plan.Report{Viewer: viewer, Phase: plan.Playing, Paths: []plan.Path{{}}, Seal: plan.Seal{DateMs: e.now.Milliseconds()}})
		}
		e.TakeReports(edge, []LinkReports{{Reports: reports}})
		e.Sweep(e.now)
	}
}

func TestFansStayCutOffUntilSomethingShowsAWayBack(t *testing.T) {
	const e0, e1, long = 100, 101, time.Minute
	restart := func(e *evening) { e.pass(5 * time.Second); e.ForgetRosters(e0); e.watch(long, e0, 0) }
	for name, c := range map[string]struct {
		fans plan.ViewerID
		then func(*evening)
		want int
	}{
		"the link goes to an edge that none reaches": {10, func(e *evening) { e.watch(long, e1, 0) }, 10},
		"and it had only one fan":                    {1, func(e *evening) { e.pass(5 * time.Second); e.watch(long, e1, 0) }, 1},
		"the edge of a dead radio restarts":          {10, func(e *evening) { e.watch(long, e0, 0); restart(e) }, 10},
		"and that had only one fan":                  {1, func(e *evening) { e.watch(long, e0, 0); restart(e) }, 1},
		"one of the link's subnets dies":             {10, func(e *evening) { e.watch(long, e0, 5) }, 5},
		"it is mended, and one has gone home":        {10, func(e *evening) { e.watch(long, e0, 5); e.watch(long, e0, 9) }, 0},
		"and the rest lose the link again for a moment": {10, func(e *evening) {
			e.watch(long, e0, 0)
			e.watch(long, e0, 7)
			e.watch(2*reportLife, e0, 0)
			e.watch(time.Second, e0, 7)
		}, 0},
		"a few of many find a way":           {10, func(e *evening) { e.watch(long, e0, 0); e.watch(long, e0, 2) }, 8},
		"it is never mended":                 {10, func(e *evening) { e.watch(givesUpAfter+long, e0, 5) }, 0},
		"a family walks out of a full stand": {300, func(e *evening) { e.watch(long, e0, 295) }, 0},
	} {
		e := new(evening)
		e.watch(long, e0, c.fans)
		if c.then(e); e.CutOff() != c.want {
			t.Errorf("%s: %d are cut off, want %d", name, e.CutOff(), c.want)
		}
	}
}

func TestACrowdThatHangsUpIsNotCutOff(t *testing.T) {
	const e0, e1, soon = 100, 101, 5 * time.Second
	hangUp := func(e *evening) { e.goodbye(0, 0, 1, 2, 3, 4, 5) }
	for name, then := range map[string]func(*evening){
		"just before its link moves":     func(e *evening) { hangUp(e); e.watch(soon, e1, 0) },
		"just before its edge stops":     func(e *evening) { hangUp(e); e.pass(soon, 2) },
		"while the controller is paused": func(e *evening) { e.pass(soon); hangUp(e); e.watch(time.Second, e0, 0) },
		"and that moves its link": func(e *evening) {
			e.pass(soon)
			hangUp(e)
			for range 3 * returnsWithin / time.Second {
				e.watch(plan.Slot, e1, 0)
				e.pass(plan.Slot, e0)
			}
		},
		"while its edge restarts": func(e *evening) { e.pass(soon, 2); e.watch(returnsWithin+soon, e0, 1) },
	} {
		e := new(evening)
		e.watch(time.Minute, e0, 6)
		if then(e); e.CutOff() != 0 {
			t.Errorf("%s: %d are cut off", name, e.CutOff())
		}
	}
}

func TestAPhoneThatIsHeardOfIsNoLongerCutOff(t *testing.T) {
	const e0, e1, e2, soon, long = 100, 101, 102, reportLife + time.Second, time.Minute
	four := []plan.ViewerID{0, 1, 2, 3}
	join := func(e *evening, edge plan.EdgeID, link plan.LinkID) {
		e.takeRoster(edge, proto.Roster{Link: link, Joined: four}, leastQuota)
	}
	goodbye := func(ago time.Duration) func(*evening) { return func(e *evening) { e.goodbye(ago, four...) } }
	leave := func(e *evening) { e.takeRoster(e0, proto.Roster{Left: four}, leastQuota) }
	for name, c := range map[string]struct {
		after time.Duration
		then  func(*evening)
		want  int
	}{
		"its goodbye comes late":                                      {long, goodbye(0), 6},
		"or is passed on late":                                        {long, goodbye(long), 6},
		"or comes before its report expires":                          {time.Second, func(e *evening) { goodbye(0)(e); e.watch(soon, e0, 0) }, 6},
		"its goodbye is from an earlier visit":                        {soon, goodbye(long), 10},
		"it connects to another edge, and says that it wants nothing": {long, func(e *evening) { join(e, e1, 0); goodbye(0)(e) }, 6},
		"it connects, and the link fails again": {long, func(e *evening) {
			leave(e)
			e.watch(soon, e0, 0)
			join(e, e0, 0)
			e.watch(proto.GiveUpAfter, e0, 0)
			leave(e)
		}, 10},
		"it connects to an edge that then dies":    {long, func(e *evening) { join(e, e1, 0) }, 10},
		"the edge gives it up":                     {proto.GiveUpAfter, leave, 10},
		"the edge lists its dead connection anew":  {soon, func(e *evening) { e.ForgetRosters(e0); join(e, e0, 0) }, 10},
		"the locator moves its dead connection":    {soon, func(e *evening) { join(e, e0, 1); leave(e) }, 10},
		"and tells of the old link first":          {soon, func(e *evening) { leave(e); join(e, e0, 1) }, 10},
		"an edge that lost it earlier gives it up": {soon, func(e *evening) { e.takeRoster(e2, proto.Roster{Left: four}, leastQuota) }, 10},
	} {
		e := new(evening)
		join(e, e0, 0)
		join(e, e2, 0)
		e.watch(long, e0, 10)
		e.watch(c.after, e0, 0)
		c.then(e)
		for _, wait := range []time.Duration{time.Second, 2 * long} {
			if e.watch(wait, e0, 0); e.CutOff() != c.want {
				t.Errorf("%s: %v later %d are cut off, want %d", name, wait, e.CutOff(), c.want)
			}
		}
	}
}

func TestFansWhoLeaveAsTheirEdgeFailsAreLetGo(t *testing.T) {
	const e0, e1, long = 100, 101, time.Minute
	for name, c := range map[string]struct {
		then func(*evening)
		want int
	}{
		"the rest of the stand goes to another edge": {func(e *evening) { e.watch(long, e1, 145) }, 0},
		"but a third cannot":                         {func(e *evening) { e.watch(long, e1, 100) }, 50},
		"it is back before their reports expire":     {func(e *evening) { e.pass(overdueAfter, 2); e.watch(long, e0, 50) }, 0},
		"it is back, but its access point is not":    {func(e *evening) { e.pass(long, 2); e.watch(long, e0, 0) }, 150},
	} {
		e := new(evening)
		e.watch(long, e0, 150)
		if c.then(e); e.CutOff() != c.want {
			t.Errorf("%s: %d are cut off, want %d", name, e.CutOff(), c.want)
		}
	}
}

// The link works for a moment now and then, in which some phones get a report through, and others only a new connection.
func TestPhonesThatDialAgainOverALinkThatFlapsStayCutOff(t *testing.T) {
	e, four := new(evening), []plan.ViewerID{6, 7, 8, 9}
	e.watch(time.Minute, 100, 10)
	for through := range plan.ViewerID(10) {
		e.watch(2*reportLife, 100, 0)
		if e.takeRoster(100, proto.Roster{Left: four}, leastQuota); e.CutOff() != 10 {
			t.Errorf("after %d flaps %d are cut off", through, e.CutOff())
		}
		e.takeRoster(100, proto.Roster{Joined: four}, leastQuota)
		e.watch(plan.Slot, 100, 9-through)
	}
}

func TestNoSilentFanLeavesTheStatusUnheard(t *testing.T) {
	e := new(evening)
	e.watch(time.Minute, 100, 300)
	for _, step := range []struct {
		after time.Duration
		want  silence.Count
	}{{2 * reportLife, silence.Count{CutOff: 5}}, {time.Minute, silence.Count{Unheard: 5}}, {givesUpAfter, silence.Count{}}} {
		e.watch(step.after, 100, 295)
		if all, byLink := e.Silent(e.now); all != step.want || byLink[0] != step.want {
			t.Errorf("at %v it has %+v and %+v, want %+v", e.now, all, byLink, step.want)
		}
	}
}
