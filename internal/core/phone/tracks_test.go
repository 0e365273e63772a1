package phone_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/relay/relaytest"
)

func TestAPhoneGoesUnderARungThatSomeSeqsLackAndThenReturns(t *testing.T) {
	t.Parallel()
	for name, take := range map[string]*relaytest.Take{"a replay": relaytest.Replay(1, 14), "a camera": relaytest.Live(1, 0, 0)} {
		t.Run(name, func(t *testing.T) {
			first := 0
			if take.Length == 0 {
				first = 31 // where the tap starts
			}
			take.Lacks = map[int]media.Tracks{}
			for seq := first + 5; seq < first+9; seq++ {
				take.Lacks[seq] = media.TracksOf(2, 3)
			}
			h := newHall(t, 1, take)
			h.grant = plan.Grant{Rung: 3, Base: 3, Split: []plan.Share{{Link: 0, Kbps: 400}}}
			h.run(4 * time.Second)
			h.tap("main")
			h.run(27 * time.Second)
			for _, p := range h.segments() {
				if seq := p.Ref.Seq; take.Lacks[seq] != 0 && p.Ref.Rung != 1 || (seq == first+4 || seq > first+10) && p.Ref.Rung != 3 {
					t.Errorf("seq %d played at rung %d", seq, p.Ref.Rung)
				}
			}
			if h.longestStall() > 0 || h.last().Ref.Seq < first+13 || !slices.ContainsFunc(h.reports, func(r plan.Report) bool { return r.MaxRung == 1 }) {
				t.Error(h.story())
			}
		})
	}
}

func TestSoundAloneIsPlannedNearItsOwnRate(t *testing.T) {
	t.Parallel()
	for kbps, want := range map[plan.Kbps]plan.Kbps{0: 80, 4: 20, 12: 40, 48: 80} {
		take := live(1, 0, 0)
		take.SoundKbps = kbps
		h := newHall(t, 1, take)
		h.grant = plan.Grant{Split: []plan.Share{{Link: 0, Kbps: want}}}
		h.run(time.Second)
		h.tap("main")
		h.run(8 * time.Second)
		r := h.reports[len(h.reports)-1]
		if got := r.Speed.Of(ladder[0]); got != want || kbps > 0 && r.MaxRung != 0 || h.longestStall() > 0 || h.last().PartTime > media.PartTime {
			t.Errorf("sound of %d kbit/s asks for %d, up to rung %d: %s", kbps, got, r.MaxRung, h.story())
		}
	}
}
