package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/controller/store"
	"github.com/kestrel-fabric/kestrel/internal/core/controller/leadership"
	"github.com/kestrel-fabric/kestrel/internal/core/controller/revoked"
	"github.com/kestrel-fabric/kestrel/internal/core/marks"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/register"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

// The revoked tickets are one record of the register, and so as durable as a drain. Every controller reads it, and tells its edges.

// Revocations is the list, as of a moment after the call began. With register.ErrUnconfirmed it has that all the same.
func (c *Controller) Revocations(ctx context.Context) (proto.Revocations, error) {
	ctx, cancel := context.WithTimeout(ctx, leadership.CallTime)
	defer cancel()
	view, err := c.store.Register().Look(ctx)
	if err != nil {
		return proto.Revocations{}, err
	}
	all, err := c.hearRecords(view.Records)
	return all, cmp.Or(err, c.nameWitnesses(view.Err(register.RevocationsKey)))
}

func (c *Controller) hearRecords(records map[string]register.Record) (proto.Revocations, error) {
	set, err := parseRevocations(records[register.RevocationsKey])
	if err != nil {
		return proto.Revocations{}, err
	}
	all := revoked.List(set)
	c.revocations.hear(all)
	return all, nil
}

func parseRevocations(r register.Record) (marks.Set, error) {
	set, err := marks.ParseRevocations(r.Value)
	if err != nil {
		return set, fmt.Errorf("the stored revocations are malformed: %w", err)
	}
	return set, nil
}

