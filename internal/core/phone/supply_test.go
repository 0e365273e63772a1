package phone_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// The fan is granted rung 2. Other fans keep the replay in the caches, at that rung or at the lowest.
func TestAReplayPlaysAtTheRungThatIsCachedWhileTheOriginsAreLost(t *testing.T) {
	t.Parallel()
	const length = 8
	for _, cached := range []plan.Rung{0, 2} {
		goal := replay(rightTake, length)
		h := newHall(t, 2, goal)
		keep := func(span time.Duration, rungs ...plan.Rung) {
			for end := h.now + span; h.now < end; h.run(plan.Slot) {
				for _, n := range h.links {
					for seq := range length * len(rungs) {
						n.origin.Relay.Fetch(h.now, goal.Ref(seq%length, rungs[seq/length]))
					}
				}
			}
		}
		keep(2*time.Second, 0, cached)
		h.links[0].origin.Stopped, h.links[1].origin.Stopped = true, true
		keep(3*time.Second, 0, cached)
		h.tap("main")
		keep(length*plan.SegmentTime+time.Second, 0, cached)
		if len(h.played) < length*media.Parts || h.longestStall() > 0 || h.last().Rung != cached {
			t.Errorf("with rung %d cached it had %s", cached, h.story())
		}
	}
}

// When the origins are back, every link has to catch up at once. What phones wished for meanwhile is the first that they fetch.
func TestAPhoneWaitsOutALossOfTheOriginsAtTheLowestRung(t *testing.T) {
	t.Parallel()
	h := newHall(t, 2, live(rightTake, 0, 0))
	h.tap("main")
	h.run(10 * time.Second)
	for _, n := range h.links {
		n.origin.Stopped = true
	}
	h.run(10 * time.Second)
	before := len(h.segments())
	for _, n := range h.links {
		n.origin.Stopped, n.origin.Requests = false, nil
	}
	h.run(plan.SegmentTime)
	if after := h.segments()[before:]; len(after) == 0 || after[0].Rung > 0 {
		t.Errorf("after %d segments the origins stopped, and it had %s", before, h.story())
	}
}
