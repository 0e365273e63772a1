package service

import (
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

func TestUnlocatedPhonesGetTheirFairRungs(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-check-20", "segments were two rungs under fair") {
		return
	}
	h := oneRadio(25, 0, slices.Repeat([]plan.Kbps{220_000, 30_000}, 12)...)
	h.Viewers[0].Unlocated = true
	if under := h.play(t, 1).Measures["two_under_needlessly"]; under > 0 {
		t.Errorf("%v segments were two rungs under fair", under)
	}
}