// Revoke ends a viewer's tickets, or undoes that. With register.ErrUnconfirmed it is stored all the same.
func (c *Controller) Revoke(ctx context.Context, asked revoked.Call) error {
	call := revocationCall{Call: asked, ctx: ctx, done: make(chan error, 1)}
	if c.revoking.add(call) {
		go func() {
			for calls := c.revoking.take(); len(calls) > 0; calls = c.revoking.take() {
				err := c.writeRevocations(context.WithoutCancel(ctx), calls)
				for _, call := range calls {
					call.done <- cmp.Or(call.refusal, err)
				}
			}
		}()
	}
	select {
	case err := <-call.done:
		settled := func(answer error) bool { return errors.Is(err, answer) }
		if !asked.Revoked || slices.ContainsFunc([]error{nil, register.ErrUnconfirmed, revoked.ErrLate, revoked.ErrFull}, settled) {
			return err
		} else if asked.ID == 0 { // so a try that is late could not be told from a new revocation
			return fmt.Errorf("%w. Only a revocation that gives an id is taken with no majority", err)
		}
		return c.revokeAlone(ctx, asked)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// revokeAlone is for a call that the store has not answered. The edges add it to whatever list they have.
func (c *Controller) revokeAlone(ctx context.Context, call revoked.Call) error {
	ctx, cancel := context.WithTimeout(ctx, 2*leadership.CallTime)
	defer cancel()
	records, err := c.mover.Keep(ctx, register.RevocationsKey, func(has register.Record) (string, error) {
		set, err := parseRevocations(has)
		if err == nil {
			set, err = revoked.Add(set, call, time.Now())
		}
		return set.String(), err
	})
	kept, _ := parseRevocations(records[register.RevocationsKey]) // it has just been written, also if the disk has failed
	for _, m := range kept.Standing() {
		if m.Subject == call.Viewer && m.ID == call.ID {
			c.revocations.addUnstored(proto.Revocation{Viewer: m.Subject, At: m.At, UntilUndone: true})
		}
	}
	return cmp.Or(err, fmt.Errorf("%w: %s reaches %w, so only it and the edges that it hears have it", register.ErrUnconfirmed, c.node.Name, revoked.ErrNoMajority))
}

type revocationCall struct {
	revoked.Call
	ctx     context.Context
	done    chan error
	refusal error // why the last write left it out
}

// revocationQueue lets the calls that come during one write share the next. If they raced for the one record, most would be outbid.
type revocationQueue struct {
	mu      sync.Mutex // guards the rest
	calls   []revocationCall
	writing bool
}

// add tells whether the caller must start a writer.
func (q *revocationQueue) add(call revocationCall) (first bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.calls, first, q.writing = append(q.calls, call), !q.writing, true
	return first
}

// take empties the queue. The writer must end if it gets no call.
func (q *revocationQueue) take() []revocationCall {
	q.mu.Lock()
	defer q.mu.Unlock()
	calls := q.calls
	q.calls, q.writing = nil, len(calls) > 0
	return calls
}

// errAllRefused keeps a write that has no call left from using a version up.
var errAllRefused = errors.New("every call is refused")

// writeRevocations leaves out a call that has been given up.
func (c *Controller) writeRevocations(ctx context.Context, calls []revocationCall) error {
	ctx, cancel := context.WithTimeout(ctx, 2*leadership.CallTime)
	defer cancel()
	state, _ := c.store.State()
	edges := c.node.Topology().Edges()
	writer := revoked.Writer{
		Now: time.Now(), Epoch: state.Head.Epoch, NewID: store.NewMarkID, Expired: time.Now().Add(-2 * trust.WalkInLife),
		Same: func(a, b plan.ViewerID) bool { return trust.SameTicket(a, b, edges) },
	}
	var set marks.Set
	err := c.store.Register().Update(ctx, register.RevocationsKey, func(has register.Record) (_ string, err error) {
		if set, err = parseRevocations(has); err != nil {
			return "", err
		}
		stored := set.Version
		for i, call := range calls {
			if calls[i].refusal = call.ctx.Err(); calls[i].refusal == nil {
				set, calls[i].refusal = writer.Apply(set, call.Call)
			}
		}
		if set.Version == stored {
			return "", errAllRefused
		}
		return set.String(), nil
	})
	if err == nil || errors.Is(err, register.ErrUnconfirmed) {
		c.revocations.hear(revoked.List(set))
	}
	return c.nameWitnesses(err)
}

// mostHearings is how many versions' times are kept. Before the oldest, none is known.
const mostHearings = 1024

// heardRevocations is the newest list that the controller knows of, which goes to each edge with its next message.
type heardRevocations struct {
	newest atomic.Pointer[proto.Revocations] // nil until the store has been read

	mu       sync.Mutex // guards hearings, and changes of newest
	hearings []hearing  // oldest first
}

type hearing struct {
	at      time.Time
	version int64
}

func (h *heardRevocations) hear(all proto.Revocations) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if known := h.newest.Load(); known == nil || all.Supersedes(known) {
		h.newest.Store(&all)
		h.hearings = append(h.hearings[max(len(h.hearings)+1-mostHearings, 0):], hearing{time.Now(), all.Version})
	}
}

// addUnstored lasts until the store gives a newer list.
func (h *heardRevocations) addUnstored(r proto.Revocation) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if known := h.newest.Load(); known != nil { // or else the copy is about to be heard
		next := *known
		next.Unstored = append(slices.Clip(next.Unstored), r)
		h.newest.Store(&next)
	}
}

// RevocationsVersionAt is one that the list had reached by a time, as far as this controller then knew.
func (c *Controller) RevocationsVersionAt(then time.Time) int64 {
	c.revocations.mu.Lock()
	defer c.revocations.mu.Unlock()
	for _, heard := range slices.Backward(c.revocations.hearings) {
		if heard.at.Before(then) {
			return heard.version
		}
	}
	return 0
}

// followRevocations needs no witness: a revocation acts as soon as the store has it.
func (c *Controller) followRevocations(ctx context.Context) error {
	return c.mover.Run(ctx, func(records map[string]register.Record) {
		if _, err := c.hearRecords(records); err != nil {
			slog.Error("cannot tell the edges of revocations", "error", err)
		}
	})
}
