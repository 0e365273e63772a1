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
	// leastWitnesses is how many phones may well be slow at once, however few a link has.
	leastWitnesses = 3
)

// hurry follows a new request. It runs the pump at once if a fan is waiting, or if the pump would sleep for long.
func (l *Link) hurry(now time.Duration) {
	l.hurried = l.hurried || l.pumpAt > now+leastSleep || l.pressed(now)
}

func (l *Link) pumpDue(now time.Duration) bool { return l.hurried || now >= l.pumpAt }

// pump sends video for as long as the wire's pace, the slot's budget and the sockets allow.
func (l *Link) pump(now time.Duration) {
	l.wire.Begin(now, l.pumpAt)
	wake := l.tickAt
	for {
		it, fill := l.next(now)
		if it == nil {
			l.wire.End(false, fill)
			break
		}
		if spent := l.ledger.Budget() <= 0; spent || !l.wire.Open(now) {
			if l.wire.End(true, fill); spent {
				wake = min(wake, l.ledger.SlotEnd())
			} else {
				wake = min(wake, now+l.wire.OpensIn())
			}
			break
		}
		l.send(now, it.Value)
	}
	l.inFlight = slices.DeleteFunc(l.inFlight, func(p *Path) bool {
		if p.inFlight = !p.closed && (p.meter.Pending() > 0 || p.meter.Room() == 0); p.inFlight && len(p.requests) > 0 {
			wake = min(wake, p.meter.NextPoll())
		}
		return !p.inFlight
	})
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

// next picks the request to send from, and sums up the paths in use ahead of it. Unless a fan is waiting, it looks no
// further down the queue than it takes to fill the wire.
func (l *Link) next(now time.Duration) (*schedule.Item[*request], meter.Fill) {
	fill := l.wire.Fill(l.liars())
	l.fills++
	it := l.queue.Next(now, func(r *request) bool {
		if r.whole == nil || fill.Full && !r.item.Urgent(now) {
			return false
		}
		if r.path.meter.Room() > 0 {
			return true
		}
		if v := r.path.viewer; v.fill != l.fills {
			v.fill = l.fills
			fill.Add(&r.path.meter)
		}
		return false
	})
	return it, fill
}

// witnessed tells whether more viewers are waiting for bytes than could all be lying.
func (l *Link) witnessed() bool {
	waiting := map[*viewer]bool{}
	for _, it := range l.queue.Items() {
		waiting[it.Value.path.viewer] = true
	}
	return len(waiting) > max(l.liars(), leastWitnesses)
}

// send writes one frame of a request's bytes.
func (l *Link) send(now time.Duration, r *request) {
	p := r.path
	most := min(p.meter.Room(), l.ledger.Budget(), l.wire.MostBytes(), maxChunkBytes)
	var chunks []proto.Message
	bytes := 0
	for r.pieces != 0 && bytes < most {
		offset, run := r.take(most - bytes)
		chunks, bytes = append(chunks, &proto.Chunk{ID: r.id, Offset: offset, Bytes: run}), bytes+len(run)
	}
	l.ledger.Spend(bytes)
	if r.item.Within(now) { // or a glutton could lower the booking by picking heavy segments
		l.wire.Weigh(bytes, bytes*int(r.nominal())/r.whole.Manifest.Bytes)
	}
	l.queue.Sent(now, &r.item, bytes)
	if r.turn = now; r.pieces == 0 {
		r.drop()
		p.finished = p.stock
	}
	if !p.stock {
		bytes = sealed(proto.Size(chunks...))
	}
	l.wire.Video(l.write(now, Send{Path: p, Messages: chunks, Bytes: bytes, SegmentBytes: r.whole.Manifest.Bytes}))
	p.watchFlight()
}

// Overhead counts bytes on the wire that carry no video. The caller adds those that it sends itself: handshakes and pages.
func (l *Link) Overhead(cost int) { l.wire.Overhead(cost) }
