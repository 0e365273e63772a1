package drill

import (
	"cmp"
	"context"
	"math"

	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/lab/drill/cue"
	"github.com/kestrel-fabric/kestrel/lab/drill/emulate"
)

// Squeeze holds all of a machine's links to too few cores, which nothing else uses meanwhile. The zero Squeeze does nothing.
type Squeeze struct {
	Cores float64
	// It lasts from FromS to ToS of the scenario, or to the end if that is 0.
	FromS, ToS float64
}

func (h *Hall) squeeze(ctx context.Context, clock cue.Clock) {
	s := h.Squeeze
	if s.Cores == 0 || !clock.Reach(ctx, s.FromS) {
		return
	}
	_, all := emulate.SplitCores(0)
	links, others := emulate.SplitCores(int(math.Ceil(s.Cores)))
	h.moveOnto(links, others)
	defer h.moveOnto(all, all)
	ctx, end := context.WithCancel(ctx)
	defer end()
	if spare := math.Ceil(s.Cores) - s.Cores; spare > 0 {
		go func() { h.fail(links.Withhold(ctx, spare)) }()
	}
	clock.Reach(ctx, cmp.Or(s.ToS, h.Scenario.DurationS))
}

// moveOnto puts the links on some cores, and all else on others. A process that starts later goes where its like are.
func (h *Hall) moveOnto(links, others emulate.Cores) {
	h.linkCores.Store(&links)
	others.Take()
	for _, a := range h.everyActor() {
		a.mu.Lock()
		if a.process != nil && a.role == string(trust.Link) {
			a.process.Move(links)
		} else if a.process != nil {
			a.process.Move(others)
		}
		a.mu.Unlock()
	}
}
