package controller

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/leadership"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/register"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

// The revoked tickets are one record of the register, and so as durable as a drain. Every controller reads it, and tells its edges.
const revocationsKey = "revocations"

// ErrTooManyRevocations means that the list is full.
var ErrTooManyRevocations = fmt.Errorf("%d tickets are revoked already: undo those that have expired, or replace the key that signed them", proto.MaxRevocations)

// Revocations is the list, as confirmed after the call began.
func (c *Controller) Revocations(ctx context.Context) (proto.Revocations, error) {
	all, _, err := c.readRevocations(ctx)
	return all, c.nameWitnesses(err)
}

func (c *Controller) readRevocations(ctx context.Context) (all proto.Revocations, version int64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, leadership.CallTime)
	defer cancel()
	records, err := c.store.Register().Read(ctx)
	record := records[revocationsKey]
	if all.List = []proto.Revocation{}; record.Value != "" {
		err = json.Unmarshal([]byte(record.Value), &all)
	}
	if err == nil {
		c.hearRevocations(all)
	}
	return all, record.Version, err
}

// Revoke ends the tickets that a viewer has been issued so far, or undoes that. A nil error means that the store and the witnesses have it.
func (c *Controller) Revoke(ctx context.Context, viewer plan.ViewerID, revoked bool) error {
	call := revocationCall{ctx: ctx, viewer: viewer, revoked: revoked, done: make(chan error, 1)}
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
	ctx     context.Context
	viewer  plan.ViewerID
	revoked bool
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

// writeRevocations leaves out a call that has been given up, since its caller may have gone on to undo it through another controller.
func (c *Controller) writeRevocations(ctx context.Context, calls []revocationCall) error {
	ctx, cancel := context.WithTimeout(ctx, 3*leadership.CallTime)
	defer cancel()
	for {
		all, version, err := c.readRevocations(ctx)
		if err != nil {
			return c.nameWitnesses(err)
		}
		stored := all.Version
		for i, call := range calls {
			next := withRevocation(all, call.viewer, call.revoked, time.Now())
			if calls[i].refusal = call.ctx.Err(); len(next.List) > proto.MaxRevocations {
				calls[i].refusal = ErrTooManyRevocations
			}
			if calls[i].refusal == nil {
				all = next
			}
		}
		if all.Version == stored {
			return nil
		}
		text, _ := json.Marshal(all) // it has only numbers
		if err = c.store.Register().Write(ctx, revocationsKey, version, string(text)); err == nil {
			c.hearRevocations(all)
		}
		if !errors.Is(err, register.ErrOvertaken) {
			return c.nameWitnesses(err)
		}
	}
}

// withRevocation also drops those of walk-ins' tickets that have long expired. Its version goes by the clock where it can, so that
// edges take it even if the whole store has been lost.
func withRevocation(all proto.Revocations, viewer plan.ViewerID, revoked bool, now time.Time) proto.Revocations {
	next, at := proto.Revocations{Version: max(all.Version+1, now.UnixMilli()), List: []proto.Revocation{}}, now.Unix()
	for _, r := range all.List {
		if _, walkIn := proto.DoorOf(r.Viewer); r.Viewer == viewer {
			at = max(at, r.At)
		} else if !walkIn || now.Before(time.Unix(r.At, 0).Add(2*trust.WalkInLife)) {
			next.List = append(next.List, r)
		}
	}
	if revoked {
		next.List = append(next.List, proto.Revocation{Viewer: viewer, At: at})
	}
	return next
}

// hearRevocations has a newer list go to each edge with its next message.
func (c *Controller) hearRevocations(all proto.Revocations) {
	for {
		known := c.revocations.Load()
		if known != nil && known.Version >= all.Version || c.revocations.CompareAndSwap(known, &all) {
			return
		}
	}
}

func (c *Controller) followRevocations(ctx context.Context) {
	for ok := true; ok; ok = sleep.For(ctx, time.Second) {
		if _, err := c.store.State(); err == nil {
			_, _, _ = c.readRevocations(ctx) // the next round tries again
		}
	}
}
