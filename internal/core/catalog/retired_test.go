package catalog

import (
	"errors"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

func TestACameraThatHasLeftTheVenueFileIsNotListed(t *testing.T) {
	c := alone()
	tick := func(after time.Duration, cameras ...string) {
		limits := c.config.Limits
		limits.Cameras = cameras
		c.Tick(now.Add(after), limits)
	}
	for _, feed := range []string{"a", "b", "c"} {
		if err := c.Declare(now, media.Description{Feed: feed, Take: 1, Kind: media.Live}); err != nil {
			t.Fatal(err)
		}
	}
	tick(0, "a", "b")
	tick(time.Second, "a")
	wantKept(t, c, "abc")
	tick(time.Minute, "a")
	wantKept(t, c, "ac")
	tick(24*time.Hour, "a")
	wantKept(t, c, "a")
}

func TestACameraOfTheVenueFileMayHaveTheNameOfAWithdrawnReplay(t *testing.T) {
	c, camera := alone(), media.Description{Feed: goal.Feed, Take: 2, Kind: media.Live}
	err := put(c, goal.Feed, 1, now, nil)
	_, _ = c.Withdraw(now, goal)
	if refusal := c.Declare(now, camera); err != nil || !errors.Is(refusal, ErrConflict) {
		t.Errorf("any other encoder gets %v: %v", refusal, err)
	}
	c.config.Limits.Cameras = []string{goal.Feed}
	err = c.Declare(now, camera)
	if d, _ := c.Description(media.ID{Feed: goal.Feed}); d.ID() != camera.ID() {
		t.Errorf("the name stands for %v: %v", d.ID(), err)
	}
}
