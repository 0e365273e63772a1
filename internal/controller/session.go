package controller

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/intake"
	"github.com/kestrel-fabric/kestrel/internal/core/controller/leadership"
	"github.com/kestrel-fabric/kestrel/internal/core/controller/parts"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/topology"
	"github.com/kestrel-fabric/kestrel/internal/net/backhaul"
	"github.com/kestrel-fabric/kestrel/internal/net/inbound"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

const (
	// strangers allows for the handshakes of every edge at once, after a restart.
	strangers = 1024
	joinTime  = 5 * time.Second
	// Each message takes the controller's lock, so an edge that sends more than this is read no faster. An honest one
	// sends up to ten a second, and five more when it falls into step with a new leader.
	messagesPerSecond, messageBurst = 14, 20
)

// session is one connection of one edge. Each has a writer of its own, so a stuck edge holds up nobody else.
type session struct {
	peer   trust.Identity
	conn   *tls.Conn
	end    context.CancelFunc
	forged bool // it has sent a bad signature, and that has been logged
	rival  bool // see callers.go

	clock      proto.Clock // guarded by the Controller's mu
	tallyClock proto.Clock // is the reader's own, since tallies do not wait for that lock
	parts      chan part   // holds the newest only
	answers    chan proto.Message

	reports  atomic.Pointer[[]intake.LinkReports] // that wait to be taken in
	reported chan struct{}                        // is sent to when reports ceases to be nil
	censuses chan []intake.LinkReports            // holds the newest only
}

// part is what one edge is yet to be sent.
type part struct {
	of        parts.Parts
	venue     *topology.Topology // that the plan was made for
	signature string
	born      time.Duration // on the edge's clock
	prompt    bool
	// notes has what each link is told besides the plan.
	notes map[plan.LinkID]note
	rival bool
}

// note is as in proto.Table.
type note struct {
	drain, setAside              bool
	neighbours, sponsors, spares []plan.LinkID
}

func (p part) change(edge plan.EdgeID, told *parts.Told) *proto.Change {
	var orders *proto.Change
	if p.rival {
		orders = p.of.Dismissal(edge, told)
	} else {
		orders = p.of.Change(edge, p.venue, told)
	}
	orders.Signature, orders.Born, orders.Prompt = p.signature, p.born, p.prompt
	for i := range orders.Tables {
		t := &orders.Tables[i]
		n := p.notes[t.Link]
		t.Drain, t.SetAside, t.Neighbours, t.Sponsors, t.Spares = n.drain, n.setAside, n.neighbours, n.sponsors, n.spares
	}
	return orders
}

func (c *Controller) serveEdges(ctx context.Context) error {
	port := inbound.Port{Strangers: strangers, TLS: c.node.Keys.ServerTLS(trust.Link)}
	listener, err := c.node.Listen(port, func(v *venue.Venue) string { self, _ := v.Controller(c.node.Name); return self.Address })
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	var sessions sync.WaitGroup
	defer sessions.Wait()
	for {
		conn, err := listener.Accept()
		if err != nil {
			return nil // ctx has ended
		}
		sessions.Go(func() { c.serveEdge(ctx, conn.(*tls.Conn)) })
	}
}

func (c *Controller) serveEdge(ctx context.Context, conn *tls.Conn) {
	socket := conn.NetConn()
	ctx, end := context.WithCancel(ctx)
	var helpers sync.WaitGroup
	defer helpers.Wait()
	defer end()
	context.AfterFunc(ctx, func() { socket.Close() })
	backhaul.Tune(socket)

	s := &session{
		conn: conn, end: end, parts: make(chan part, 1), answers: make(chan proto.Message, 2), reported: make(chan struct{}, 1),
		censuses: make(chan []intake.LinkReports, 1),
	}
	err := s.identify()
	if link, listed := c.node.Venue().Link(s.peer.Name); listed && link.Shared() {
		err = errors.New("it is a link that has been left to the edges, one of which may now have its number")
	}
	if err != nil {
		slog.Debug("refused a connection", "from", socket.RemoteAddr().String(), "error", err)
		return
	}
	pace := c.admit(s)
	defer c.leave(s)
	joined := false
	var goodbyes []proto.Goodbye // which the batch that follows them dates
	err = proto.ReadControl(s.conn, func(m proto.Message) error {
		if err := pace.Wait(ctx); err != nil {
			return err
		}
		switch m := m.(type) {
		case *proto.Join:
			if m.Version != proto.Version {
				return fmt.Errorf("it has protocol version %d and this controller %d: stop all nodes, and start them on one release", m.Version, proto.Version)
			} else if joined {
				return errors.New("it joined twice")
			}
			if err := c.node.Venue().Ladder.Match(m.Ladder); err != nil {
				return err
			}
			joined = true
			helpers.Go(func() { s.write(ctx, c.revocations.newest.Load) })
			helpers.Go(func() { c.takeReports(ctx, s) })
			helpers.Go(func() { c.countCensuses(ctx, s) })
			if c.join(s, m); m.WantsFence {
				helpers.Go(func() { c.fence(ctx, s) })
			}
		case *proto.Rosters:
			c.takeRosters(s, m)
		case *proto.Goodbyes:
			goodbyes = m.List
		case *proto.Census:
			c.takeCensus(s, m)
		case *proto.Batch:
			if !joined {
				return errors.New("it sent a batch before it joined")
			}
			c.take(s, m, goodbyes)
			goodbyes = nil
		}
		return s.conn.SetReadDeadline(time.Now().Add(proto.ControlSilence))
	})
	if ctx.Err() == nil {
		slog.Info("lost an edge", "edge", s.peer.Name, "error", err)
	}
}

