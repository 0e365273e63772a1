package directory

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/catalog"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

func TestACameraIsListedAsOffTheAirWhileItIsSilent(t *testing.T) {
	d, now := New(), time.Unix(1e9, 0)
	d.Describe(now, "o0", media.Description{Feed: "main", Take: 1, Kind: media.Live})
	take := d.Find("main")
	want := func(when string, offAir, news bool) {
		t.Helper()
		if got, told := take.Current().OffAir, d.Unlisted(); got != offAir || (len(told) > 0) != news {
			t.Errorf("%s: off the air is %v, with news of %v", when, got, told)
		}
	}
	want("declared", true, false)
	d.Published(now, take, now.Add(-time.Minute))
	want("told of old footage", true, false)
	d.Published(now, take, now)
	want("filming", false, true)
	d.Published(now, take, now.Add(-time.Minute))
	d.Tidy(now.Add(catalog.OffAirAfter - 1))
	want("between segments, with one origin behind", false, false)
	d.Tidy(now.Add(catalog.OffAirAfter))
	want("silent", true, true)
}

func TestCamerasAreShownInTheOrderGiven(t *testing.T) {
	d := New()
	for _, feed := range []string{"bench", "main"} {
		d.Describe(time.Time{}, "o0", media.Description{Feed: feed, Take: 1, Kind: media.Live})
	}
	before := d.Shown()[0].Feed
	d.OrderCameras(func(a, b string) int { return strings.Compare(b, a) })
	if first := d.Shown()[0].Feed; before != "bench" || first != "main" || !slices.Contains(d.Unlisted(), "main") {
		t.Errorf("the first was %s, and is %s", before, first)
	}
}

func TestAReplacedTakeIsKeptForAsLongAsTheOriginsWindow(t *testing.T) {
	d, now := New(), time.Unix(1e9, 0)
	for take := range media.Take(2) {
		d.Describe(now, "o0", media.Description{Feed: "main", Take: take + 1, Kind: media.Live, Stamps: media.Stamps{High: uint64(take + 1)}})
	}
	d.Take(media.ID{Feed: "main", Take: 1}).Stated = &media.Statement{Window: 60}
	for i, want := range []int{1, 1, 0} {
		if d.Tidy(now.Add(time.Duration(i+1) * time.Minute)); len(d.Before("main")) != want {
			t.Errorf("after %d minutes of a window of two it has %d earlier takes", i+1, len(d.Before("main")))
		}
	}
}
