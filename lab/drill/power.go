package drill

import (
	"context"
	"fmt"
	"sync"

	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/lab/drill/cue"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// A judge wants a fault applied within this many seconds of its time.
const faultLagS = 1

func (h *Hall) isPowerCut(e scenario.Event) bool {
	return h.Machines != nil && h.Machines.PowerCuts && e.Do == scenario.Kill
}

// awaitVictim names the node of a power cut, at the last moment at which that cannot have begun.
func (h *Hall) awaitVictim(ctx context.Context, clock cue.Clock, e scenario.Event) (string, bool) {
	if !clock.Reach(ctx, e.AtS-faultLagS) {
		return "", false
	}
	return h.resolve(ctx, e.Node, func(string) bool { return true })
}

// witnessPowerCuts has the first machine write down each power cut, since the runner that would has lost power. The cut is
// dated by when that runner was last heard, and the judge says whether that was on time.
func (h *Hall) witnessPowerCuts(ctx context.Context, clock cue.Clock) {
	var witnesses sync.WaitGroup
	defer witnesses.Wait()
	for _, i := range h.Scenario.Faults() {
		e := h.Scenario.Events[i]
		if !h.isPowerCut(e) || h.Machines.Place != 0 {
			continue
		}
		witnesses.Go(func() {
			name, ok := h.awaitVictim(ctx, clock, e)
			if !ok || !clock.Reach(ctx, min(e.AtS+3*faultLagS, e.EndS())) {
				return
			}
			heard := h.post.collector.Heard(h.site.machineOf(name))
			h.records.Write(record.Fault{T: h.records.Seconds(heard), Event: i, Node: name})
			fmt.Fprintf(h.Progress, "%6.1f s  the machine of %s was last heard\n", heard.Sub(clock.Zero).Seconds(), name)
		})
	}
}

// carryCounts has the wires of a machine that has come back count on from their last records, since the kernel's counts
// begin again. Those records may be only on this disk, or only on the first machine's. What was sent after them goes
// uncounted, which can only count against the run.
func (h *Hall) carryCounts(ctx context.Context, keys *trust.Keys) (err error) {
	if !h.late {
		return nil
	}
	c := h.callFirstMachine(keys)
	defer c.Close()
	if h.carried, err = c.AskWires(ctx); err != nil {
		return err
	}
	own, err := h.wireCounts()
	for link, bytes := range own {
		h.carried[link] = max(h.carried[link], bytes)
	}
	return err
}

func (h *Hall) wireCounts() (map[string]int64, error) {
	account, err := ReadAccount(h.Dir)
	return account.wireCounts(), err
}
