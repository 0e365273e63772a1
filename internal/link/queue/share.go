package queue

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/plan"
	"github.com/kestrel-fabric/kestrel/internal/trial"
)

// paceCredit is how far a paced viewer may catch up after a late turn.
const paceCredit = 50 * time.Millisecond

// nextEqual is start-time fair queueing: the ready item that has had the fewest bytes goes next.
func (q *Queue[T]) nextEqual(now time.Duration, ready func(T) bool) (next *Item[T]) {
	for _, it := range q.items {
		if (next == nil || it.served < next.served) && it.Account.pacedUntil <= now && ready(it.Value) {
			next = it
		}
	}
	if next != nil {
		q.served = max(q.served, next.served)
	}
	return next
}

func (q *Queue[T]) sentEqual(now time.Duration, it *Item[T], bytes int) {
	it.served = max(it.served, q.served-trial.QuantumBytes) + bytes
	if a := it.Account; trial.Name == trial.Paced {
		a.pacedUntil = max(a.pacedUntil, now-paceCredit) + a.Pace().Time(bytes)
	}
}

// Pace is the rate of a paced viewer. One with no share still gets a trickle.
func (a *Account) Pace() plan.Kbps { return max(100, a.entitlement.share*5/4) }

// Quantum is the most that the viewer gets at one turn.
func (a *Account) Quantum() int {
	if trial.Name == trial.Paced {
		return min(max(a.Pace().Bytes(paceCredit), 1400), trial.QuantumBytes)
	}
	return trial.QuantumBytes
}
