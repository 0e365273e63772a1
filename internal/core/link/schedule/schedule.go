// Package schedule decides whose bytes a link sends next.
//
// A grant is an entitlement, not a speed limit. Among the requests of viewers who are within their entitlement, the
// earliest deadline goes first. A viewer who is beyond it is served only with capacity that nobody else can use,
// so a false deadline wins no more than the grant, and only with as much of it as one screen can play (idle.go).
//
// Times are readings of the link's monotonic clock.
package schedule

import (
	"slices"
	"sort"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Entitlement is how much one viewer may take from a link: a rate, and how much of it can be saved up.
type Entitlement struct {
	Kbps       plan.Kbps
	BurstBytes int
	// ReserveBytes of the burst are kept for urgent requests, so that a tap never pays for an earlier rescue.
	ReserveBytes int
	// UrgentBytes may be urgent at once, and UrgentKbps in the long run.
	UrgentBytes int
	UrgentKbps  plan.Kbps
}

// UrgentWithin is the deadline under which a request has a fan waiting, or nearly so.
const UrgentWithin = 100 * time.Millisecond

// Entitle works out an entitlement from a viewer's share of the link and its whole bitrate. The rate allows for
// heavy segments and for refilling a buffer after a tap, and carries the lowest rung whatever the share, since this
// may be the viewer's last good path. The burst allows for taking over from a link that has died.
func Entitle(share, bitrate, lowest plan.Kbps) Entitlement {
	segmentBytes := bitrate.Bytes(plan.SegmentTime)
	return Entitlement{
		Kbps: max(share, lowest*3/5)*5/4 + lowest/2, BurstBytes: 4 * segmentBytes, ReserveBytes: segmentBytes,
		UrgentBytes: max(segmentBytes, lowest.Bytes(2*plan.SegmentTime)), UrgentKbps: lowest * 5 / 4,
	}
}

// Account is one viewer's use of its entitlement, over all of its connections. The zero Account is entitled to nothing.
type Account struct {
	// Connections is how many the viewer has open.
	Connections int

	entitlement Entitlement
	used        int // of the burst; the rate pays it back
	at          time.Duration
	urgent      ration
	playedAt    time.Duration // when one screen will have played all that the viewer has been sent
	claimed     int           // scratch for Survey
	heard       bool          // likewise
}

// Entitle changes the entitlement from now on.
func (a *Account) Entitle(now time.Duration, e Entitlement) {
	a.left(now)
	a.entitlement = e
}

// left is what the viewer may take now. One chunk can take it below zero.
func (a *Account) left(now time.Duration) int {
	if back := a.entitlement.Kbps.Bytes(now - a.at); back > 0 || a.entitlement.Kbps == 0 {
		a.used, a.at = max(0, a.used-back), now
	}
	return a.entitlement.BurstBytes - a.used
}

// Rested tells whether the account is as good as new.
func (a *Account) Rested(now time.Duration) bool {
	return (a.left(now) == a.entitlement.BurstBytes || a.entitlement.Kbps == 0) && a.playedAt <= now
}

// Item is one request in a queue.
type Item[T any] struct {
	Value   T
	Account *Account
	Bytes   int // still to be sent
	// SegmentBytes is the length of the segment that they are part of.
	SegmentBytes int
	// Stuck says that its path will not take it soon, so that it is in nobody's way.
	Stuck bool
	due   time.Duration

	hasty, doubted bool // it came at short notice; its deadline was put back
	believed       int  // of its bytes still to be sent, those taken from the ration of urgency
}

// Due is the item's deadline.
func (it *Item[T]) Due() time.Duration { return it.due }

// Urgent tells whether a fan is waiting for the item, or nearly so.
func (it *Item[T]) Urgent(now time.Duration) bool { return it.due <= now+UrgentWithin }

// Within tells whether the item is within its viewer's entitlement.
func (it *Item[T]) Within(now time.Duration) bool { return it.allowed(now) > 0 }

func (it *Item[T]) allowed(now time.Duration) int {
	if it.Urgent(now) {
		return it.Account.left(now)
	}
	return it.Account.left(now) - it.Account.entitlement.ReserveBytes
}

// Queue holds a link's open requests. The zero Queue is empty. It is not safe for concurrent use.
type Queue[T any] struct {
	items []*Item[T] // by deadline, then by arrival
}

// Add puts an item that is not in the queue into it.
func (q *Queue[T]) Add(it *Item[T], due time.Duration) {
	it.due = due
	q.items = slices.Insert(q.items, sort.Search(len(q.items), func(i int) bool { return q.items[i].due > due }), it)
}

// Remove takes an item out, if it is in.
func (q *Queue[T]) Remove(it *Item[T]) {
	if i := slices.Index(q.items, it); i >= 0 {
		q.items = slices.Delete(q.items, i, i+1)
		it.refund()
	}
}

// Items lists the queue by deadline. The list is valid until the queue changes.
func (q *Queue[T]) Items() []*Item[T] { return q.items }

// Next returns the item to send from, among those that are ready, or nil.
func (q *Queue[T]) Next(now time.Duration, ready func(T) bool) *Item[T] {
	var beyond *Item[T]
	for _, it := range q.items {
		switch {
		case !ready(it.Value):
		case it.Within(now):
			return it
		case beyond == nil && it.Account.mayUseIdle(now):
			beyond = it
		}
	}
	return beyond
}

// Sent counts bytes of an item as sent. Those beyond the entitlement were nobody else's, and are not taken from it.
func (q *Queue[T]) Sent(now time.Duration, it *Item[T], bytes int) {
	it.believed = max(0, it.believed-bytes)
	it.Account.play(now, bytes, it.SegmentBytes)
	if it.Bytes -= bytes; it.Within(now) {
		it.Account.used += bytes
	}
}

// Wait is a quick estimate of how long one item will wait for its turn at the link's rate, for the answer to a
// request. Survey is the thorough one. They agree while the items ahead fit their viewers' entitlements.
func (q *Queue[T]) Wait(now time.Duration, of *Item[T], kbps plan.Kbps) time.Duration {
	ahead, within := 0, of.Within(now)
	for _, it := range q.items {
		if it == of && within {
			break
		}
		if !it.Stuck {
			ahead += max(0, min(it.Bytes, it.Account.entitlement.BurstBytes-it.Account.used))
		}
	}
	if !within {
		return of.waitBeyond(now, kbps.Time(ahead))
	}
	return kbps.Time(ahead)
}

// waitBeyond is the wait of an item beyond its entitlement: until it has been earned, or until the link is idle.
// The backlog keeps being added to, so that takes longer than it looks.
func (it *Item[T]) waitBeyond(now, backlog time.Duration) time.Duration {
	idle := max(3*backlog, it.Account.idleWait(now, it.Bytes, it.SegmentBytes))
	wait := min(idle, it.Account.entitlement.Kbps.Time(max(0, it.Bytes-it.allowed(now))))
	if it.Bytes <= it.Account.left(now) { // the reserve will cover it once it is urgent
		wait = min(wait, max(0, it.due-UrgentWithin-now))
	}
	return wait
}

const (
	// longWait is the wait that shows a busy link. A tight deadline at the head of a short queue does not.
	longWait = 250 * time.Millisecond
	// MostSlack is the slack of a link at which nobody waits long.
	MostSlack = 4 * time.Second
)

// Load is how busy a link is.
type Load struct {
	// Backlog is the time that it takes to send all that is within entitlements.
	Backlog time.Duration
	// Slack is the least time between turn and deadline among the items that wait long.
	Slack time.Duration
}

// Survey plays the queue forward at the link's rate, and tells visit how long each item will wait for its turn.
// Phones lower their rungs when the slack is low, so it takes more than liars viewers to lower it at short notice.
func (q *Queue[T]) Survey(now time.Duration, kbps plan.Kbps, liars int, visit func(it *Item[T], wait time.Duration)) Load {
	for _, it := range q.items {
		it.Account.claimed, it.Account.heard = 0, false
	}
	load, ahead := Load{Slack: MostSlack}, 0
	var beyond []*Item[T]
	var hasty []time.Duration
	for _, it := range q.items {
		a := it.Account
		entitled := min(it.Bytes, it.allowed(now)+a.entitlement.Kbps.Bytes(load.Backlog)-a.claimed)
		if entitled <= 0 {
			beyond = append(beyond, it)
			continue
		}
		if visit(it, load.Backlog); it.Stuck {
			continue
		}
		switch slack := it.due - now - load.Backlog; {
		case load.Backlog < longWait || it.doubted:
		case !it.hasty:
			load.Slack = min(load.Slack, slack)
		case !a.heard:
			hasty, a.heard = append(hasty, slack), true
		}
		a.claimed, ahead = a.claimed+entitled, ahead+entitled
		load.Backlog = kbps.Time(ahead)
	}
	load.Slack = min(load.Slack, leastSlack(hasty, liars))
	for _, it := range beyond {
		visit(it, it.waitBeyond(now, load.Backlog))
	}
	return load
}