func (s *session) identify() (err error) {
	if err := s.conn.SetDeadline(time.Now().Add(joinTime)); err != nil {
		return err
	}
	s.peer, err = trust.PeerOf(s.conn.ConnectionState())
	return err
}

func (c *Controller) venue() intake.Venue {
	return intake.Venue{Topology: c.node.Topology(), Ladder: c.node.Venue().Ladder}
}

func (c *Controller) takeRosters(s *session, m *proto.Rosters) {
	c.post(func(time.Duration) {
		if c.sessions[s.peer.Edge] == s {
			c.intake.TakeRosters(s.peer.Edge, m, c.venue())
		}
	})
}

func (c *Controller) take(s *session, b *proto.Batch, goodbyes []proto.Goodbye) {
	select {
	case s.answers <- &proto.Heard{}:
	default:
	}
	heard := 0
	for i := range b.Links {
		heard += len(b.Links[i].Reports) + b.Links[i].Summed
	}
	venue := c.venue()
	reports := venue.Vet(s.peer.Edge, b)
	for _, link := range reports {
		c.metrics.takeWaits(link.Reports)
	}
	c.metrics.reports.Add(float64(heard))
	now := c.now()
	c.counter.Take(s.peer.Name, time.Now().Add(s.tallyClock.Observe(now, b.Clock)-now), b, venue.Tallies(b))
	newest := plan.ID{Epoch: b.Epoch, Slot: b.Slot}
	var listedHosts []string
	if s.rival {
		listedHosts = c.listedHosts(s.peer.Name)
	}

	c.post(func(arrived time.Duration) {
		if genuine := c.intake.Repeat(newest, func() bool { return c.node.Keys.CheckPlan(newest, b.Signature) }); !genuine && !c.climbOver(newest.Epoch, b.Starved) && !s.forged {
			s.forged = true
			slog.Warn("an edge names a plan that no trusted key has signed: revoke it if this goes on", "edge", s.peer.Name, "plan", newest.String())
		}
		if c.sessions[s.peer.Edge] == s {
			sent := s.clock.Observe(arrived, b.Clock)
			c.intake.TakeBatch(arrived, sent, s.peer.Edge, b, venue)
			c.intake.TakeGoodbyes(arrived, sent, s.peer.Edge, goodbyes)
			c.noteTraffic(s.peer.Edge, b, heard > 0)
		} else if s.rival {
			c.reviewRival(s, listedHosts)
		}
	})
	s.offerReports(reports)
}

// climbOver has the leader pass an epoch that an edge holds and cannot prove, as after its roots were dropped and the store was lost.
// It goes to the date, which no true epoch has passed, and only once, so that a liar gains nothing. The caller holds mu.
func (c *Controller) climbOver(held plan.Epoch, starved bool) bool {
	date := leadership.EpochOfDate(uint64(time.Now().UnixMilli()))
	if c.climbed || !starved || !c.leading || c.slot.Plan.Epoch == 0 || held < c.slot.Plan.Epoch || held > date {
		return false
	}
	c.climbed = true
	return c.intake.Repeat(plan.ID{Epoch: date}, func() bool { return true })
}

// fence tells an edge that has just started the epoch, as soon as there is one and a majority confirms it.
func (c *Controller) fence(ctx context.Context, s *session) {
	for ok := true; ok; ok = sleep.For(ctx, 20*time.Millisecond) {
		if state, err := c.store.State(); err != nil || state.Head.Epoch == 0 {
			continue
		}
		reading, cancel := context.WithTimeout(ctx, leadership.CallTime)
		epoch, err := c.store.Epoch(reading)
		cancel()
		if err == nil {
			select {
			case s.answers <- &proto.Fence{Epoch: epoch, Signature: c.node.Keys.SignPlan(plan.ID{Epoch: epoch})}:
			case <-ctx.Done():
			}
			return
		}
	}
}

// offer replaces any part that the edge has not been sent yet. Only the leader's loop calls it.
func (s *session) offer(p part) {
	select {
	case <-s.parts:
	default:
	}
	s.parts <- p
}

func (s *session) write(ctx context.Context, revocations func() *proto.Revocations) {
	defer s.end()
	var frame []byte
	var told *proto.Revocations
	var planned parts.Told
	if told = revocations(); told != nil { // an edge that has just started waits for it
		if _, err := s.conn.Write(proto.AppendFramed(nil, told)); err != nil {
			return
		}
	}
	for {
		select {
		case <-ctx.Done():
			return
		case m := <-s.answers:
			frame = proto.AppendFramed(frame[:0], m)
		case p := <-s.parts:
			frame = proto.AppendFramed(frame[:0], p.change(s.peer.Edge, &planned))
		}
		if newest := revocations(); newest != told {
			frame, told = proto.AppendFramed(frame, newest.Following(told)), newest
		}
		if s.conn.SetWriteDeadline(time.Now().Add(proto.ControlSilence)) != nil {
			return
		}
		if _, err := s.conn.Write(frame); err != nil {
			return
		}
	}
}
