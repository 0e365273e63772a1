package catalog

import (
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// The operator means the replay of the origin that is away.
func TestBugAShortNameDeletesNothingWhileItMayMeanAnAbsentOriginsReplay(t *testing.T) {
	if knownbug.Fails(t, "N-replays-1") {
		return
	}
	other, _ := twin(1, now)
	c := restored(other)
	_, _ = c.Withdraw(now, media.ID{Feed: other.Feed})
	wantKept(t, c, other.Feed)
}

// The origin that took the withdrawal is down, and so is every edge that heard of it.
func TestBugAnOriginThatMayHaveMissedAWithdrawalOffersNothing(t *testing.T) {
	if knownbug.Fails(t, "N-replays-2") {
		return
	}
	if link := linkOf(restored(stamped(goal.Feed, 1, media.Settled))); len(link.last) > 0 {
		t.Errorf("a new edge is offered %v", goal)
	}
}

func TestBugFootageThatACutWasSettledOnOutlastsAPause(t *testing.T) {
	if knownbug.Fails(t, "N-replays-3") {
		return
	}
	c, d := alone(), media.Description{Take: 1}
	for seq := range c.config.Limits.WindowSeqs + 2 {
		filmSeq(t, c, d, seq)
	}
	c.Tick(now.Add(leavingTime), c.config.Limits)
	if _, err := c.Footage(c.Cameras()[0].ID(), 0, 4*media.Parts); err != nil {
		t.Error(err)
	}
}
