package drill

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/kestrel-fabric/kestrel/lab/drill/cue"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// A new path is shaped this long before its phone hears of it, or the phone's first packets would race the runner.
const pathLeadS = 0.1

// reshaping sets some of a viewer's ceilings. A ceiling of 0 takes the path away.
type reshaping struct {
	atS    float64
	viewer int
	paths  scenario.Paths
}

// reshapings is what the scenario's moves ask of the shapers, in order.
func reshapings(s *scenario.Scenario) (all []reshaping) {
	for viewer := range s.Viewers {
		had, lastS := s.Viewers[viewer].Paths, 0.0
		for _, i := range s.EventsOf(viewer) {
			e := s.Events[i]
			if e.Do != scenario.Move {
				continue
			}
			gained, changed := maps.Clone(e.Paths), scenario.Paths{}
			for link := range had {
				delete(gained, link)
				changed[link] = e.Paths[link]
			}
			all = append(all, reshaping{max(lastS, e.AtS-pathLeadS), viewer, gained}, reshaping{e.AtS, viewer, changed})
			had, lastS = e.Paths, e.AtS
		}
	}
	slices.SortStableFunc(all, func(a, b reshaping) int { return cmp.Compare(a.atS, b.atS) })
	return all
}

// moveAll makes the wires follow the fans.
func (h *Hall) moveAll(ctx context.Context, clock cue.Clock) {
	for _, r := range reshapings(h.Scenario) {
		if !clock.Reach(ctx, r.atS) {
			return
		}
		h.fail(h.site.setPaths(r.viewer, r.paths))
	}
}
