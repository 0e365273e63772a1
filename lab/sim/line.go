package sim

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/edge"

	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// line is one connection between an edge and a controller, with the times of package uplink. Each end closes it when it
// has heard nothing for proto.ControlSilence.
type line struct {
	edge       *edgeNode
	controller *controller
	place      int // the controller's
	up, down   pipe

	told  edge.Told   // the edge's
	clock proto.Clock // the controller's
}

// pipe is one direction of a line.
type pipe struct {
	line    *line
	to      *process
	life    int
	receive func(proto.Message) // given nil when the other end has closed
	silence *alarm
	closed  bool // the receiving end has

	queue   [][]byte // frames that TCP is yet to deliver
	backoff time.Duration
}

const (
	dialTime, redialAfter = 400 * ms, 100 * ms
	// resendAfter is TCP's first timeout between nodes.
	resendAfter = 20 * ms
)

func apart(l *edgeNode, c *controller) bool {
	return l.cut(scenario.FromControllers) || c.cut(scenario.FromLinks)
}

func (l *edgeNode) redial(place int, after time.Duration) {
	l.later(after+l.between(redialAfter, 2*redialAfter), func() { l.dial(place) })
}

func (l *edgeNode) dial(place int) {
	c := l.controllers[place]
	switch {
	case apart(l, c):
		l.redial(place, dialTime)
	case !c.alive(): // a paused one's kernel accepts the connection
		l.redial(place, 0)
	default:
		n := &line{edge: l, controller: c, place: place}
		n.up = pipe{line: n, to: &c.process, life: c.life, receive: func(m proto.Message) { c.receive(n, m) }, silence: c.newAlarm(n.closeAtController)}
		n.down = pipe{line: n, to: &l.process, life: l.life, receive: n.receiveAtEdge, silence: l.newAlarm(n.closeAtEdge)}
		l.lines[place] = n
		n.down.silence.set(l.clock() + proto.ControlSilence)
		n.up.send(l.session.Join(l.clock()))
	}
}

// sendPart sends a batch or a census, after its part of the rosters.
func (n *line) sendPart(frame []byte, part, other edge.Rosters) {
	if changes := n.told.Tell(part, other); changes != nil {
		n.up.send(changes)
	}
	n.up.carry(frame)
}

func (n *line) receiveAtEdge(m proto.Message) {
	if m == nil {
		n.closeAtEdge()
	} else {
		n.edge.control(m)
	}
}

func (n *line) closeAtEdge() {
	if l := n.edge; !n.down.closed {
		n.down.closed, l.lines[n.place] = true, nil
		n.up.carry(nil)
		l.redial(n.place, 0)
	}
}

func (n *line) closeAtController() {
	if c := n.controller; !n.up.closed {
		n.up.closed = true
		if n.down.carry(nil); c.lines[n.edge.id] == n {
			c.lines[n.edge.id] = nil
			c.intake.Drop(n.edge.id)
		}
	}
}

func (p *pipe) send(m proto.Message) { p.carry(proto.Append(nil, m)) }

// carry sends a frame, or with nil the end of the stream. TCP would never lose, repeat or reorder one as a storm does, but
// several connections one after the other can, so the line then soon breaks.
func (p *pipe) carry(frame []byte) {
	l := p.line.edge
	delays, calm := l.transit()
	if calm {
		if p.queue = append(p.queue, frame); len(p.queue) == 1 {
			p.backoff = resendAfter
			l.After(backhaulTime, p.flush)
		}
		return
	}
	for _, d := range delays {
		l.After(d, func() { p.deliver(frame) })
	}
	l.After(l.between(0, 3*time.Second), func() { l.run(p.line.down.life, p.line.closeAtEdge) })
}

func (p *pipe) flush() {
	if n := p.line; apart(n.edge, n.controller) {
		n.edge.After(p.backoff, p.flush)
		p.backoff *= 2
		return
	}
	queue := p.queue
	p.queue = nil
	for _, frame := range queue {
		p.deliver(frame)
	}
}

func (p *pipe) deliver(frame []byte) {
	p.to.run(p.life, func() {
		switch {
		case p.closed:
		case frame == nil:
			p.receive(nil)
		default:
			p.silence.set(p.to.clock() + proto.ControlSilence)
			p.receive(decode(frame)[0])
		}
	})
}
