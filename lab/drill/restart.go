package drill

import (
	"cmp"
	"context"
	"fmt"
	"syscall"
	"time"

	"github.com/kestrel-fabric/kestrel/lab/drill/cue"
)

// Stop ends a node as an operator would, and waits for it.
func (h *Hall) Stop(name string) error { return h.nodes[name].stop(syscall.SIGTERM) }

// restartAll does what an operator does to upgrade: it stops each node here in turn, starts it, and waits until it is ready.
func (h *Hall) restartAll(ctx context.Context, clock cue.Clock) {
	if h.RestartFromS == 0 || !clock.Reach(ctx, h.RestartFromS) {
		return
	}
	for _, m := range members(h.Scenario) {
		if a := h.nodes[m.name]; a != nil {
			fmt.Fprintf(h.Progress, "%6.1f s  restart %s\n", time.Since(clock.Zero).Seconds(), a.name)
			if err := cmp.Or(a.stop(syscall.SIGTERM), a.start(), h.awaitReady(ctx, a.name, a.role)); err != nil {
				h.fail(fmt.Errorf("restart of %s: %w", a.name, err))
				return
			}
		}
	}
}
