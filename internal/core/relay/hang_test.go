package relay_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/relay"
	"github.com/kestrel-fabric/kestrel/internal/core/relay/relaytest"
)

// Both origins hang while a segment is owed, so the link stays ever longer with each. The one that goes on has a pulse due at once.
func TestALinkTurnsAtOnceToTheOneOfTwoHungOriginsThatGoesOn(t *testing.T) {
	t.Parallel()
	both := []relay.Source{{Origin: true}, {Origin: true, Place: 1}}
	for _, resumes := range both {
		for hang := 200 * ms; hang < 12*time.Second; hang += 200 * ms {
			camera := relaytest.Live(1, 0, 0)
			b := newBackhaul(t, 1, 1<<30, camera)
			r, ref := b.relays[0], camera.Ref(camera.End(b.now).Seq()-1, 0)
			for i, origin := range both { // each has just sent a part
				earlier := camera.Ref(ref.Seq-1-i, 0)
				r.Fetch(b.now, earlier)
				for _, part := range b.filmed(earlier) {
					r.Pulsed(b.now, origin)
					r.Keep(b.now, origin, part)
				}
			}
			b.stopped = true
			for end := b.now + hang; b.now < end; b.run(tick) {
				r.Fetch(b.now, ref)
			}
			b.stopped, b.faults[both[1-resumes.Place]] = false, silent
			resumed := b.now
			for ; b.held(0, ref) < media.Parts && b.now < resumed+10*time.Second; b.run(tick) {
				if r.Fetch(b.now, ref); (b.now-resumed)%plan.Slot == 0 {
					r.Pulsed(b.now, resumes)
				}
			}
			// After a hang that is shorter than the time between two pulses, it takes the next to tell them apart.
			if took := b.now - resumed; took > time.Second || took > 2*media.PartTime && hang > time.Second {
				t.Errorf("origin %d went on after %v, and the link had the segment %v later", resumes.Place, hang, took)
			}
		}
	}
}
