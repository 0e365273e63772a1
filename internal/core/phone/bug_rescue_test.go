package phone_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// The main path is at its limit, and falls behind for a while. The other has none of the split, has never been measured, and is very slow.
func TestARescueByAnUnmeasuredPathDoesNotIdleTheMainOne(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-phone-32", "it stalls for") {
		return
	}
	for phase := range time.Duration(40) {
		stall := func(links int) time.Duration {
			h := newHall(t, links, live(1, 0, 0))
			h.grant = plan.Grant{Rung: 3, Base: 3, Split: []plan.Share{{Kbps: ladder[3]}}}
			h.move([]plan.Kbps{4000, 0}[:links]...)
			h.links[links-1].kbps = 20
			h.links[0].kbps = 4000
			h.tap("main")
			h.run(20*time.Second + phase*50*ms)
			h.links[0].kbps = 160
			h.run(4 * time.Second)
			h.links[0].kbps = 480
			h.run(10 * time.Second)
			_, total := h.stalls()
			return total
		}
		if alone, helped := stall(1), stall(2); helped > alone+100*ms {
			t.Errorf("at phase %d it stalls for %v, and for %v with no second path", phase, helped, alone)
		}
	}
}
