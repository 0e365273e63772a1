package relay_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/relay"
	"github.com/kestrel-fabric/kestrel/internal/core/relay/relaytest"
)

// The origins have announced the replay, and never send it. A fan on each link waits for it, and the others watch a camera.
func TestAReplayOnAHungDiskCostsTheCamerasNothing(t *testing.T) {
	t.Parallel()
	camera, goal := relaytest.Live(1, 0, 0), &relaytest.Take{ID: media.ID{Feed: "goal", Take: 1}, Length: 8, From: time.Hour}
	b := newBackhaul(t, 5, 1<<30, camera, goal)
	for _, r := range b.relays {
		r.Describe(b.now, "o0", goal.Description())
		r.Hear(b.now, relay.News{Origin: "o0", ID: goal.ID, Index: media.Parts - 1, Sizes: []int{1, 1}})
	}
	for end := b.now + 20*time.Second; b.now < end; b.run(tick) {
		due := camera.End(b.now-media.PartTime) - 1
		for place, r := range b.relays {
			r.Fetch(b.now, camera.Ref(camera.End(b.now).Seq(), 1))
			r.Fetch(b.now, goal.Ref(0, 0))
			late := b.now > start+time.Second && b.held(place, camera.Ref(due.Seq(), 1)) <= due.Index()
			if _, slow := r.Trouble(); slow || late {
				t.Fatalf("after %v, link %d takes its supply for slow: %v, and lacks live video: %v", b.now-start, place, slow, late)
			}
		}
	}
}
