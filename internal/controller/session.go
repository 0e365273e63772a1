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

	"golang.org/x/time/rate"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/intake"
	"github.com/kestrel-fabric/kestrel/internal/core/controller/leadership"
	"github.com/kestrel-fabric/kestrel/internal/core/controller/parts"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/net/backhaul"
	"github.com/kestrel-fabric/kestrel/internal/net/inbound"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

const (
	// strangers allows for the handshakes of every link at once, after a restart.
	strangers = 1024
	joinTime  = 5 * time.Second
	// Each message takes the controller's lock, so a link that sends more than this is read no faster. An honest one
	// sends up to four a second, and two more when it falls into step with a new leader.
	messagesPerSecond, messageBurst = 10, 20
)

// session is one connection of one link. Each has a writer of its own, so a stuck link holds up nobody else.
type session struct {
	link   trust.Identity
	conn   *tls.Conn
	end    context.CancelFunc
	forged bool // it has sent a bad signature, and that has been logged

	clock   proto.Clock // guarded by the Controller's mu
	parts   chan part   // holds the newest only
	answers chan proto.Message

	reports  atomic.Pointer[[]plan.Report] // that wait to be taken in
	reported chan struct{}                 // is sent to when reports ceases to be nil
}

// part is what one link is yet to be sent.
type part struct {
	id        plan.ID
	signature string
	of        parts.Parts
	born      time.Duration // on the link's clock
	drain     bool
	setAside  bool
	spares    []plan.LinkID
}

func (c *Controller) serveLinks(ctx context.Context) error {
	self, _ := c.node.Venue().Controller(c.node.Name)
	port := inbound.Port{Strangers: strangers, TLS: c.node.Keys.ServerTLS(trust.Link)}
	listener, err := port.Listen(venue.ListenOn(self.Address))
	if err != nil {
		return err
	}
	listener.Follow(c.node.Keys)
	context.AfterFunc(ctx, func() { listener.Close() })
	var sessions sync.WaitGroup
	defer sessions.Wait()
	for {
		conn, err := listener.Accept()
		if err != nil {
			return nil // ctx has ended
		}
		sessions.Go(func() { c.serveLink(ctx, conn.(*tls.Conn)) })
	}
}

func (c *Controller) serveLink(ctx context.Context, conn *tls.Conn) {
	socket := conn.NetConn()
	ctx, end := context.WithCancel(ctx)
	var helpers sync.WaitGroup
	defer helpers.Wait()
	defer end()
	context.AfterFunc(ctx, func() { socket.Close() })
	backhaul.Tune(socket)

	s := &session{conn: conn, end: end, parts: make(chan part, 1), answers: make(chan proto.Message, 2), reported: make(chan struct{}, 1)}
	err := s.identify()
	if err != nil {
		slog.Debug("refused a connection", "from", socket.RemoteAddr().String(), "error", err)
		return
	}
	pace := c.admit(s)
	defer c.leave(s)
	joined := false
	err = proto.ReadControl(s.conn, func(m proto.Message) error {
		if err := pace.Wait(ctx); err != nil {
			return err
		}
		switch m := m.(type) {
		case *proto.Join:
			if joined || m.Version != proto.Version {
				return fmt.Errorf("it joined twice, or has version %d and not %d", m.Version, proto.Version)
			}
			joined = true
			helpers.Go(func() { s.write(ctx) })
			helpers.Go(func() { c.takeReports(ctx, s) })
			if c.join(s, m); m.WantsFence {
				helpers.Go(func() { c.fence(ctx, s) })
			}
		case *proto.Roster:
			c.takeRoster(s, m)
		case *proto.Batch:
			if !joined {
				return errors.New("it sent a batch before it joined")
			}
			c.take(s, m)
		}
		return s.conn.SetReadDeadline(time.Now().Add(proto.ControlSilence))
	})
	if ctx.Err() == nil {
		slog.Info("lost a link", "link", s.link.Name, "error", err)
	}
}

func (s *session) identify() (err error) {
	if err := s.conn.SetDeadline(time.Now().Add(joinTime)); err != nil {
		return err
	}
	s.link, err = trust.PeerOf(s.conn.ConnectionState())
	return err
}

