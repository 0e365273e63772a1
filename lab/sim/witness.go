package sim

import (
	"github.com/kestrel-fabric/kestrel/internal/core/controller/rejoin"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// witness keeps the name of the newest plan, as in package witness. Its calls take no time.
type witness struct {
	*process
	newest plan.ID
}

func (c *controller) reachesWitness(w *witness) bool {
	return w.running() && (w.process == &c.process || !c.cut(scenario.FromControllers) && !w.cut(scenario.FromControllers))
}

func (c *controller) tellWitnesses(id plan.ID) {
	for _, w := range c.store.witnesses {
		if c.reachesWitness(w) && w.newest.Before(id) {
			w.newest = id
		}
	}
}

func (c *controller) testimony() rejoin.Testimony {
	t := rejoin.Testimony{Witnesses: len(c.store.witnesses), Newest: map[string]plan.ID{}}
	for _, w := range c.store.witnesses {
		if c.reachesWitness(w) && w.newest != (plan.ID{}) {
			t.Newest[w.name] = w.newest
		}
	}
	return t
}
