package link

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/meter"
	"github.com/kestrel-fabric/kestrel/internal/core/link/schedule"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

const (
	// maxChunkBytes fills four TLS records, with room for the headers.
	maxChunkBytes = 64<<10 - 256
	// Each run of the pump should be worth its wake-up, so it sleeps at least this long: less while a fan waits.
	leastSleep, leastUrgentSleep = 4 * time.Millisecond, 2 * time.Millisecond
)

// run drives the link by its timer until ctx ends.
func (l *link) run(ctx context.Context) {
	loop := l.node.Loop("the pump")
	defer loop.Rest()
	for {
		select {
		case <-ctx.Done():
			l.lock()
			defer l.mu.Unlock()
			for s := range l.sessions {
				s.close()
			}
			return
		case <-l.timer.C:
		}
		now := l.lock()
		l.timerAt = 0
		if now >= l.choresAt {
			l.choresAt = now + choresEvery
			l.chores(now)
		}
		l.pump(now)
		l.mu.Unlock()
		loop.Turn()
	}
}

// pump sends video for as long as the wire's pace, the slot's budget and the paths' windows allow.
func (l *link) pump(now time.Duration) {
	l.observe(now)
	wake := l.choresAt
	for {
		if l.ledger.Budget() <= 0 {
			wake = min(wake, l.ledger.SlotEnd())
			break
		}
		if !l.wire.Open(now) {
			wake = min(wake, now+l.wire.OpensIn())
			break
		}
		it := l.next(now)
		if it == nil {
			break
		}
		l.send(now, it.Value)
	}
	for _, s := range l.inFlight {
		if len(s.requests) > 0 {
			wake = min(wake, s.path.NextPoll())
		}
	}
	least := leastSleep
	if l.pressed(now) {
		least = leastUrgentSleep
	}
	if wake = max(wake, now+least); l.timerAt == 0 || wake < l.timerAt {
		l.timerAt = wake
		l.timer.Reset(wake - l.now())
	}
}

// pressed tells whether a fan is waiting.
func (l *link) pressed(now time.Duration) bool {
	items := l.queue.Items()
	return len(items) > 0 && items[0].Urgent(now)
}

// spend counts bytes on the wire.
func (l *link) spend(cost int) {
	l.wire.Spend(cost)
	l.fill.Spend(cost)
}

// next picks the request to send from. It looks no further down the queue than it takes to fill the wire.
func (l *link) next(now time.Duration) *schedule.Item[*request] {
	pace := l.wire.Pace()
	unfilled := l.fill.Limit(now, pace)
	it := l.queue.Next(now, func(r *request) bool {
		path := &r.session.path
		if r.whole == nil || unfilled <= 0 && !r.item.Urgent(now) {
			return false
		}
		if path.Room() > 0 {
			return true
		}
		if path.Flowing() {
			unfilled -= min(path.Kbps(), pace/4)
		}
		return false
	})
	if it == nil && unfilled > 0 {
		l.fill.Idle(now)
	}
	return it
}

// observe polls the paths that are due, and tells the wire's meter what it found.
func (l *link) observe(now time.Duration) {
	flight := meter.Flight{Liars: l.liars()}
	l.observed++
	l.inFlight = slices.DeleteFunc(l.inFlight, func(s *session) bool {
		if !s.closed && now >= s.path.NextPoll() {
			s.poll(now)
		}
		if s.inFlight = !s.closed && (s.path.InFlight() > 0 || s.path.Room() == 0); s.inFlight && s.viewer.observed != l.observed {
			s.viewer.observed = l.observed // one ticket is one witness
			flight.Add(&s.path)
		}
		return !s.inFlight
	})
	pace := l.wire.Pace()
	if l.wire.Observe(now, l.drained, flight); l.wire.Pace() > 2*pace { // phones still think that the link is slow
		l.tickAll(now)
	}
	l.drained = 0
	l.ledger.Declare(now, l.declarable())
}

// send writes one frame of a request's bytes.
func (l *link) send(now time.Duration, r *request) {
	s := r.session
	most := min(s.path.Room(), l.ledger.Budget(), l.wire.MostBytes(), maxChunkBytes)
	frame, bytes := l.frame[:0], 0
	for r.pieces != 0 && bytes < most {
		offset, run := r.take(most - bytes)
		frame = proto.Append(frame, &proto.Chunk{ID: r.id, Offset: offset, Bytes: run})
		bytes += len(run)
	}
	l.ledger.Spend(bytes)
	if r.item.Within(now) { // or a glutton could lower the booking by picking heavy segments
		l.booking.realBytes += bytes
		l.booking.nominalBytes += bytes * int(r.nominal()) / r.whole.Manifest.Bytes
	}
	l.queue.Sent(now, &r.item, bytes)
	if r.turn = now; r.pieces == 0 {
		r.drop()
	}
	l.spend(s.write(now, frame))
	s.watchFlight()
}

// chatter counts bytes on the wire that carry no video.
func (l *link) chatter(cost int) {
	l.spend(cost)
	l.booking.chatterBytes += cost
}
