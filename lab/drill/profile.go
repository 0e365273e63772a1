package drill

import (
	"context"
	"fmt"
	"os"
	"sync"

	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/lab/drill/cue"
)

func (h *Hall) profileSpan() (fromS, toS float64) {
	return h.ProfileFromS, min(h.ProfileFromS+20, h.Scenario.DurationS-1)
}

// profile takes CPU and heap profiles of the controllers, the origins and the first link. A node that is killed
// meanwhile leaves none.
func (h *Hall) profile(ctx context.Context, clock cue.Clock) {
	from, to := h.profileSpan()
	if !h.Profile || !clock.Reach(ctx, from) {
		return
	}
	var all sync.WaitGroup
	defer all.Wait()
	aLink := false
	for _, a := range h.everyActor() {
		isLink := a.role == string(trust.Link)
		if h.nodes[a.name] == nil || isLink && aLink {
			continue
		}
		aLink = aLink || isLink
		all.Go(func() {
			for _, kind := range [][2]string{{"cpu", fmt.Sprintf("profile?seconds=%.0f", to-from)}, {"heap", "heap"}} {
				if profile, err := h.ask(ctx, a.name, "/debug/pprof/"+kind[1]); err == nil {
					h.fail(os.WriteFile(h.path(ProfilesFolder, a.name+"."+kind[0]+".pprof"), profile, 0o644))
				}
			}
		})
	}
}
