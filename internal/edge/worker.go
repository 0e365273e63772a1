package edge

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	coreedge "github.com/kestrel-fabric/kestrel/internal/core/edge"
	core "github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/link/ledger"
	"github.com/kestrel-fabric/kestrel/internal/core/link/pathrate"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/edge/cache"
	"github.com/kestrel-fabric/kestrel/internal/net/rawsock"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// conn is the way to one phone or stock player. Its methods need its worker's lock, and none of them waits for the peer.
type conn interface {
	// If send fails, so does the next poll.
	send(core.Send)
	poll() (pathrate.Reading, error)
	close()
}

// worker gives some links their events and carries out their work.
//
// Waking a thread costs more than most messages do. So a phone has no goroutine, and its socket wakes nothing. One
// goroutine runs on a tick: it reads the sockets that have bytes, and writes each path's frame in one system call. It holds
// the lock throughout, which is safe because nothing in a tick can wait. Other goroutines only leave events for the next tick.
type worker struct {
	*edge
	index  int
	inbox  inbox
	roused chan struct{}
	// resting says that it has no links, and ticks only as slots end. The first worker never rests, since its lateness is that of the edge.
	resting atomic.Bool
	took    atomic.Int64 // the time of its ticks since the links were last dealt
	watched atomic.Int64 // how many phones it has
	thrifty atomic.Bool

	mu       sync.Mutex // guards the rest, and every conn of its links
	core     *coreedge.Worker
	view     cache.View
	links    map[plan.LinkID]*link // at least those of core
	poller   rawsock.Poller
	phones   map[rawsock.FD]*webSocket
	locateAt time.Duration // when next to look up its phones
	scratch  []byte        // for a message's fields
}

// inbox has the events that wait for the next tick.
type inbox struct {
	mu     sync.Mutex
	events []func(now time.Duration)
}

func (b *inbox) add(event func(now time.Duration)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.events = append(b.events, event)
}

func (b *inbox) take() (events []func(now time.Duration)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	events, b.events = b.events, nil
	return events
}

func newWorker(e *edge, index int) *worker {
	view := e.store.View(index)
	config := coreedge.Config{Edge: e.id, Ladder: e.node.Venue().Ladder, Store: view}
	w := &worker{
		edge: e, index: index, roused: make(chan struct{}, 1), view: view, core: coreedge.NewWorker(e.now(), config, e.settings()),
		links: map[plan.LinkID]*link{}, phones: map[rawsock.FD]*webSocket{},
	}
	w.resting.Store(index > 0)
	return w
}

func (e *edge) settings() coreedge.Settings {
	v := e.node.Venue()
	return coreedge.Settings{Topology: e.node.Topology(), BookPercent: v.BookPercent, LiveDelay: v.LiveDelay()}
}

// tell gives the worker's core an event.
func (w *worker) tell(event func(now time.Duration)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.index > 0 && w.core.Rest(w.now()) {
		w.hearOfParts(w.now()) // its view is stale
	}
	if event(w.now()); len(w.core.Links()) > 0 {
		w.rouse()
	}
}

// rouse ends any rest.
func (w *worker) rouse() {
	if w.resting.Load() {
		select {
		case w.roused <- struct{}{}:
		default:
		}
	}
}

func (w *worker) hearOfParts(now time.Duration) {
	for _, ref := range w.view.Advance(now) {
		w.core.Grown(now, ref)
	}
}

func (w *worker) watch(phone *webSocket) error {
	err := w.poller.Add(phone.fd)
	if err == nil {
		w.phones[phone.fd] = phone
	}
	return err
}

func (w *worker) unwatch(fd rawsock.FD) {
	delete(w.phones, fd)
	w.poller.Remove(fd)
}

// endedSlot is one link's.
type endedSlot struct {
	ledger.Slot
	link   *link
	writes int
}

