package audience_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/audience"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func TestShortStallsAddUpAndTapsDoNot(t *testing.T) {
	var stalls audience.Stalls
	began := time.Unix(1e9, 0)
	for i := range 20 {
		now := began.Add(time.Duration(2*i) * time.Second)
		for viewer, v := range []plan.Viewing{
			{WaitedMs: 100 + 150*min(i, 10), StartMs: 100}, // stalls briefly for 20 s
			{WaitedMs: 60_000},                      // stalled long before it was first heard
			{WaitedMs: 2000 * i, StartMs: 2000 * i}, // has yet to start
		} {
			stalls.Take(now, plan.Tally{Viewer: plan.ViewerID(viewer), Viewings: []plan.Viewing{v}})
		}
		stalls.Take(now, plan.Tally{Viewer: 9, First: i, Viewings: []plan.Viewing{{WaitedMs: 900, StartMs: 900}}}) // taps all the time
		want := 0
		if 4 <= i && i <= 12 {
			want = 1
		}
		if got := stalls.Fans(now); got != want {
			t.Errorf("after %d s, %d fans stall, want %d", 2*i, got, want)
		}
	}
}
