package link

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/schedule"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

func TestFalseDeadlinesDoNotHoldUpATap(t *testing.T) {
	for _, due := range []time.Duration{-time.Hour, 400 * time.Millisecond} {
		onBench(t, benchNode(t), func(t *testing.T, l *link) {
			govern(t, l, 2, 2)
			for id := range plan.ViewerID(2) {
				join(t, l, id, "main").ask(1, 2, due) // 0.8 s of the wire together
				join(t, l, id, "main").ask(1, 2, due)
			}
			time.Sleep(500 * time.Millisecond)
			tap := join(t, l, 99, "main")
			tap.ask(1, 0, 0)
			if time.Sleep(400 * time.Millisecond); tap.got() != 200_000 {
				t.Errorf("behind deadlines of %v the tap has %d bytes", due, tap.got())
			}
		})
	}
}

func TestPhonesThatNeverReadDoNotMakeALinkLookBusy(t *testing.T) {
	onBench(t, benchNode(t), func(t *testing.T, l *link) {
		govern(t, l, 5, 2)
		for id := range plan.ViewerID(5) {
			e := join(t, l, id, "main")
			e.with(func() { e.deaf = true })
			e.ask(1, 2, -time.Hour)
			e.ask(2, 0, -time.Hour)
			e.ask(3, 2, 2*time.Second)
		}
		time.Sleep(time.Second)
		tick := heard[*proto.Tick](join(t, l, 99, "main"))[0]
		if tick.Backlog != 0 || tick.Slack != schedule.MostSlack || tick.SpareKbps < benchKbps*9/10 {
			t.Errorf("an idle link says %+v", tick)
		}
	})
}

func TestARequestDoesNotHoldItsSegmentForever(t *testing.T) {
	onBench(t, benchNode(t), func(t *testing.T, l *link) {
		govern(t, l, 30, 0)
		var ears []*ear
		for id := range plan.ViewerID(30) { // 12 s of the wire
			ears = append(ears, join(t, l, id, "main"))
			ears[id].ask(1, 1, time.Hour)
		}
		time.Sleep(requestLife + time.Second)
		l.lock()
		defer l.mu.Unlock()
		refused := 0
		for _, e := range ears {
			refused += len(heard[*proto.Refused](e))
		}
		if left := len(l.queue.Items()); left > 0 || refused == 0 {
			t.Errorf("%d requests are left, and %d were refused", left, refused)
		}
	})
}

func TestReconnectingEarnsNoMessages(t *testing.T) {
	onBench(t, benchNode(t), func(t *testing.T, l *link) {
		taken := 0
		for range 10 {
			e := join(t, l, 1, "main")
			for !errors.Is(e.say(&proto.Report{}), errFlood) {
				taken++
			}
			e.session.end()
			time.Sleep(time.Second)
		}
		if most := (messageBurst + 10*messagesPerSecond) / 2; taken > most {
			t.Errorf("%d reports were taken, and %d allowed", taken, most)
		}
	})
}

// emptyShelf counts the segments that it is asked to fetch.
type emptyShelf struct {
	shelf
	fetches *atomic.Int32
}

func (emptyShelf) Peek(media.Ref) *media.Whole { return nil }

func (s emptyShelf) Get(_ context.Context, ref media.Ref) (*media.Whole, error) {
	s.fetches.Add(1)
	return s.shelf.Peek(ref), nil
}

func TestRungsAboveTheGrantShareOneSmallBudgetOfFetches(t *testing.T) {
	onBench(t, benchNode(t), func(t *testing.T, l *link) {
		var granted, stray atomic.Int32
		l.lock()
		l.supply, l.aside = emptyShelf{fetches: &granted}, emptyShelf{fetches: &stray}
		l.mu.Unlock()
		govern(t, l, 20, 1)
		for id := range plan.ViewerID(20) {
			e := join(t, l, id, "main")
			e.ask(1, l.ladder.Top(), time.Second)
			e.ask(2, 1, time.Second)
		}
		if time.Sleep(time.Second); granted.Load() != 20 || stray.Load() != 8 {
			t.Errorf("%d fetches were within grants, and %d above", granted.Load(), stray.Load())
		}
	})
}

// fetch takes one segment on a connection of its own, and tells whether it came in time.
func fetch(t *testing.T, l *link, id plan.ViewerID, rung plan.Rung, within time.Duration) bool {
	e := join(t, l, id, "main")
	defer e.session.end()
	e.ask(1, rung, 0)
	whole := len(shelf{}.Peek(media.Ref{Feed: "main", Rung: rung}).Bytes)
	for until := time.Now().Add(within); e.got() < whole && time.Now().Before(until); {
		time.Sleep(10 * time.Millisecond)
	}
	return e.got() == whole
}

// The link is idle, and the ticket never has two connections at once. At this rung the entitlement alone carries 1.75
// players, and the wire eleven.
func TestARowThatTakesTurnsOnOneTicketGetsOneShare(t *testing.T) {
	onBench(t, benchNode(t), func(t *testing.T, l *link) {
		govern(t, l, 1, 0)
		const turns = 60
		got := 0
		for until := time.Now().Add(turns * plan.SegmentTime); time.Now().Before(until); {
			if fetch(t, l, 0, 0, plan.SegmentTime) {
				got++
			}
		}
		if most := turns*7/4 + 20; got > most || got < turns {
			t.Errorf("the ticket got %d segments while one screen plays %d", got, turns)
		}
	})
}

func TestRestingUntilForgottenEarnsNoIdleCapacity(t *testing.T) {
	onBench(t, benchNode(t), func(t *testing.T, l *link) {
		govern(t, l, 1, 0)
		got, began := 0, time.Now()
		for range 10 {
			for fetch(t, l, 0, 0, 200*time.Millisecond) && got < 1000 {
				got++
			}
			time.Sleep(6 * time.Second) // which pays back the entitlement
		}
		if played := int(time.Since(began) / plan.SegmentTime); got > played*7/4+24 {
			t.Errorf("the ticket got %d segments while one screen plays %d", got, played)
		}
	})
}

// The player has a grant of the lowest rung, and takes segments five times as long, which need 0.44 s of the wire.
func TestOnePlayerAboveItsGrantIsNeverHeldBackOnAnIdleLink(t *testing.T) {
	onBench(t, benchNode(t), func(t *testing.T, l *link) {
		govern(t, l, 1, 0)
		for i := range 60 {
			next := time.Now().Add(plan.SegmentTime)
			if !fetch(t, l, 0, 2, 600*time.Millisecond) {
				t.Fatalf("segment %d was held back", i)
			}
			if i >= 20 { // until then it probes every rung, and fills its buffer
				time.Sleep(time.Until(next))
			}
		}
	})
}