// run ticks until ctx ends. It then hangs up on the phones, and goes on until the slot has ended and been recorded, so that
// the next life's first slot does not overlap it.
func (w *worker) run(ctx context.Context) {
	loop := w.node.Loop("the loop that sends video")
	defer loop.Rest()
	due := time.NewTimer(core.TickEvery)
	defer due.Stop()
	var settled *venue.Venue
	for slot, over := w.now()/plan.Slot, false; !over; loop.Turn() {
		select {
		case <-due.C:
		case <-w.roused:
		}
		var slots []endedSlot
		w.handshakes.seize()
		w.tell(func(began time.Duration) {
			if v := w.node.Venue(); v != settled {
				settled = v
				w.settle()
			}
			w.resting.Store(w.index > 0 && len(w.core.Links()) == 0) // before the inbox is read, so that a later event rouses it
			for _, event := range w.inbox.take() {
				event(w.now())
			}
			w.watched.Store(int64(len(w.phones)))
			turned, stopping := began/plan.Slot > slot, ctx.Err() != nil
			if slot, over = began/plan.Slot, turned && stopping; turned || stopping {
				w.endPaths(stopping)
			}
			w.followRoams(began)
			slots = w.tick()
			took := w.now() - began
			w.took.Add(int64(took))
			w.core.Governor.Took(took)
			w.thrifty.Store(w.core.Governor.Thrifty())
			w.resting.Store(w.resting.Load() && len(w.core.Links()) == 0)
			pause := w.untilTick(began, took)
			if w.handshakes.release(time.Now()) {
				pause = max(pause, min(took, longestYield))
			}
			due.Reset(pause)
		})
		for _, s := range slots {
			w.record(s)
		}
		if records := w.node.Records; records != nil {
			w.slots.Passed(records, w, len(w.workers), records.Seconds(w.started.Add(slot*plan.Slot)))
		}
	}
}

// untilTick keeps all workers to one beat. Go wakes a spare thread with each that it needs, and one worker's spare then serves the next.
func (w *worker) untilTick(began, took time.Duration) time.Duration {
	every := w.core.Governor.NextTick()
	if w.resting.Load() {
		every = plan.Slot
	} else if took > 4*core.TickEvery { // the next is not taken at once, or parts and plans would never be read
		return every
	}
	return every - began%every - took
}

func (w *worker) settle() {
	w.core.Set(w.settings())
	w.locateAt = 0
	for _, l := range w.links {
		l.settle()
	}
}

// endPaths closes all, or else those whose tickets are no longer good. A phone that dials again is told why.
func (w *worker) endPaths(all bool) {
	now := time.Now()
	for _, phone := range w.phones {
		if all {
			phone.parting.until = 0 // the fan has not left
		}
		if all || !w.node.Keys.Honours(phone.pass, now) {
			phone.core.Closed(phone.path)
		}
	}
}

// tick returns the slots that have ended. The process may be stopped at any point in it, so whatever comes from a socket is
// dated after it has been read.
func (w *worker) tick() (slots []endedSlot) {
	for _, fd := range w.poller.Ready() {
		phone := w.phones[fd]
		if err := phone.read(); err != nil {
			phone.core.Closed(phone.path)
			if errors.Is(err, core.ErrFlood) {
				w.metrics.floods.Inc()
			}
		}
	}
	w.hearOfParts(w.now())
	now := w.now()
	ticks := w.core.Begin(now)
	for _, c := range w.core.Links() {
		if !c.Due(now) {
			continue
		}
		l, began := w.links[c.ID], w.now()
		for _, slot := range w.serve(l, c, ticks) {
			slots, l.writes = append(slots, endedSlot{slot, l, l.writes}), 0
		}
		l.took.Add(int64(w.now() - began))
	}
	return slots
}

// serve is one link's part of a tick.
func (w *worker) serve(l *link, c *core.Link, ticks pathrate.Ticks) []ledger.Slot {
	c.Overhead(int(l.admission.unpaced.Swap(0)))
	for _, p := range c.Polls(w.now()) {
		if reading, err := p.Conn.(conn).poll(); err == nil {
			c.Polled(w.now(), p, reading)
		} else {
			c.Closed(p)
		}
	}
	now := w.now()
	work := c.Advance(now, ticks)
	for _, send := range work.Sends {
		send.Path.Conn.(conn).send(send)
	}
	for _, p := range work.Closes {
		p.Conn.(conn).close()
	}
	l.pages.observe(now, c.Use())
	l.admission.overloaded.Store(c.Governor.Overloaded())
	return work.Slots
}

func (w *worker) record(s endedSlot) {
	w.metrics.sentBytes.Add(float64(s.SentBytes))
	if records := w.node.Records; records != nil {
		network := w.node.Topology()
		line := record.SlotOf(w.node.Name, w.node.Venue().LinkName(network.Whole(s.link.id)), records.Seconds(w.started.Add(s.End)), s.Slot)
		line.Writes = s.writes
		w.slots.Write(records, network.Link(s.link.id), line)
	}
}
