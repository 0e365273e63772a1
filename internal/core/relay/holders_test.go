package relay_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/relay"
	"github.com/kestrel-fabric/kestrel/internal/core/relay/relaytest"
)

// Two fans wait for a seq that the origin which is left expects, and will never get. All others watch a camera.
func TestVideoThatNoOriginHasIsNotTakenForSlowSupply(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		length, toldSeq int
		tellerGoes      bool
	}{
		"a hole in an upload":                   {length: 8, toldSeq: 2},
		"a replay that died with its origin":    {length: 8, toldSeq: 1, tellerGoes: true},
		"a last part that died with its origin": {toldSeq: 1, tellerGoes: true},
	} {
		camera := relaytest.Live(1, 0, 0)
		stump := &relaytest.Take{ID: media.ID{Feed: "stump", Take: 1}, Length: test.length, From: time.Hour}
		b := newBackhaul(t, 1, 1<<30, camera, stump)
		r := b.relays[0]
		r.Describe(b.now, "o0", stump.Description())
		r.Hear(b.now, relay.News{Origin: "o0", ID: stump.ID, Seq: test.toldSeq, Index: media.Parts - 1, Sizes: []int{1, 1}})
		if test.tellerGoes {
			r.Disconnected("o0")
		}
		for end := b.now + 10*time.Second; b.now < end; b.run(tick) {
			for rung := range plan.Rung(len(ladder)) {
				r.Fetch(b.now, camera.Ref(camera.End(b.now).Seq(), rung))
				r.Fetch(b.now, stump.Ref(1, rung))
			}
			if _, slow := r.Trouble(); slow {
				t.Errorf("%s: after %v the link takes its supply for slow", name, b.now-start)
				break
			}
		}
	}
}
