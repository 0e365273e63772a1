package counter

import (
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

var lastWeek = media.Event{Title: "last week", Started: kickOff.AddDate(0, 0, -7)}

// inNoEvent has counted one fan's minute.
func inNoEvent() *Counter {
	c := counting(media.Event{})
	c.hear(sent(0, 61), media.Event{})
	return c
}

func TestARestoredEventSplitsNoReportWhicheverControllerHearsOfItFirst(t *testing.T) {
	heard, away, restarted := inNoEvent(), inNoEvent(), counting(media.Event{})
	heard.hear(sent(61, 121), lastWeek)
	away.copyFrom(t, heard)
	restarted.hear(nil, lastWeek)
	restarted.adopt(inNoEvent().ledger.Stored()) // from its disk
	wantAll(t, 1, 1, restarted)
	heard.adopt(inNoEvent().ledger.Stored())
	restarted.copyFrom(t, heard)
	heard.copyFrom(t, restarted)
	wantAll(t, 1, 2, heard, away, restarted)
	for i, c := range []*Counter{heard, away, restarted} {
		if r, err := c.render(Back(0), true, nil); err != nil || r.Earlier != 0 {
			t.Errorf("controller %d has %d earlier reports: %v", i, r.Earlier, err)
		}
	}
}

func TestAFirstEventStillEndsTheReportBeforeIt(t *testing.T) {
	c := inNoEvent()
	c.hear(sent(61, 121), concert)
	wantAll(t, 1, 1, c)
}

// v0.5.1 has saved such reports.
func TestReportsThatARestoreHasSplitStayAsTheyAre(t *testing.T) {
	first, c := inNoEvent().current(), counting(media.Event{})
	c.hear(played(120, 0, 0, 60), lastWeek)
	c.adopt(first)
	for back := range 2 {
		if r, err := c.render(Back(back), true, nil); r.All.Minutes != 1 {
			t.Errorf("%d back has %v minutes: %v", back, r.All.Minutes, err)
		}
	}
}

func TestAReportFollowsItsEventsNumber(t *testing.T) {
	c, better, raised := counting(match), counting(match), match
	raised.Number = 4
	better.hear(sent(0, 61), match)
	c.hear(nil, raised)
	if c.copyFrom(t, better); c.current().Summary().Event.Number != raised.Number {
		t.Errorf("it is of %+v", c.current().Summary().Event)
	}
}

func TestAControllerThatMissesARestoredEventDoesNotCountItsNightTwice(t *testing.T) {
	heard, away := inNoEvent(), inNoEvent()
	heard.hear(nil, lastWeek)
	heard.hear(nil, concert)
	away.hear(nil, concert)
	away.copyFrom(t, heard)
	if r, err := away.render(Back(1), true, nil); err != nil || r.Earlier != 0 || r.All.Minutes != 1 {
		t.Errorf("the night has %v minutes, and %d reports before it: %v", r.All.Minutes, r.Earlier, err)
	}
}
