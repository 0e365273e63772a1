package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/lab/drill/cue"
	"github.com/kestrel-fabric/kestrel/lab/drill/emulate"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// Squeeze leaves only the product short of something, while the crowd and the emulation keep what they need. The judge is not told of
// it. Set one of Cores, Share, OriginKbps and Reset. The zero Squeeze does nothing.
type Squeeze struct {
	// Cores holds all of a machine's edges, or else its Origins, to so many cores, which nothing else uses meanwhile. Share holds them to that
	// part of the processor time that they have just been taking, on one core.
	Cores, Share float64
	Origins      bool
	// OriginKbps is what each origin's port carries, each way.
	OriginKbps plan.Kbps
	// Reset ends every connection of every phone at once.
	Reset bool
	// It lasts from FromS to ToS of the scenario, or to the end if that is 0.
	FromS, ToS float64
}

// needS is for how long the nodes' need is measured before they get a Share of it. They have then had their core for settledS.
const needS, settledS = 5, 0.5

func (h *Hall) squeeze(ctx context.Context, clock cue.Clock) error {
	s := h.Squeeze
	s.ToS = cmp.Or(s.ToS, h.Scenario.DurationS)
	switch {
	case s.Share > 0 && clock.Reach(ctx, s.FromS-needS-settledS), s.Cores > 0 && clock.Reach(ctx, s.FromS):
		return h.withholdCores(ctx, clock, s)
	case s.OriginKbps > 0 && clock.Reach(ctx, s.FromS):
		err := h.narrowOrigins(s.OriginKbps)
		clock.Reach(ctx, s.ToS)
		return errors.Join(err, h.narrowOrigins(100*s.OriginKbps))
	case s.Reset && clock.Reach(ctx, s.FromS):
		return h.site.phones.ResetConnections()
	}
	return nil
}

func (h *Hall) withholdCores(ctx context.Context, clock cue.Clock, s Squeeze) error {
	role := string(trust.Link)
	if s.Origins {
		role = string(trust.Origin)
	}
	_, all := emulate.SplitCores(0)
	own, others := emulate.SplitCores(max(1, int(math.Ceil(s.Cores))))
	h.moveOnto(role, own, others)
	defer h.moveOnto(role, all, all)
	if s.Share > 0 {
		clock.Reach(ctx, s.FromS-needS)
		before := h.spentBy(role)
		clock.Reach(ctx, s.FromS)
		need := (h.spentBy(role) - before).Seconds() / needS
		s.Cores = min(s.Share*need, 1)
		fmt.Fprintf(h.Progress, "%6.1f s  they took %.2f cores, and get %.2f\n", s.FromS, need, s.Cores)
	}
	ctx, end := context.WithCancel(ctx)
	defer end()
	if spare := math.Ceil(s.Cores) - s.Cores; spare > 0 {
		go func() { h.fail(own.Withhold(ctx, spare)) }()
	}
	clock.Reach(ctx, s.ToS)
	return nil
}

// spentBy is the processor time that the running processes of a role have taken.
func (h *Hall) spentBy(role string) (cpu time.Duration) {
	for _, a := range h.everyActor() {
		a.mu.Lock()
		if a.process != nil && a.role == role {
			usage, _ := a.process.Usage() // none if it has just ended
			cpu += usage.CPU
		}
		a.mu.Unlock()
	}
	return cpu
}

// moveOnto puts the processes of a role on some cores, and all else on others. An edge that starts later goes where its like are.
func (h *Hall) moveOnto(role string, own, others emulate.Cores) {
	if role == string(trust.Link) {
		h.linkCores.Store(&own)
	}
	others.Take()
	for _, a := range h.everyActor() {
		a.mu.Lock()
		if a.process != nil && a.role == role {
			a.process.Move(own)
		} else if a.process != nil {
			a.process.Move(others)
		}
		a.mu.Unlock()
	}
}

func (h *Hall) narrowOrigins(rate plan.Kbps) (err error) {
	for i := range h.Scenario.Origins {
		origin := h.site.places[scenario.OriginName(i)]
		if origin.downlink == nil {
			return errUnshaped
		}
		err = errors.Join(err, origin.uplink.Narrow(rate), origin.downlink.Narrow(rate))
	}
	return err
}
