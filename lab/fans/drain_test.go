package fans

import (
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/node"
)

// Each link has three places. Phones hold all or two of L1's, and two stock players are on L0.
//
//suite:test cores=1.3
func TestADrainSendsStockPlayersOnOnlyWhenTheNeighbourHasRoom(t *testing.T) {
	h := fansOpen(t, fansSetup{links: 2, linkKbps: 3200, ladder: plan.Ladder{800, 1400}})
	h.film("main")
	h.until(5)
	phones := []*fansPhone{h.phone("L1"), h.phone("L1"), h.phone("L1")}
	for _, p := range phones {
		p.tap("main")
	}
	redirected, steered := h.mover("L0", false), h.mover("L0", true)
	watch := func(seconds float64) {
		end := h.now() + seconds
		play := func(m *fansMover) {
			for h.now() < end && h.wait(0.01) {
				m.reload()
			}
			if gap := max(m.longest, h.now()-m.lastVideo); gap > 2*plan.SegmentTime.Seconds() {
				t.Errorf("%s went %.1f s without video: %v", m.name, gap, m.counts)
			}
		}
		together(func() { play(redirected) }, func() { play(steered) })
	}
	wantSafe := func(safe bool) {
		if said, _ := h.command(node.OperatorFolder, "status"); strings.Contains(said, "drained, safe to stop") != safe {
			t.Errorf("that L0 is safe to stop should be %v:\n%s", safe, said)
		}
	}
	watch(4)
	h.mustRun("drain", "L0")
	watch(8)
	wantSafe(false)
	phones[0].tap("")
	watch(10)
	wantSafe(false)
	for _, p := range phones {
		p.tap("")
	}
	watch(14)
	wantSafe(true)
}
