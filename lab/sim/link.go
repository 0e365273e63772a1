package sim

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/link/meter"
	"github.com/kestrel-fabric/kestrel/internal/core/link/segstore"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
	"github.com/kestrel-fabric/kestrel/lab/sim/network"
)

// linkNode does for a link's cores what package link does.
type linkNode struct {
	process
	id      plan.LinkID
	wire    *network.Wire
	told    plan.Kbps
	corrupt bool
	linkMemory
}

type linkMemory struct {
	core        *link.Link
	cache       *segstore.Store
	wake, batch *alarm
	conns       []*linkConn
	lines       []*line // by controller; nil where there is none
	heard       int     // of the world's films
	informed    bool
}

func newLink(w *world, id plan.LinkID) *linkNode {
	given := w.scenario.Links[id]
	l := &linkNode{id: id, told: given.Kbps}
	l.wire = network.NewWire(&w.Clock, w.random, given.Kbps, network.Weather{
		RoundTrip: scenario.Duration(2 * given.DelayMs / 1000), Jitter: scenario.Duration(given.JitterMs / 1000), Loss: given.LossPercent / 100,
	})
	l.launch(w, given.ID, l.begin, l.end)
	return l
}

func (l *linkNode) settings() link.Settings {
	return link.Settings{Kbps: l.told, BookPercent: venue.Default().BookPercent}
}

func (l *linkNode) begin() {
	ladder := l.scenario.Ladder
	l.linkMemory = linkMemory{
		cache: segstore.New(ladder, venue.Default().CacheMB<<20), lines: make([]*line, len(l.controllers)),
		wake: l.newAlarm(l.work), batch: l.newAlarm(l.sendBatch),
	}
	l.core = link.New(0, link.Config{ID: l.id, Ladder: ladder, Segments: l, Seed: l.random.Uint64()}, l.settings())
	l.promises.started(l)
	l.batch.set(l.core.BatchDue())
	l.every(segstore.TidyEvery, func() {
		l.cache.Tidy(l.date())
		l.fetch()
	})
	for i := range l.controllers {
		l.dial(i)
	}
	l.work()
}

func (l *linkNode) end() {
	for _, c := range slices.Clone(l.conns) {
		c.close()
	}
	for _, line := range l.lines {
		if line != nil {
			line.closeAtLink()
		}
	}
}

func (l *linkNode) setRate(kbps plan.Kbps, silent bool) {
	if l.wire.Kbps = kbps; !silent {
		l.told = kbps
		l.run(l.life, func() { l.core.Set(l.settings()) })
	}
}

// work follows every event of the core's.
func (l *linkNode) work() {
	now := l.clock()
	for _, p := range l.core.Polls(now) {
		l.core.Polled(now, p, p.Conn.(*linkConn).socket.Info())
	}
	work := l.core.Advance(now)
	l.promises.worked(l, now, work)
	for _, send := range work.Sends {
		for _, m := range send.Messages {
			if chunk, ok := m.(*proto.Chunk); ok && l.corrupt {
				chunk.Bytes = l.contents.altered(chunk.Bytes, l.random)
			}
		}
		socket := send.Path.Conn.(*linkConn).socket
		if send.Restart {
			socket.Restart()
		}
		socket.Write(send.Messages, send.Bytes)
	}
	for _, p := range work.Closes {
		p.Conn.(*linkConn).close()
	}
	for _, f := range work.Fetches {
		if !l.cache.Fetch(f.Ref) {
			l.later(0, func() { l.fetched(f.Ref, nil) })
		}
	}
	for _, slot := range work.Slots {
		l.log.Write(record.SlotOf(l.name, began.Add(l.trueTime(slot.End)), slot))
	}
	l.fetch()
	l.wake.set(work.Wake)
}

// Informed implements link.Segments.
func (l *linkNode) Informed() bool { return l.informed }

// Listing implements link.Segments.
func (l *linkNode) Listing(name string) media.Listing { return l.cache.Listing(l.date(), name) }

// Use implements link.Segments.
func (l *linkNode) Use(ref media.Ref, stray bool) *media.Whole {
	return l.cache.Use(l.date(), ref, !stray)
}

// hear takes in an origin's news.
func (l *linkNode) hear(o *origin) {
	for l.informed = true; l.heard < o.published; l.heard++ {
		f := l.films[l.heard]
		l.cache.Describe(l.date(), o.name, f.Description)
		if l.cache.Announce(l.date(), f.Announcement) {
			l.core.Published(l.clock(), f.Description.Feed)
		}
	}
	l.work()
}

