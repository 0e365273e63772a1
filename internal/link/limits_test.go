package link

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/link/queue"
	"github.com/kestrel-fabric/kestrel/internal/plan"
	"github.com/kestrel-fabric/kestrel/internal/segment"
	"github.com/kestrel-fabric/kestrel/internal/wire"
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
		tick := heard[*wire.Tick](join(t, l, 99, "main"))[0]
		if tick.Backlog != 0 || tick.Slack != queue.MostSlack || tick.SpareKbps < benchKbps*9/10 {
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
			refused += len(heard[*wire.Refused](e))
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
			for !errors.Is(e.say(&wire.Report{}), errFlood) {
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

func (emptyShelf) Peek(segment.Ref) *segment.Whole { return nil }

func (s emptyShelf) Get(_ context.Context, ref segment.Ref) (*segment.Whole, error) {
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
