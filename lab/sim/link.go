package sim

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/link/meter"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/relay"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
	"github.com/kestrel-fabric/kestrel/lab/sim/network"
	"github.com/kestrel-fabric/kestrel/lab/sim/vtime"
)

// linkNode does for a link's cores what package link does.
type linkNode struct {
	process
	backhaul
	id      plan.LinkID
	wire    *network.Wire
	told    plan.Kbps
	corrupt bool
	writes  int // in this slot
	processor
	linkMemory
}

type linkMemory struct {
	core        *link.Link
	relay       *relay.Relay
	tick, batch *alarm
	conns       []*linkConn
	lines       []*line // by controller; nil where there is none
	ticks       int
	heard       int // of the world's films
}

func newLink(w *world, id plan.LinkID) *linkNode {
	given := w.scenario.Links[id]
	l := &linkNode{id: id, told: given.Kbps}
	l.wire = network.NewWire(&w.Clock, w.random, given.Kbps, network.Weather{
		RoundTrip: scenario.Duration(2 * given.DelayMs / 1000), Jitter: scenario.Duration(given.JitterMs / 1000), Loss: given.LossPercent / 100,
	})
	l.backhaul = backhaul{process: &l.process, source: relay.Source{Place: int(id)}}
	l.launch(w, given.ID, l.begin, l.end)
	return l
}

func (l *linkNode) settings() link.Settings {
	return link.Settings{Kbps: l.told, BookPercent: venue.Default().BookPercent, LiveDelay: l.scenario.LiveDelay()}
}

func (l *linkNode) begin() {
	ladder := l.scenario.Ladder
	l.linkMemory = linkMemory{lines: make([]*line, len(l.controllers)), tick: l.newAlarm(func() { l.later(0, l.work) }), batch: l.newAlarm(l.sendBatch)}
	l.relay = relay.New(relay.Config{
		Place: int(l.id), Links: len(l.links), Origins: len(l.origins), Ladder: ladder, Checker: &l.contents, MaxBytes: venue.Default().CacheBytes(l.scenario.Links[l.id].Kbps),
	})
	l.core = link.New(0, link.Config{ID: l.id, Ladder: ladder, Store: l.relay}, l.settings())
	l.promises.started(l)
	l.batch.set(l.core.BatchDue())
	for i := range l.controllers {
		l.dial(i)
	}
	l.work()
}

func (l *linkNode) end() {
	l.hangUp()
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

// work is one tick. The first after a pause comes once all that has arrived meanwhile has been read.
func (l *linkNode) work() {
	now := l.clock()
	l.spend(tickCost)
	if l.ticks++; l.ticks%2 == 0 {
		l.relay.Advance(now)
	}
	for _, p := range l.core.Polls(now) {
		l.spend(pollCost)
		l.core.Polled(now, p, p.Conn.(*linkConn).socket.Info())
	}
	work := l.core.Advance(now)
	l.promises.worked(l, now, work)
	for _, send := range work.Sends {
		for _, m := range send.Messages {
			if piece, ok := m.(*proto.Piece); ok && l.corrupt {
				piece.Video = l.contents.altered(piece.Video, l.random)
			}
		}
		socket := send.Path.Conn.(*linkConn).socket
		if send.Restart {
			socket.Restart()
		}
		socket.Write(send.Messages, send.Bytes)
		l.writes++
		l.spend(writeCost + time.Duration(send.Bytes)*byteCost)
	}
	for _, p := range work.Closes {
		p.Conn.(*linkConn).close()
	}
	for _, slot := range work.Slots {
		line := record.SlotOf(l.name, l.seconds(l.trueTime(slot.End)), slot)
		line.Writes, l.writes = l.writes, 0
		l.log.Write(line)
	}
	l.fetch()
	l.tick.set(now + l.payUp() + l.core.NextTick() - vtime.Tick/2)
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
		l.spend(handshakeCost)
		answer(serverHello)
		return
	case []string:
		answer(switching)
		greeting := decode(proto.Greeting(frame))
		c.path = l.core.Open(now, c.viewer, greeting[0].(*proto.Hello), c, greeting[1:]...)
	case []byte:
		l.spend(readCost)
		_ = l.core.Receive(now, c.path, decode(frame)...) // a flood is among the Closes
	}
	l.fetch()
}

// Reset implements network.Handler.
func (c *linkConn) Reset() {
	l := c.node
	l.run(c.life, func() {
		if c.close(); c.path != nil {
			l.core.Closed(c.path)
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
	frame, roster := proto.Append(nil, l.core.Batch(now)), l.core.Roster()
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
	if part, ok := m.(*proto.Table); ok && err == nil {
		l.promises.accepted(l, part)
		age := max(0, now-part.Born)
		l.log.Write(record.Accepted{T: l.seconds(l.Now), Link: l.name, Epoch: part.ID.Epoch, Slot: part.ID.Slot, AgeMs: milliseconds(age)})
	}
	l.batch.set(l.core.BatchDue())
}

func milliseconds(d time.Duration) float64 { return d.Seconds() * 1000 }