// fetch carries out what the cache has asked for. With no origin in reach a fetch fails, after a while.
func (l *linkNode) fetch() {
	for _, want := range l.cache.Fetches() {
		whole, took := l.contents.signed(want.Ref), 4*backhaulTime+relayKbps.Time(want.Bytes)
		if !slices.ContainsFunc(l.origins, func(o *origin) bool { return o.reaches(l) }) {
			whole, took = nil, plan.Slot
		}
		l.later(took, func() {
			if !l.cache.Fetched(l.date(), want.Ref, whole) {
				whole = nil
			}
			l.fetched(want.Ref, whole)
		})
	}
}

func (l *linkNode) fetched(ref media.Ref, whole *media.Whole) {
	l.core.Fetched(l.clock(), ref, whole)
	l.work()
}

// linkConn is a link's end of a phone's connection.
type linkConn struct {
	node   *linkNode
	life   int // of the link, from the SYN on
	socket *network.Socket
	viewer plan.ViewerID
	path   *link.Path // nil until the Hello
}

// Received implements network.Handler. The kernel answers a SYN whether or not the process is paused.
func (c *linkConn) Received(frame any) {
	l := c.node
	switch {
	case c.path != nil:
		l.jumble(c.life, c.socket, func() { c.read(frame) })
	case frame != syn:
		l.run(c.life, func() { c.read(frame) })
	case l.alive():
		c.life, l.conns = l.life, append(l.conns, c)
		synAck.write(c.socket)
	default:
		c.socket.Close()
	}
}

func (c *linkConn) read(frame any) {
	l, now := c.node, c.node.clock()
	answer := func(step handshake) {
		step.write(c.socket)
		l.core.Overhead(meter.Cost(handshakeBytes[step]))
	}
	switch frame := frame.(type) {
	case handshake:
		answer(serverHello)
		return
	case []string:
		answer(switching)
		greeting := decode(proto.Greeting(frame))
		hello := greeting[0].(*proto.Hello)
		l.core.Shown(now, c.viewer, hello.Ticket)
		c.path = l.core.Open(now, c.viewer, hello.Stamp, c, greeting[1:]...)
	case []byte:
		_ = l.core.Receive(now, c.path, decode(frame)...) // a flood is among the Closes
	}
	l.work()
}

// Reset implements network.Handler.
func (c *linkConn) Reset() {
	l := c.node
	l.run(c.life, func() {
		if c.close(); c.path != nil {
			l.core.Closed(l.clock(), c.path)
			l.work()
		}
	})
}

func (c *linkConn) close() {
	c.socket.Close()
	c.node.conns = slices.DeleteFunc(c.node.conns, func(other *linkConn) bool { return other == c })
}

// handshake is a step on the way to a WebSocket. The phone and the link take turns. The upgrade is sent as its
// subprotocols, which hold the greeting.
type handshake int

const (
	syn handshake = iota
	synAck
	clientHello
	serverHello
	upgrade
	switching
)

var handshakeBytes = [...]int{syn: 1, synAck: 1, clientHello: 1500, serverHello: 2300, upgrade: 300, switching: 150}

func (h handshake) write(s *network.Socket) { s.Write(h, handshakeBytes[h]) }

func decode(frame []byte) (messages []proto.Message) {
	err := proto.Each(frame, func(m proto.Message) error {
		messages = append(messages, m)
		return nil
	})
	if err != nil {
		panic(err) // the frame was made here
	}
	return messages
}

func (l *linkNode) sendBatch() {
	now := l.clock()
	frame, roster := proto.Append(nil, l.core.Batch(now)), l.core.Roster(now)
	for _, line := range l.lines {
		if line != nil {
			line.sendBatch(frame, roster)
		}
	}
	l.batch.set(l.core.BatchDue())
}

func (l *linkNode) control(m proto.Message) {
	now := l.clock()
	err := l.core.Control(now, m)
	if part, ok := m.(*proto.Part); ok && err == nil {
		l.promises.accepted(l, part)
		age := max(0, now-part.Born)
		l.log.Write(record.Accepted{T: l.seconds(l.Now), Link: l.name, Epoch: part.ID.Epoch, Slot: part.ID.Slot, AgeMs: milliseconds(age)})
	}
	l.batch.set(l.core.BatchDue())
	l.work()
}

func milliseconds(d time.Duration) float64 { return d.Seconds() * 1000 }
