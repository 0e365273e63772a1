package phone_test

import (
	"testing"
	"time"
)

// A paused edge's kernel still accepts connections, so a dial to it neither fails nor ends.
func TestBugAPhoneFindsTheOneEdgeThatIsNotPaused(t *testing.T) {
	t.Parallel()
	pause := func(n *node) { n.paused, n.accepts = true, true }
	for name, apart := range map[string]time.Duration{"together": 0, "in turn": 3 * time.Second} {
		eachVenue(t, name, func(t *testing.T, v *venue) {
			v.strike(10, pause)
			v.run(apart)
			v.strike(11, pause)
			if v.run(15 * time.Second); v.longestStall() > 500*ms || v.endOf(v.last()) < v.now {
				t.Errorf("it dialled %v, and had %s", v.dials, v.story())
			}
		})
	}
}
