package edge

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	core "github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/link/ledger"
	"github.com/kestrel-fabric/kestrel/internal/core/link/meter"
	"github.com/kestrel-fabric/kestrel/internal/net/rawsock"
	"github.com/kestrel-fabric/kestrel/internal/record"
)

// conn is the way to one phone or stock player. Its methods need the link's lock, and none of them waits for the peer.
type conn interface {
	// If send fails, so does the next poll.
	send(core.Send)
	poll() (meter.Reading, error)
	close()
}

// driver gives the core its events and carries out its work.
//
// Waking a thread costs more than most messages do. So a phone has no goroutine, and its socket wakes nothing. One
// goroutine runs on a tick: it reads the sockets that have bytes, and writes each path's frame in one system call. It holds
// the lock throughout, which is safe because nothing in a tick can wait. Other goroutines only leave events for the next tick.
type driver struct {
	started time.Time // the zero of the link's clock
	writes  int       // to phones' sockets in this slot; only run's goroutine has it

	mu      sync.Mutex // guards the rest, and every conn
	core    *core.Link
	poller  rawsock.Poller
	phones  map[rawsock.FD]*webSocket
	scratch []byte // for a record that is being filled
}

func (l *link) now() time.Duration { return time.Since(l.started) }

// tell gives the core an event.
func (l *link) tell(event func(now time.Duration)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	event(l.now())
}

// ask is tell for a call that has an answer.
func ask[T any](l *link, question func(now time.Duration) T) (answer T) {
	l.tell(func(now time.Duration) { answer = question(now) })
	return answer
}

// run ticks until ctx ends. It then hangs up on the phones, and goes on until the slot has ended and been recorded, so that
// the next life's first slot does not overlap it.
func (l *link) run(ctx context.Context) {
	loop := l.node.Loop("the loop that sends video")
	defer loop.Rest()
	ticker := time.NewTicker(core.TickEvery)
	defer ticker.Stop()
	for venue, every := l.node.Venue(), core.TickEvery; ; loop.Turn() {
		<-ticker.C
		if reloaded := l.node.Venue(); reloaded != venue {
			venue = reloaded
			l.tell(func(time.Duration) { l.core.Set(l.settle()) })
		}
		stopping := ctx.Err() != nil
		if stopping {
			l.tell(l.hangUp)
		}
		var slots []ledger.Slot
		var overloaded bool
		l.tell(func(began time.Duration) {
			slots = l.tick()
			took := l.now() - began
			l.core.Took(took)
			overloaded = l.core.Overloaded()
			l.pages.observe(began, l.core.Use())
			// After a long tick the next is not taken at once, or parts and plans would never be read.
			if next := l.core.NextTick(); next != every || took > 4*core.TickEvery {
				every = next
				ticker.Reset(every)
			}
		})
		l.admission.tick(overloaded)
		for _, slot := range slots {
			l.tell(l.endLapsedPaths)
			l.metrics.sentBytes.Add(float64(slot.SentBytes))
			line := record.SlotOf(l.node.Name, l.node.Records.Seconds(l.started.Add(slot.End)), slot)
			line.Writes, l.writes = l.writes, 0
			l.node.Records.Write(line)
		}
		if stopping && len(slots) > 0 {
			return
		}
	}
}

func (l *link) hangUp(time.Duration) {
	for _, w := range l.phones {
		l.core.Closed(w.path)
	}
}

// tick returns the slots that have ended. The process may be stopped at any point in it, so whatever comes from a socket is
// dated after it has been read.
func (l *link) tick() []ledger.Slot {
	for _, fd := range l.poller.Ready() {
		w := l.phones[fd]
		if err := w.read(); err != nil {
			l.core.Closed(w.path)
			if errors.Is(err, core.ErrFlood) {
				l.metrics.floods.Inc()
			}
		}
	}
	now := l.now()
	for _, ref := range l.store.Advance(now) {
		l.core.Grown(now, ref)
	}
	l.core.Overhead(int(l.admission.unpaced.Swap(0)))
	for _, p := range l.core.Polls(now) {
		if reading, err := p.Conn.(conn).poll(); err == nil {
			l.core.Polled(l.now(), p, reading)
		} else {
			l.core.Closed(p)
		}
	}
	work := l.core.Advance(l.now())
	for _, send := range work.Sends {
		send.Path.Conn.(conn).send(send)
	}
	for _, p := range work.Closes {
		p.Conn.(conn).close()
	}
	return slices.Clone(work.Slots)
}
