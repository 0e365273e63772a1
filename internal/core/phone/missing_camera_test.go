package phone_test

import (
	"testing"
	"time"
)

func TestACameraThatNoLinkListsAnyMoreIsMissing(t *testing.T) {
	t.Parallel()
	h := newHall(t, 2, live(rightTake, 0, 0))
	want := func(after time.Duration, missing bool) {
		t.Helper()
		if h.run(after); h.status().Missing != missing || h.status().Ended {
			t.Fatalf("at %v it says %+v, after %s", h.now-h.tapped, h.status(), h.story())
		}
	}
	h.tap("main")
	want(10*time.Second, false)
	h.forget(h.links...)
	want(7*time.Second, false)
	want(3*time.Second, true)
	h.start(h.links[1], h.takes...)
	want(2*time.Second, false)
}

func TestACameraThatHasOnlyStoppedIsNotMissing(t *testing.T) {
	t.Parallel()
	h := newHall(t, 2, live(rightTake, 0, opens+5*time.Second))
	h.tap("main")
	if h.run(time.Minute); h.status().Missing || len(h.segments()) == 0 {
		t.Errorf("it says %+v, after %s", h.status(), h.story())
	}
}
