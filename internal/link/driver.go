package link

import (
	"context"
	"sync"
	"time"

	core "github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/link/ledger"
	"github.com/kestrel-fabric/kestrel/internal/core/link/meter"
	"github.com/kestrel-fabric/kestrel/internal/record"
)

// conn is the way to one phone or stock player. None of its methods waits for it.
type conn interface {
	// send and poll close the connection if they fail. Whoever reads it then tells the core.
	send(core.Send)
	poll() (meter.Reading, error)
	close()
}

// driver gives the core its events and carries out its work.
//
// The lock is held only while the core thinks: never to encrypt, nor for a system call. One goroutine at a time does a
// round of work, which keeps each path's frames in order. It is the one that brought an event, since waking another
// would cost more than most rounds do. What comes up during a round is left to the timer's goroutine, so that no phone's
// reader is kept from its socket for long.
type driver struct {
	started time.Time // the zero of the link's clock
	timer   *time.Timer

	mu      sync.Mutex // guards the rest
	core    *core.Link
	working bool          // a round is under way
	again   bool          // and an event has come since it began
	timerAt time.Duration // 0 while the timer is not set

	readings []reading // the working goroutine's scratch
}

type reading struct {
	meter.Reading
	err error
}

func (l *link) now() time.Duration { return time.Since(l.started) }

// ask calls the core for something that gives it no work.
func ask[T any](l *link, question func(now time.Duration) T) T {
	l.mu.Lock()
	defer l.mu.Unlock()
	return question(l.now())
}

// tell gives the core an event, and sees to the work that comes of it.
func (l *link) tell(event func(now time.Duration)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	event(l.now())
	if l.again = l.working; l.working {
		return
	}
	l.working = true
	wake := l.round()
	if l.working = false; l.again {
		wake = l.now()
	}
	if l.timerAt == 0 || wake < l.timerAt { // a wake-up that comes too early does no harm
		l.timerAt = max(1, wake)
		l.timer.Reset(wake - l.now())
	}
}

// round needs the lock, and lets go of it for all I/O.
func (l *link) round() (wake time.Duration) {
	now := l.now()
	if polls := l.core.Polls(now); len(polls) > 0 {
		l.mu.Unlock()
		l.readings = l.readings[:0]
		for _, p := range polls {
			r, err := p.Conn.(conn).poll()
			l.readings = append(l.readings, reading{r, err})
		}
		l.mu.Lock()
		now = l.now()
		for i, r := range l.readings {
			if r.err == nil {
				l.core.Polled(now, polls[i], r.Reading)
			}
		}
	}
	work := l.core.Advance(now)
	l.mu.Unlock()
	defer l.mu.Lock()
	for _, send := range work.Sends {
		send.Path.Conn.(conn).send(send)
	}
	for _, p := range work.Closes {
		p.Conn.(conn).close()
	}
	for _, f := range work.Fetches {
		go func() {
			whole, _ := l.segments.Get(context.Background(), f.Ref, f.Stray) // every fetch has a time limit of its own
			l.tell(func(now time.Duration) { l.core.Fetched(now, f.Ref, whole) })
		}()
	}
	for _, slot := range work.Slots {
		l.record(slot)
	}
	return work.Wake
}

// run wakes the core when it has asked to be, until ctx ends.
func (l *link) run(ctx context.Context) {
	loop := l.node.Loop("the pump")
	defer loop.Rest()
	for venue := l.node.Venue(); ; loop.Turn() {
		select {
		case <-ctx.Done():
			return
		case <-l.timer.C:
		}
		if reloaded := l.node.Venue(); reloaded != venue {
			venue = reloaded
			l.tell(func(time.Duration) { l.core.Set(l.settle()) })
		}
		l.tell(func(time.Duration) {
			l.timerAt = 0
			l.core.Overhead(int(l.admission.unpaced.Swap(0)))
		})
	}
}

func (l *link) record(slot ledger.Slot) {
	l.metrics.sentBytes.Add(float64(slot.SentBytes))
	l.node.Records.Write(record.SlotOf(l.node.Name, time.Now().Add(slot.End-l.now()), slot))
}
