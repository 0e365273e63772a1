package controller

import (
	"cmp"
	"context"
	"encoding/json"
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
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/register"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

// The revoked tickets are one record of the register, and so as durable as a drain. Every controller reads it, and tells its edges.
const revocationsKey = store.RevocationsKey

// Revocations is the list, as confirmed after the call began.
func (c *Controller) Revocations(ctx context.Context) (proto.Revocations, error) {
	all, _, err := c.readRevocations(ctx)
	return all.Revocations, c.nameWitnesses(err)
}

func (c *Controller) readRevocations(ctx context.Context) (all revoked.Record, version int64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, leadership.CallTime)
	defer cancel()
	records, err := c.store.Register().Read(ctx)
	if err == nil {
		all, err = c.hearRecords(records)
	}
	return all, records[revocationsKey].Version, err
}

func (c *Controller) hearRecords(records map[string]register.Record) (all revoked.Record, _ error) {
	all.List = []proto.Revocation{}
	if err := json.Unmarshal([]byte(cmp.Or(records[revocationsKey].Value, "{}")), &all); err != nil {
		return all, fmt.Errorf("the stored revocations are malformed: %w", err)
	}
	c.revocations.hear(all.Revocations)
	return all, nil
}

// Revoke ends the tickets that a viewer has been issued so far, or undoes that. A nil error means that the store and the witnesses have it.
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
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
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

// writeRevocations leaves out a call that has been given up.
func (c *Controller) writeRevocations(ctx context.Context, calls []revocationCall) error {
	ctx, cancel := context.WithTimeout(ctx, 3*leadership.CallTime)
	defer cancel()
	for {
		all, version, err := c.readRevocations(ctx)
		if err != nil {
			return c.nameWitnesses(err)
		}
		stored := all.Version
		all = all.WithoutWalkIns(time.Now().Add(-2 * trust.WalkInLife)) // whose tickets have long expired
		for i, call := range calls {
			if calls[i].refusal = call.ctx.Err(); calls[i].refusal == nil {
				all, calls[i].refusal = all.With(call.Call, time.Now())
			}
		}
		if all.Version == stored {
			return nil
		}
		text, _ := json.Marshal(all) // it has only numbers
		if err = c.store.Register().Write(ctx, revocationsKey, version, string(text)); err == nil {
			c.revocations.hear(all.Revocations)
		}
		if !errors.Is(err, register.ErrOvertaken) && !errors.Is(err, register.ErrUnsure) {
			return c.nameWitnesses(err)
		}
	}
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
	if known := h.newest.Load(); known == nil || known.Version < all.Version {
		h.newest.Store(&all)
		h.hearings = append(h.hearings[max(len(h.hearings)+1-mostHearings, 0):], hearing{time.Now(), all.Version})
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

// followRevocations needs no witness: whatever the store has was confirmed by them first.
func (c *Controller) followRevocations(ctx context.Context) error {
	return c.mover.Run(ctx, func(records map[string]register.Record) {
		if _, err := c.hearRecords(records); err != nil {
			slog.Error("cannot tell the edges of revocations", "error", err)
		}
	})
}
