package controller

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// Two processes have one edge's number if that edge is renamed, or moved to another machine, while the old one still runs. A plan would give
// both the same grants. The invariant is:
//
//	One process holds a number at a time, and the next gets it only once the last one's grants have expired.
//
// Any other is a rival: it is not heard, and its orders dismiss it. The holder stays while it is connected, unless a rival is more like the edge
// that the venue file lists.

// process tells apart those that could run at the same time. One that restarts is the same, since its ports show that the last life is over.
type process struct{ name, host string }

func (s *session) process() process {
	host, _, _ := net.SplitHostPort(s.conn.RemoteAddr().String())
	return process{s.peer.Name, host}
}

// caller is what outlasts the connections with one number, so that dialling again earns an edge nothing.
type caller struct {
	process
	newest, rival *session
	// freeAt is when the holder's grants have expired, and means nothing while it has a session. An ousted one gets no other.
	freeAt  time.Duration
	ousted  bool
	pace    *rate.Limiter
	traffic traffic
}

// admit ends an earlier connection before a byte is read from this one, since each may hold a frame of megabytes.
func (c *Controller) admit(s *session) *rate.Limiter {
	c.mu.Lock()
	defer c.mu.Unlock()
	edge, known := c.callers[s.peer.Edge]
	if !known {
		edge.pace = rate.NewLimiter(messagesPerSecond, messageBurst)
	}
	replaced := edge.newest
	if s.rival = known && c.isHeld(s.peer.Edge) && (s.process() != edge.process || edge.ousted); s.rival {
		replaced, edge.rival = edge.rival, s
	} else {
		edge.process, edge.newest, edge.ousted = s.process(), s, false
	}
	if c.callers[s.peer.Edge] = edge; replaced != nil {
		replaced.end()
	}
	return edge.pace
}

func (c *Controller) isHeld(id plan.EdgeID) bool {
	return c.sessions[id] != nil || c.now() < c.callers[id].freeAt
}

func (c *Controller) join(s *session, m *proto.Join) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s.clock.Observe(c.now(), m.Clock)
	switch edge := c.callers[s.peer.Edge]; s {
	case edge.rival:
		c.rivals[s.peer.Edge] = s
		slog.Warn("two processes have one edge's id, so the second sends no video: stop the old one", "id", s.peer.Edge,
			"first", edge.name+" at "+edge.host, "second", s.peer.Name+" at "+s.process().host)
	case edge.newest:
		c.sessions[s.peer.Edge] = s
		c.intake.ForgetRosters(s.peer.Edge)
		c.metrics.links.Set(float64(len(c.sessions)))
	}
}

// listedHosts are the IP addresses that the venue file gives an edge, as far as they can be looked up at once.
func (c *Controller) listedHosts(name string) (all []string) {
	ctx, cancel := context.WithTimeout(context.Background(), plan.Slot)
	defer cancel()
	e, _ := c.node.Venue().Edge(name)
	for _, address := range []string{e.Address, e.Public} {
		host, _, _ := net.SplitHostPort(address)
		found, _ := net.DefaultResolver.LookupHost(ctx, host)
		all = append(all, found...)
	}
	return all
}

// reviewRival follows each of its batches. It gets the number by dialling again. The caller holds mu.
func (c *Controller) reviewRival(s *session, listedHosts []string) {
	id := s.peer.Edge
	likeness := func(p process) int {
		switch e, is := c.node.Venue().Edge(p.name); {
		case !is || e.ID != id:
			return 0
		case !slices.Contains(listedHosts, p.host):
			return 1
		}
		return 2
	}
	switch edge := c.callers[id]; {
	case !c.isHeld(id):
		s.end()
	case likeness(s.process()) > likeness(edge.process):
		edge.newest.end()
		edge.ousted = true
		c.callers[id] = edge
	}
}

func (c *Controller) leave(s *session) {
	defer c.lockCaughtUp()() // so that the intake knows which batches came before
	switch id := s.peer.Edge; s {
	case c.rivals[id]:
		delete(c.rivals, id)
	case c.sessions[id]:
		edge := c.callers[id]
		edge.freeAt = c.now() + plan.GrantLife
		c.callers[id] = edge
		delete(c.sessions, id)
		c.intake.Drop(id)
		c.metrics.links.Set(float64(len(c.sessions)))
	}
}
