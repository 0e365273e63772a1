// Package edge makes the decisions of an edge: a server that sends on any number of links. It does no I/O, and times are readings of
// the edge's monotonic clock.
//
// An edge has one Session, which is all that it has to do with the controllers, and some Workers. A worker owns whole links, so
// workers share nothing but the video. All that concerns one link and its phones is in package link.
//
// A plan comes in by the session, and goes to every worker. A batch is begun by the session, and every worker adds its links.
package edge

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/ledger"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

const (
	// PulseEvery is the longest time between two calls of Pulse in a process that keeps up.
	PulseEvery = 16 * time.Millisecond
	// starvedAfter is how long an edge goes without a plan before it tells the standbys.
	starvedAfter = plan.Slot * 3 / 2
)

// Session is what an edge has heard from the controllers. It is not safe for concurrent use.
//
// An edge sends every controller the same batch. So a standby is as well informed as the leader, and no edge has to find
// out who leads: it takes plans from whoever sends them, and its fence judges them.
type Session struct {
	// fence is a ledger with no grants. It outlives those of the links, which come and go.
	fence *ledger.Ledger

	newest    plan.ID // the newest plan that arrived, accepted or not, or the fence with slot 0; zero until fenced
	signature string  // the controller's, of newest
	// born is a time before newest's solve. Both mean nothing until newest has a slot.
	born, arrived time.Duration
	lead          time.Duration // by which batches precede the beat of born

	batchedAt, pulsedAt time.Duration
	waited              time.Duration // as of the last pulse
	// waitedIfHeard is what waited was at the last batch, should a controller's answer show that the edge has been reading.
	waitedIfHeard time.Duration
}

// NewSession has heard nothing.
func NewSession(now time.Duration) *Session {
	return &Session{fence: ledger.New(0, now, 0), batchedAt: now, pulsedAt: now}
}

// Join is the first message on a connection to a controller.
func (s *Session) Join(now time.Duration) *proto.Join {
	return &proto.Join{Version: proto.Version, Clock: now, WantsFence: s.newest.Epoch == 0}
}

// BatchDue is when to call Batch: just ahead of one of the leader's solves, which come a slot apart. While the edge falls
// into step with a new leader, batches come sooner than a slot apart, never much later. Receive may change it.
func (s *Session) BatchDue() time.Duration {
	if s.newest.Slot == 0 {
		return s.batchedAt + plan.Slot
	}
	earliest := s.batchedAt + plan.BatchLead
	return earliest + ((s.born-s.lead-earliest)%plan.Slot+plan.Slot)%plan.Slot
}

// Batch begins one. The caller adds the links, and how the process is faring.
func (s *Session) Batch(now time.Duration) *proto.Batch {
	b := &proto.Batch{
		Clock: now, Epoch: s.newest.Epoch, Slot: s.newest.Slot, Signature: s.signature,
		Starved: s.newest.Slot == 0 || s.wait(now) > starvedAfter,
	}
	b.Status.Accepted, _ = s.fence.Accepted()
	if now < s.batchedAt+starvedAfter { // after a longer silence the leader may rightly be waiting for the edge
		s.waitedIfHeard += now - max(s.batchedAt, s.arrived)
	}
	s.batchedAt = now
	return b
}

// Pulse says that the process is running.
func (s *Session) Pulse(now time.Duration) { s.waited, s.pulsedAt = s.wait(now), now }

// wait is how long the edge has been ready for a plan that has not come. What a pulse is late by does not count, since a plan may then
// lie unread, and a standby would replace a leader that has done nothing wrong. But an edge that has read a controller's answer to a
// batch would have read any plan that came before that batch, so the time until then counts in full.
func (s *Session) wait(now time.Duration) time.Duration {
	return s.waited + min(now-max(s.pulsedAt, s.arrived), PulseEvery)
}

// Receive takes in a message from any controller, and returns why the fence refused it, if it did.
//
// Orders that pass are handed to obey, which must give them to every worker before it returns. From then on batches say that the
// edge holds no older grants, and the leader may give its links to another.
func (s *Session) Receive(now time.Duration, message proto.Message, obey func(*proto.Orders)) error {
	switch m := message.(type) {
	case *proto.Fence:
		if s.newest.Epoch == 0 && m.Epoch > 0 {
			s.newest, s.signature = plan.ID{Epoch: m.Epoch}, m.Signature
			s.fence.Fence(m.Epoch)
		}
	case *proto.Heard:
		s.waited = max(s.waited, s.waitedIfHeard)
	case *proto.Orders:
		isNews := s.newest.Epoch > 0 && s.newest.Before(m.ID)
		if isNews {
			s.newest, s.signature, s.born, s.arrived = m.ID, m.Signature, min(m.Born, now), now
			if s.waited, s.waitedIfHeard, s.lead = 0, 0, plan.BatchLead; m.Prompt {
				s.lead = 0
			}
		}
		err := s.fence.Accept(now, m.Born, plan.Plan{ID: m.ID})
		if err == nil || isNews { // a plan that has expired on its way grants nothing, and still ends the one before it
			obey(m)
		}
		return err
	}
	return nil
}
