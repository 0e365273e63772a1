package schedule

import (
	"slices"
	"time"
)

// A link cannot check a deadline, and the whole entitlement of a few liars is enough to hold up every tap. So urgency
// is rationed, at about what a fan needs to start. An item that is urgent beyond the ration is doubted: it is kept
// just behind the urgent ones, and ahead of all who have a buffer.

const (
	doubtedDue = 3 * UrgentWithin
	// shortNotice is less than a phone with a buffer gives.
	shortNotice = 1500 * time.Millisecond
)

// ration is one viewer's use of urgency.
type ration struct {
	used int // by urgent bytes, sent or queued; the entitlement's UrgentKbps pays it back
	at   time.Duration
}

func (a *Account) urgentLeft(now time.Duration) int {
	if back := a.entitlement.UrgentKbps.Bytes(now - a.urgent.at); back > 0 {
		a.urgent = ration{max(0, a.urgent.used-back), now}
	}
	return a.entitlement.UrgentBytes - a.urgent.used
}

// Claim puts an item that is not in the queue into it, at the deadline that its phone says if that can be believed.
func (q *Queue[T]) Claim(now time.Duration, it *Item[T], due time.Duration) {
	it.due, it.hasty, it.doubted = due, due < now+shortNotice, false
	if it.Urgent(now) && !it.believe(now) {
		due, it.doubted = now+doubtedDue, true
	}
	q.Add(it, due)
}

// Doubt looks again at the urgent items: those that have become so, and those that have got stuck.
func (q *Queue[T]) Doubt(now time.Duration) {
	var doubted []*Item[T]
	for _, it := range q.items {
		if !it.Urgent(now) {
			break
		}
		if it.doubted = !it.believe(now); it.doubted {
			doubted = append(doubted, it)
		}
	}
	for _, it := range doubted {
		q.Remove(it)
		q.Add(it, now+doubtedDue)
	}
}

// believe takes an urgent item out of its viewer's ration, if it has not been and it fits.
func (it *Item[T]) believe(now time.Duration) bool {
	if it.believed == 0 && it.Bytes <= it.Account.urgentLeft(now) {
		it.believed = it.Bytes
		it.Account.urgent.used += it.Bytes
	}
	return it.believed > 0 && !it.Stuck
}

// refund gives back the ration of the bytes that were not sent.
func (it *Item[T]) refund() {
	it.Account.urgent.used = max(0, it.Account.urgent.used-it.believed)
	it.believed = 0
}

// leastSlack is the least of the slacks once so many of the least are left out.
func leastSlack(slacks []time.Duration, leftOut int) time.Duration {
	if len(slacks) <= leftOut {
		return MostSlack
	}
	slices.Sort(slacks)
	return slacks[leftOut]
}
