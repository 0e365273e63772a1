package phone_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Operators are paged for links whose paths are down.
func TestAPathIsNotCalledDownForVideoThatNoLinkHas(t *testing.T) {
	t.Parallel()
	h := newHall(t, 2, replay(1, 40))
	h.tap("main")
	h.run(4 * time.Second)
	for i, want := range [][2]plan.PathState{{plan.Down, plan.Up}, {plan.Up, plan.Up}} {
		h.forget(h.links[i])
		h.run(10 * time.Second)
		if paths := h.status().Paths; paths[0].State != want[0] || paths[1].State != want[1] {
			t.Errorf("with %d links lacking the take it reports %+v", i+1, paths)
		}
	}
}
