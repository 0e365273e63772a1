package catalog

import (
	"errors"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

func TestSavingIsNoFaultUnlessTheDiskStallsOrFails(t *testing.T) {
	c := alone()
	if err := errors.Join(c.Declare(now, stamped(goal.Feed, 1, media.Pending)), c.Publish(now, onlySeq(goal))); err != nil {
		t.Fatal(err)
	}
	w, _ := c.NextWrite(now)
	if !c.OnlySaving(now, c.Ready()) || c.OnlySaving(now.Add(stalledAfter), c.Ready()) {
		t.Errorf("a prompt write and a stalled one are not told apart: %v", c.Ready())
	}
	if c.Wrote(now, w, errors.New("no space left")); c.OnlySaving(now, c.Ready()) {
		t.Errorf("it is only saving, with %v", c.Ready())
	}
}
