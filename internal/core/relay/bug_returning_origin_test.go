package relay_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/relay"
	"github.com/kestrel-fabric/kestrel/internal/core/relay/relaytest"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// One origin is down, and the other hangs while it owes a part. The first is back a second later, with that part.
func TestBugALinkTurnsAtOnceFromAHungOriginToOneThatHasReturned(t *testing.T) {
	if knownbug.Fails(t, "N-check-3") {
		return
	}
	camera := relaytest.Live(1, 0, 0)
	b := newBackhaul(t, 1, 1<<30, camera)
	returning, hung := relay.Source{Origin: true}, relay.Source{Origin: true, Place: 1}
	b.relays[0].Lost(b.now, returning)
	b.relays[0].Fetch(b.now, camera.Ref(camera.End(b.now).Seq()-2, 0))
	b.run(2 * tick)
	b.faults[returning], b.faults[hung] = refuses, silent
	ref := camera.Ref(camera.End(b.now).Seq()-1, 0)
	watch := func(span time.Duration) {
		for end := b.now + span; b.now < end; b.run(tick) {
			b.relays[0].Fetch(b.now, ref)
		}
	}
	watch(time.Second)
	delete(b.faults, returning)
	returned := b.now
	for b.held(0, ref) < media.Parts && b.now < returned+10*time.Second {
		watch(tick)
	}
	if took := b.now - returned; took > time.Second/2 {
		t.Errorf("the link had the segment %v after an origin could give it", took)
	}
}
