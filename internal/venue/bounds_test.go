package venue

import (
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
