package phone_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/relay/relaytest"
)

// stuckBehind is a viewing that a stall has put far back, on a path that carries its bitrate and little more. It will soon leave some picture out.
func stuckBehind(t *testing.T, phase time.Duration, takes ...*relaytest.Take) *hall {
	h := newHall(t, 1, takes...)
	h.grant = plan.Grant{Split: []plan.Share{{Kbps: ladder[0]}}}
	h.tap("main")
	h.run(20*time.Second + phase*media.PartTime)
	h.links[0].kbps, h.links[0].paused = 90, true
	h.run(3800 * ms)
	h.links[0].paused = false
	return h
}

// leftOut is how much of a take's picture is missing between some parts.
func leftOut(parts []phone.Part) time.Duration {
	return (parts[0].Position() + media.Position(len(parts)-1)).Until(parts[len(parts)-1].Position())
}

// It also claims the newest part, so that its word is taken.
func TestALinkThatDatesTheCameraBackCostsNoPicture(t *testing.T) {
	t.Parallel()
	for liar := range 2 {
		for _, by := range []time.Duration{4 * time.Second, time.Hour} {
			h := newHall(t, 2, live(1, 0, 0))
			h.links[liar].lie = says(func(m *proto.Status) {
				m.Feed.End, m.Feed.EndAt = media.Usual.At(m.Feed.Front(), media.Parts-1), m.Feed.EndAt-by
			})
			h.tap("main")
			if h.run(time.Minute); leftOut(h.played) > 0 || h.longestStall() > 0 {
				t.Errorf("link %d, by %v: it leaves out %v, after %s", liar, by, leftOut(h.played), h.story())
			}
		}
	}
}

func TestAReplayThatTakesOverACamerasNameIsPlayedWhole(t *testing.T) {
	t.Parallel()
	for phase := range time.Duration(20) {
		stop := opens + 30*time.Second + phase*700*ms
		next := replay(2, 6)
		next.From = stop
		h := stuckBehind(t, phase%10, live(1, 0, stop), next)
		h.run(time.Minute)
		if n := len(slices.DeleteFunc(slices.Clone(h.played), func(p phone.Part) bool { return p.Ref.Take != 2 })); n != 6*media.Parts {
			t.Errorf("at phase %d it plays %d parts of the replay, after %s", phase, n, h.story())
		}
	}
}
