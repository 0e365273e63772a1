package catalog

import (
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// The origin that took the withdrawal is down, and so is every edge that heard of it.
func TestAnOriginThatMayHaveMissedAWithdrawalOffersNothing(t *testing.T) {
	if knownbug.Fails(t, "N-replays-2", "a new edge is offered") {
		return
	}
	if link := linkOf(restored(stamped(goal.Feed, 1, media.Settled))); len(link.last) > 0 {
		t.Errorf("a new edge is offered %v", goal)
	}
}

// The operator means the replay of the origin that is away, and no edge that runs has heard of it.
func TestAShortNameDeletesNothingWhileNoRunningNodeKnowsItsOtherReplay(t *testing.T) {
	if knownbug.Fails(t, "N-replays-1", "it is deleted") {
		return
	}
	other, _ := twin(1, now)
	c := restored(other)
	if _, _ = c.Withdraw(now, media.ID{Feed: other.Feed}); c.Withdrawn(other.ID()) {
		t.Error("it is deleted")
	}
}
