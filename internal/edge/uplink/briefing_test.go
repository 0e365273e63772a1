package uplink

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

func TestAnEdgeThatHasBeenAwayWaitsForTheControllersThatItCanReach(t *testing.T) {
	controllers := []venue.Controller{{Address: "a"}, {Address: "b"}, {Address: "c"}}
	for name, c := range map[string]struct {
		gaveList map[string]bool
		waits    time.Duration
	}{
		"a majority has lists":        {map[string]bool{"a": true, "b": true}, 0},
		"only one can be reached":     {map[string]bool{"a": true, "b": false, "c": false}, 0},
		"none can be reached":         {map[string]bool{"a": false, "b": false, "c": false}, 600 * time.Millisecond},
		"a majority is slow to speak": {map[string]bool{"a": true}, longestBriefing + 100*time.Millisecond},
	} {
		b, now := new(Briefing), time.Now()
		for _, away := range []string{"its start", "a standstill"} {
			for address, gave := range c.gaveList {
				b.note(now, address, gave)
			}
			for back := now; now.Sub(back) < time.Minute; now = now.Add(100 * time.Millisecond) {
				if done := b.Done(now, controllers); done != (now.Sub(back) >= c.waits) {
					t.Fatalf("%s: %v after %s, done is %v", name, now.Sub(back), away, done)
				}
			}
			if now = now.Add(proto.ControlSilence); b.Done(now, controllers) {
				t.Errorf("%s: it goes by what it heard before a standstill", name)
			}
		}
	}
}
