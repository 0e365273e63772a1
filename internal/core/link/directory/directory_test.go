package directory

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// What origins' faults do to a directory is in lab/sim/origins.

func TestAReplayThatStopsShortIsNotShownUntilItGoesOn(t *testing.T) {
	d, now, goal := New(1), time.Unix(1e9, 0), media.ID{Feed: "goal", Take: 1}
	announce := func(seq int) {
		d.Announce(now, media.Announcement{ID: goal, Seq: seq, Sizes: []int{1}, Digests: make([]media.Digest, 1)})
	}
	wantShown := func(after time.Duration, want int) {
		t.Helper()
		now = now.Add(after)
		if d.Tidy(now); len(d.Shown()) != want || d.Find("goal") == nil {
			t.Errorf("%d are shown, want %d", len(d.Shown()), want)
		}
	}
	d.Describe(now, "o0", media.Description{Feed: goal.Feed, Take: goal.Take, Kind: media.Replay, Length: 2})
	announce(0)
	wantShown(time.Second, 1)
	wantShown(media.Abandoned, 0)
	announce(1)
	wantShown(time.Hour, 1)
}
