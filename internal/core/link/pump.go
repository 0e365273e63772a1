package link

import (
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

// hurry follows a new request. It runs the pump at once if a fan is waiting, or if the pump would sleep for long.
func (l *Link) hurry(now time.Duration) {
	l.hurried = l.hurried || l.pumpAt > now+leastSleep || l.pressed(now)
}

func (l *Link) pumpDue(now time.Duration) bool { return l.hurried || now >= l.pumpAt }

// pump sends video for as long as the wire's pace, the slot's budget and the paths' windows allow.
func (l *Link) pump(now time.Duration) {
	l.observe(now)
	wake := l.tickAt
	for {
		if l.ledger.Budget() <= 0 {
			wake = min(wake, l.ledger.SlotEnd())
			break
		}
		if !l.pacer.Open(now) {
			wake = min(wake, now+l.pacer.OpensIn())
			break
		}
		it := l.next(now)
		if it == nil {
			break
		}
		l.send(now, it.Value)
	}
	for _, p := range l.inFlight {
		if len(p.requests) > 0 {
			wake = min(wake, p.meter.NextPoll())
		}
	}
	least := leastSleep
	if l.pressed(now) {
		least = leastUrgentSleep
	}
	if wake = max(wake, now+least); now >= l.pumpAt || wake < l.pumpAt {
		l.pumpAt = wake
	}
	l.hurried = false
}

// pressed tells whether a fan is waiting.
func (l *Link) pressed(now time.Duration) bool {
	items := l.queue.Items()
	return len(items) > 0 && items[0].Urgent(now)
}

// spend counts bytes on the wire.
func (l *Link) spend(cost int) {
	l.pacer.Spend(cost)
	l.fill.Spend(cost)
}

// next picks the request to send from. It looks no further down the queue than it takes to fill the wire.
func (l *Link) next(now time.Duration) *schedule.Item[*request] {
	pace := l.pacer.Pace()
	unfilled := l.fill.Limit(now, pace)
	it := l.queue.Next(now, func(r *request) bool {
		path := &r.path.meter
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

// observe tells the pacer what the last polls found.
func (l *Link) observe(now time.Duration) {
	flight := meter.Flight{Liars: l.liars()}
	l.observed++
	l.inFlight = slices.DeleteFunc(l.inFlight, func(p *Path) bool {
		if p.inFlight = !p.closed && (p.meter.InFlight() > 0 || p.meter.Room() == 0); p.inFlight && p.viewer.observed != l.observed {
			p.viewer.observed = l.observed // one ticket is one witness
			flight.Add(&p.meter)
		}
		return !p.inFlight
	})
	pace := l.pacer.Pace()
	if l.pacer.Observe(now, l.drained, flight); l.pacer.Pace() > 2*pace { // phones still think that the link is slow
		l.notifyAll(now)
	}
	l.drained = 0
	l.ledger.Declare(now, l.declarable())
}

// send writes one frame of a request's bytes.
func (l *Link) send(now time.Duration, r *request) {
	p := r.path
	most := min(p.meter.Room(), l.ledger.Budget(), l.pacer.MostBytes(), maxChunkBytes)
	var chunks []proto.Message
	bytes := 0
	for r.pieces != 0 && bytes < most {
		offset, run := r.take(most - bytes)
		chunks, bytes = append(chunks, &proto.Chunk{ID: r.id, Offset: offset, Bytes: run}), bytes+len(run)
	}
	l.ledger.Spend(bytes)
	if r.item.Within(now) { // or a glutton could lower the booking by picking heavy segments
		l.booking.realBytes += bytes
		l.booking.nominalBytes += bytes * int(r.nominal()) / r.whole.Manifest.Bytes
	}
	l.queue.Sent(now, &r.item, bytes)
	if r.turn = now; r.pieces == 0 {
		r.drop()
		p.finished = p.stock
	}
	if !p.stock {
		bytes = sealed(proto.Size(chunks...))
	}
	l.spend(l.write(now, Send{p, chunks, bytes, r.whole.Manifest.Bytes}))
	p.watchFlight()
}

// Overhead counts bytes on the wire that carry no video. The caller adds those that it sends itself: handshakes and pages.
func (l *Link) Overhead(cost int) {
	l.spend(cost)
	l.booking.overheadBytes += cost
}
