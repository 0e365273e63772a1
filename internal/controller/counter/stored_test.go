package counter

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/audience"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// Of its three events, one is closed, one waits for a controller, and one goes on.
func TestTheReportsOfAnEarlierReleaseOpenWhole(t *testing.T) {
	wantReportsOf(t, "testdata/v0.5.2")
	wantReportsOf(t, "testdata/v0.5.3")
}

func wantReportsOf(t *testing.T, dir string) {
	want, err := os.ReadFile(dir + ".json")
	rig.Must(t, err)
	c := counting(media.Event{})
	c.ledger.StartEmpty(time.Now())
	rig.Must(t, c.load(dir, map[string]mark{}))
	other := counting(media.Event{})
	other.copyFrom(t, c)
	c.copyFrom(t, other)
	for _, c := range []*Counter{c, other} {
		var reports []audience.Report
		for _, count := range c.events() {
			r := count.Report()
			r.Doubts = append(r.Doubts, c.ledger.Doubts(count, nil)...)
			for i := range r.Periods {
				r.Periods[i].From = r.Periods[i].From.UTC()
			}
			reports = append(reports, r)
		}
		if got, _ := json.Marshal(reports); string(got) != string(want) {
			t.Errorf("got  %s\nwant %s", got, want)
		}
	}
}

func TestAPowerCutSoonAfterTheLastFanLosesNothing(t *testing.T) {
	n, err := node.Open(rig.New(t, 1, nil).Dir("c0"), "")
	rig.Must(t, err)
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		c, next := counting(match), counting(match)
		c.node, c.loaded = n, make(chan struct{})
		go c.keepOnDisk(ctx)
		c.hear(sent(0, 61), match)
		time.Sleep(2500 * time.Millisecond)
		rig.Must(t, next.load(filepath.Join(n.DataDir, folder), map[string]mark{}))
		wantAll(t, 1, 1, next)
	})
}

func TestABackupAddsToAnEventThatHasEndedSince(t *testing.T) {
	backup, c := counting(lastWeek), counting(lastWeek)
	backup.hear(played(-3600, 1, 0, 60), lastWeek)
	c.hear(played(30, 2, 0, 60), concert)
	for range 5 {
		c.keep(c.ledger.EndRound(kickOff.Add(time.Hour), true)...)
	}
	for range 2 {
		c.copyFrom(t, backup)
		if r, err := c.render(Back(1), false, nil); r.All.Fans != 2 || r.All.Minutes != 2 {
			t.Errorf("it has %+v: %v", r.All, err)
		}
	}
}

func TestAControllerWhoseNewestFileIsDamagedCountsOn(t *testing.T) {
	for _, whole := range []bool{true, false} {
		before, c := counting(match), counting(media.Event{})
		before.hear(sent(0, 61), concert)
		for range 5 {
			before.keep(before.ledger.EndRound(kickOff.Add(time.Hour), true)...)
		}
		before.over[match.Start()].Closed = whole
		c.adopt(before.over[match.Start()])
		c.hear(played(120, 1, 0, 60), concert)
		wantAll(t, 1, 1, c)
	}
}

func TestAStopSoonAfterANewEventLeavesBothReportsWhole(t *testing.T) {
	n, err := node.Open(rig.New(t, 1, nil).Dir("c0"), "")
	rig.Must(t, err)
	synctest.Test(t, func(t *testing.T) {
		c := counting(match)
		c.hear(sent(0, 121), concert)
		c = restarted(t, n, c, func() {})
		wantAll(t, 1, 1, c)
		if r, err := c.render(Back(1), false, nil); err != nil || r.Event.Title != match.Title || r.All.Minutes != 1 {
			t.Errorf("the %s has %+v: %v", r.Event.Title, r.All, err)
		}
	})
}

func TestABackupsEventGetsNoFanOfALaterOne(t *testing.T) {
	backup, c := counting(lastWeek), counting(match)
	backup.hear(played(-3600, 1, 0, 60), lastWeek)
	c.hear(played(40, 2, 0, 30), concert)
	for round := range 20 {
		if backup.ledger.EndRound(kickOff, true); round < 5 {
			c.keep(c.ledger.EndRound(kickOff.Add(time.Hour), true)...)
		}
	}
	c.copyFrom(t, backup)
	for back, want := range []float64{0, 0.5, 1} {
		if r, err := c.render(Back(back), false, nil); err != nil || r.All.Minutes != want {
			t.Errorf("%d back has %+v: %v", back, r.All, err)
		}
	}
}

// restoredLate has a fan before a loss, one throughout and one after it: 14 minutes in all. The backup comes once the event has closed.
func restoredLate(t *testing.T) *Counter {
	backup, c := counting(match), counting(match)
	backup.hear(append(played(60, 1, 0, 60), played(120, 1, 0, 120)...), match)
	backup.hear(sent(0, 601), match)
	c.ledger.StartEmpty(kickOff.Add(610 * time.Second))
	c.hear(sent(630, 661), match)
	c.hear(played(700, 2, 0, 60), media.Event{Title: "next", Started: kickOff.Add(20 * time.Minute)})
	for round := range 12 {
		if c.keep(c.ledger.EndRound(kickOff.Add(30*time.Minute), true)...); round < 5 {
			backup.ledger.EndRound(kickOff.Add(10*time.Minute), true)
		}
	}
	c.copyFrom(t, backup)
	return c
}

func TestALateRestoreGivesTheNextEventNothing(t *testing.T) {
	if r, err := restoredLate(t).render(Back(0), false, nil); err != nil || r.All.Minutes != 0 {
		t.Errorf("nobody watched, and it has %+v: %v", r.All, err)
	}
}

func TestALateRestoreKeepsTheFansSinceTheLoss(t *testing.T) {
	if r, _ := restoredLate(t).render(Back(1), false, nil); r.All.Fans != 3 || r.All.Minutes != 14 {
		t.Errorf("it has %d of 3 fans, and %v of 14 minutes", r.All.Fans, r.All.Minutes)
	}
}

func TestALateRestoreGivesTheNextEventNothingOnTheOtherControllers(t *testing.T) {
	for rounds := 5; rounds < 20; rounds++ {
		backup, all := counting(match), []*Counter{counting(match), counting(match)}
		backup.hear(sent(0, 601), match)
		for range rounds {
			backup.ledger.EndRound(kickOff.Add(12*time.Minute), true)
		}
		for _, c := range all {
			c.hear(played(800, 2, 0, 60), media.Event{Title: "next", Started: kickOff.Add(20 * time.Minute)})
			for range 12 {
				c.keep(c.ledger.EndRound(kickOff.Add(30*time.Minute), true)...)
			}
		}
		all[0].copyFrom(t, backup)
		for turn := range 4 {
			c := all[1-turn%2]
			c.copyFrom(t, all[turn%2])
			for back, want := range []float64{0, 11} {
				if r, err := c.render(Back(back), false, nil); err != nil || r.All.Minutes != want {
					t.Errorf("after %d rounds and %d turns, %d back has %v minutes: %v", rounds, turn, back, r.All.Minutes, err)
				}
			}
		}
	}
}
