package edge

import (
	"context"
	"maps"
	"time"

	coreedge "github.com/kestrel-fabric/kestrel/internal/core/edge"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// dealLinks keeps the links on as few workers as keep up with them, until ctx ends.
func (e *edge) dealLinks(ctx context.Context) {
	var deal coreedge.Deal
	for last := e.now(); len(e.workers) > 1 && sleep.For(ctx, coreedge.DealEvery); {
		now := e.now()
		loads := e.loads(now - last)
		last = now
		for _, m := range deal.Review(loads) {
			e.move(e.workers[m.From], e.workers[m.To], m.Links)
		}
	}
}

// loads takes no worker's lock. It has the links that are dormant too, so that they wake no worker that rests.
func (e *edge) loads(passed time.Duration) (loads []coreedge.Load) {
	for _, w := range e.workers {
		loads = append(loads, coreedge.Load{Busy: float64(w.took.Swap(0)) / float64(passed), Links: map[plan.LinkID]float64{}})
	}
	e.links.mu.Lock()
	defer e.links.mu.Unlock()
	for id, l := range e.links.byID {
		loads[l.worker.Load().index].Links[id] = float64(l.took.Swap(0))
	}
	return loads
}

// workerFor spreads new links over the workers that are awake. Dozens come at once when another edge fails.
func (e *edge) workerFor(id plan.LinkID) *worker {
	awake := []*worker{e.workers[0]}
	for _, w := range e.workers[1:] {
		if !w.resting.Load() {
			awake = append(awake, w)
		}
	}
	return awake[int(id)%len(awake)]
}

// move hands links to another worker, with their phones. It takes the lock of the one that gets them first, which has less to do.
func (e *edge) move(from, to *worker, ids []plan.LinkID) {
	moved := map[*link]bool{}
	for _, id := range ids {
		moved[e.link(id)] = true
	}
	e.moving.Lock()
	defer e.moving.Unlock()
	to.tell(func(now time.Duration) {
		to.hearOfParts(now) // so that it has passed over none that the links have yet to hear of
		from.tell(func(time.Duration) {
			for _, slot := range from.tick() { // the other may have passed the end of these already
				from.record(slot)
			}
			maps.DeleteFunc(moved, func(l *link, _ bool) bool { return l.worker.Load() != from })
			for l := range moved {
				from.core.Give(l.id, to.core)
				delete(from.links, l.id)
				to.links[l.id] = l
				l.worker.Store(to)
			}
			for fd, phone := range from.phones {
				if moved[phone.link] {
					if from.unwatch(fd); to.watch(phone) != nil {
						phone.core.Closed(phone.path)
					}
				}
			}
		})
		to.settle() // it may have taken in a new venue file that the other had not
	})
}
