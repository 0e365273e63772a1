package drill

import (
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// Carried is the mean Gbit/s on the wires between two of the scenario's times, the cores that the edges took for that, and how full the links were.
func (a *Account) Carried(s *scenario.Scenario, from, to float64) (gbits, cores, fill float64) {
	from, to = a.starts[0].T+from, a.starts[0].T+to
	first, last := map[string]record.Wire{}, map[string]record.Wire{}
	for _, w := range a.wires {
		if w.T <= from {
			first[w.Link] = w
		} else if w.T <= to {
			last[w.Link] = w
		}
	}
	for link, w := range last {
		gbits += float64(w.Bytes-first[link].Bytes) * 8e-9 / (w.T - first[link].T)
	}
	moments := map[int64]bool{}
	for _, u := range a.usage {
		if u.Role == EdgeRole && from < u.T && u.T <= to {
			cores, moments[int64(u.T)] = cores+u.CPUSeconds/usageEveryS, true
		}
	}
	return gbits, cores / float64(max(1, len(moments))), gbits * 1e6 / float64(linksKbps(s))
}
