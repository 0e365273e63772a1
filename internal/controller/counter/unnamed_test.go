package counter

import (
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

var lastWeek = media.Event{Title: "last week", Started: kickOff.AddDate(0, 0, -7)}

// inNoEvent has counted one fan's minute.
func inNoEvent() *Counter {
	c := counting(media.Event{})
	c.take(sent(0, 61), media.Event{}, true, hall)
	return c
}

func TestBugARestoredEventSplitsNoReportWhicheverControllerHearsOfItFirst(t *testing.T) {
	heard, away, restarted := inNoEvent(), inNoEvent(), counting(media.Event{})
	heard.take(sent(61, 121), lastWeek, true, hall)
	away.copyFrom(t, heard)
	restarted.take(nil, lastWeek, true, hall)
	restarted.adopt(inNoEvent().current(), hall.Ladder) // from its disk
	wantAll(t, 1, 1, restarted)
	heard.adopt(inNoEvent().current(), hall.Ladder)
	restarted.copyFrom(t, heard)
	heard.copyFrom(t, restarted)
	wantAll(t, 1, 2, heard, away, restarted)
	for i, c := range []*Counter{heard, away, restarted} {
		if r, err := c.render(0, true, nil); err != nil || r.Earlier != 0 {
			t.Errorf("controller %d has %d earlier reports: %v", i, r.Earlier, err)
		}
	}
}

func TestAFirstEventStillEndsTheReportBeforeIt(t *testing.T) {
	c := inNoEvent()
	c.take(sent(61, 121), concert, true, hall)
	wantAll(t, 1, 1, c)
}

// v0.5.1 has saved such reports.
func TestReportsThatARestoreHasSplitStayAsTheyAre(t *testing.T) {
	first, c := inNoEvent().current(), counting(media.Event{})
	c.adopt(first.Next(kickOff, lastWeek), hall.Ladder)
	c.take(sent(61, 121), lastWeek, true, hall)
	c.adopt(first, hall.Ladder)
	for back := range 2 {
		if r, err := c.render(back, true, nil); r.All.Minutes != 1 {
			t.Errorf("%d back has %v minutes: %v", back, r.All.Minutes, err)
		}
	}
}

func TestBugAReportFollowsItsEventsNumber(t *testing.T) {
	c, better, raised := counting(match), counting(match), match
	raised.Number = 4
	better.take(sent(0, 61), match, true, hall)
	c.take(nil, raised, true, hall)
	if c.copyFrom(t, better); c.Summary().Event.Number != raised.Number {
		t.Errorf("it is of %+v", c.Summary().Event)
	}
}

func TestBugAControllerThatMissesARestoredEventDoesNotCountItsNightTwice(t *testing.T) {
	heard, away := inNoEvent(), inNoEvent()
	heard.take(nil, lastWeek, true, hall)
	heard.take(nil, concert, true, hall)
	away.take(nil, concert, true, hall)
	away.copyFrom(t, heard)
	if r, err := away.render(1, true, nil); err != nil || r.Earlier != 0 || r.All.Minutes != 1 {
		t.Errorf("the night has %v minutes, and %d reports before it: %v", r.All.Minutes, r.Earlier, err)
	}
}