// caller is what outlasts one link's connections, so that dialling again earns it nothing.
type caller struct {
	name   string
	newest *session
	pace   *rate.Limiter
}

// admit ends the link's earlier connection before a byte is read from this one, since each may hold a frame of megabytes.
func (c *Controller) admit(s *session) *rate.Limiter {
	c.mu.Lock()
	defer c.mu.Unlock()
	link, known := c.callers[s.link.Link]
	if known {
		link.newest.end()
	} else {
		link.pace = rate.NewLimiter(messagesPerSecond, messageBurst)
	}
	link.name, link.newest = s.link.Name, s
	c.callers[s.link.Link] = link
	return link.pace
}

func (c *Controller) join(s *session, m *proto.Join) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.callers[s.link.Link].newest != s {
		return
	}
	s.clock.Observe(c.now(), m.Clock)
	c.sessions[s.link.Link] = s
	c.intake.ForgetRoster(s.link.Link)
	c.metrics.links.Set(float64(len(c.sessions)))
}

func (c *Controller) leave(s *session) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.sessions[s.link.Link] == s {
		delete(c.sessions, s.link.Link)
		c.intake.Drop(s.link.Link)
		c.metrics.links.Set(float64(len(c.sessions)))
	}
}

// serves is how many viewers a link's wire can serve at the lowest rung.
func (c *Controller) serves(s *session) int {
	v := c.node.Venue()
	listed, _ := v.Link(s.link.Name)
	return int(listed.Kbps / v.Ladder[0])
}

func (c *Controller) takeRoster(s *session, m *proto.Roster) {
	quota := intake.Quota(c.serves(s))
	c.post(func(time.Duration) {
		if c.sessions[s.link.Link] == s {
			c.intake.TakeRoster(s.link.Link, m, quota)
		}
	})
}

func (c *Controller) take(s *session, b *proto.Batch) {
	select {
	case s.answers <- &proto.Heard{}:
	default:
	}
	b.Status.Link = s.link.Link
	link := intake.Link{Status: b.Status, Starved: b.Starved, Lapsed: b.Lapsed, Serves: c.serves(s)}
	reports := b.Reports[:min(len(b.Reports), intake.Quota(link.Serves))]
	c.metrics.take(reports)
	newest := plan.ID{Epoch: b.Epoch, Slot: b.Slot}
	signature, clock := b.Signature, b.Clock // so that the inbox does not hold on to the reports

	c.post(func(arrived time.Duration) {
		if genuine := c.intake.Repeat(newest, func() bool { return c.node.Keys.CheckPlan(newest, signature) }); !genuine && !s.forged {
			s.forged = true
			slog.Warn("a link names a plan that no trusted key has signed: restart it, and revoke it if this goes on", "link", s.link.Name, "plan", newest.String())
		}
		if c.sessions[s.link.Link] == s {
			link.Sent = s.clock.Observe(arrived, clock)
			c.intake.Take(arrived, link, nil)
		}
	})
	s.offerReports(reports)
}

// fence tells a link that has just started the epoch, as soon as there is one and a majority confirms it.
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

// offer replaces any part that the link has not been sent yet. Only the leader's loop calls it.
func (s *session) offer(p part) {
	select {
	case <-s.parts:
	default:
	}
	s.parts <- p
}

func (s *session) write(ctx context.Context) {
	defer s.end()
	var frame []byte
	last, next := &proto.Table{}, &proto.Table{} // the two swap their memory
	for {
		select {
		case <-ctx.Done():
			return
		case m := <-s.answers:
			frame = proto.AppendFramed(frame[:0], m)
		case p := <-s.parts:
			*next = proto.Table{
				ID: p.id, Signature: p.signature, Born: p.born, Drain: p.drain, SetAside: p.setAside, Spares: p.spares,
				Grants: p.of.Append(next.Grants[:0], s.link.Link),
			}
			frame, last, next = proto.AppendFramed(frame[:0], next.ChangeFrom(last)), next, last
		}
		if s.conn.SetWriteDeadline(time.Now().Add(proto.ControlSilence)) != nil {
			return
		}
		if _, err := s.conn.Write(frame); err != nil {
			return
		}
	}
}
