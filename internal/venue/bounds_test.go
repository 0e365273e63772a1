package venue

import (
	"cmp"
	"testing"
	"time"
)

func TestBoundsAreDatedAnewOnlyWhenTheyChangeAndNeverEarlier(t *testing.T) {
	now, first, same, changed := time.Unix(1e9, 0), Default(), Default(), Default()
	changed.ReplaysMB++
	first.DateBounds(now, nil)
	same.DateBounds(now.Add(time.Hour), first)
	changed.DateBounds(now.Add(-time.Hour), same)
	if first.BoundsSetAt != now.UnixMilli() || same.BoundsSetAt != first.BoundsSetAt || changed.BoundsSetAt <= same.BoundsSetAt {
		t.Errorf("they were set at %d, %d and %d", first.BoundsSetAt, same.BoundsSetAt, changed.BoundsSetAt)
	}
}

func TestOnlyClosingTheDoorsIsDatedAndOpeningThemKeepsThat(t *testing.T) {
	var last *Venue
	for i, step := range []struct{ open, closes bool }{{false, true}, {true, false}, {true, false}, {false, true}, {false, false}, {true, false}, {false, true}} {
		v, was := &Venue{Doors: Doors{Open: step.open, ClosedAt: 99}}, cmp.Or(last, &Venue{}).Doors.ClosedAt
		if v.DateClosing(time.UnixMilli(int64(50-i)), last); v.Doors.ClosedAt < was || v.Doors.ClosedAt > was != step.closes {
			t.Errorf("at step %d, %d follows %d", i, v.Doors.ClosedAt, was)
		}
		last = v
	}
}
