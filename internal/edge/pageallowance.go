package edge

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	core "github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

const (
	// pagesPercent is the part of the wire that pages get however full it is, after a burst of a few.
	pagesPercent, pagesBurstBytes = 5, 512 << 10
	// One address may take its pages from video for crowdTime of the wire, which is more than a page for every viewer that the link has room for. After
	// that it has a tenth of the floor, or two pages a second if that is more.
	crowdTime, lastingShare = time.Second, 10
	// filledPercent is how far pages fill a wire. The rest drains the queue that forms before they give way to video.
	filledPercent = 90
	// useWindow is how soon they give way. It spans a few ticks, since one tick may write a whole burst.
	useWindow = 3 * core.TickEvery
	// leastWire lets a link that carries no video serve a few pages. At a rate of zero they would wait for ever.
	leastWire plan.Kbps = 1000
	// A short write takes as much processor time as a long one, so writes have a bound of their own. A fan's start takes about six.
	pageWritesPerSecond = rate.Limit(6 * visitsPerSecond)
)

// pageAllowance is the part of one link's wire that answers without a ticket may take. A whole house may want the page at
// once, and nothing tells a fan from a stranger, or a crowd behind one router from one greedy client. The invariants:
//
//   - Pages get what video leaves idle, and never less than pagesPercent of the wire.
//   - Only the first in line has been promised bytes, so the whole line slows as soon as video needs the wire.
//   - An address has one place in the line, however many connections it has. Alone it gets all of the allowance, and
//     beside others an equal share.
//   - What an address takes from video is bounded over time, since a crowd behind a router gets its pages and stops, and a scraper does not.
type pageAllowance struct {
	bytes, writes *rate.Limiter
	line          *turn
	atFloor       atomic.Bool
	wire          atomic.Int64 // in kbit/s

	// By observedAt, the link had written so many bytes. Only observe has these.
	observedAt   time.Duration
	writtenBytes int64
}

func newPageAllowance(wire plan.Kbps) *pageAllowance {
	a := &pageAllowance{bytes: rate.NewLimiter(1, pagesBurstBytes), writes: rate.NewLimiter(pageWritesPerSecond, visitsPerSecond), line: newTurn()}
	a.set(wire, 0)
	return a
}

// observe takes in the link's use after each tick.
func (a *pageAllowance) observe(now time.Duration, use core.Use) {
	if now < a.observedAt+useWindow {
		return
	}
	used := plan.RateOf(int(use.WrittenBytes-a.writtenBytes), now-a.observedAt)
	if use.Overloaded {
		used = use.WireKbps
	}
	a.observedAt, a.writtenBytes = now, use.WrittenBytes
	a.set(use.WireKbps, used)
}

func (a *pageAllowance) set(wire, used plan.Kbps) {
	floor, idle := partOf(wire, pagesPercent), partOf(wire, filledPercent)-rate.Limit(used.Bytes(time.Second))
	a.atFloor.Store(idle < floor)
	a.wire.Store(int64(wire))
	a.bytes.SetLimit(max(floor, idle))
}

// await waits until a write of some cost may go to a caller. It fails if ctx ends before the write
// is first in line. fromVideo tells that the wire had no room for it, so the link's pace must allow for it.
func (a *pageAllowance) await(ctx context.Context, c *caller, cost int) (fromVideo bool, err error) {
	err = c.pageTurn.take(ctx, func() error {
		if owed := c.pagesPaidAt.Load(); a.atFloor.Load() && !sleep.For(ctx, a.charge(c, cost)) {
			c.pagesPaidAt.Store(owed) // it has taken nothing
			return ctx.Err()
		}
		return a.line.take(ctx, func() error {
			now := time.Now()
			time.Sleep(max(a.bytes.ReserveN(now, cost).DelayFrom(now), a.writes.ReserveN(now, 1).DelayFrom(now)))
			return nil
		})
	})
	return a.atFloor.Load(), err
}

// charge counts a write as taken from video, and tells how long it must wait for that. It needs the caller's turn.
func (a *pageAllowance) charge(c *caller, cost int) time.Duration {
	wire, now := plan.Kbps(a.wire.Load()), time.Now().UnixNano()
	lasting := float64(max(partOf(wire, pagesPercent)/lastingShare, commonBytesPerSecond))
	timeOf := func(bytes int) int64 { return int64(float64(bytes) / lasting * float64(time.Second)) }
	paidAt := max(c.pagesPaidAt.Load(), now)
	c.pagesPaidAt.Store(paidAt + timeOf(cost))
	return time.Duration(paidAt - now - timeOf(wire.Bytes(crowdTime)))
}

// hasRoom tells whether an address may have one more waiter, if all that have some share so many places equally.
func (a *pageAllowance) hasRoom(address *turn, places int64) bool {
	return (address.waiters.Load()+1)*a.line.waiters.Load() < places
}

// partOf is so many percent of a wire, in bytes a second.
func partOf(wire plan.Kbps, percent int) rate.Limit {
	return rate.Limit(max(wire, leastWire).Bytes(time.Second) * percent / 100)
}

// turn is a lock that serves its waiters in order, and that they can give up on.
type turn struct {
	held    chan struct{}
	waiters atomic.Int64 // with the one that holds it
}

func newTurn() *turn { return &turn{held: make(chan struct{}, 1)} }

func (t *turn) take(ctx context.Context, use func() error) error {
	t.waiters.Add(1)
	defer t.waiters.Add(-1)
	select {
	case t.held <- struct{}{}:
		defer func() { <-t.held }()
		return use()
	case <-ctx.Done():
		return ctx.Err()
	}
}
