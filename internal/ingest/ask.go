package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// patience says how long a call to all origins waits for them.
type patience[T any] struct {
	// limit bounds each origin's call with all its retries, and linger the wait for the others after a good answer.
	limit, linger time.Duration
	// saves says that the call changes a disk, so one origin's no says nothing of what another will do. It then waits for
	// each origin that it has reached. Otherwise, and for an origin that may be down, it waits only for grace.
	saves bool
	// partial, unless it is nil, tells whether another origin may better an answer. That is waited on as a refusal is.
	partial func(T) bool
}

type answer[T any] struct {
	origin string
	value  T
	err    error
}

// ask makes a call to every origin. It returns the good answers that came within linger of the first, or else what
// went wrong.
func ask[T any](ctx context.Context, c *Client, linger time.Duration, call func(context.Context, venue.Origin) (T, error)) ([]T, error) {
	return askFor(ctx, c, patience[T]{limit: callTime, linger: linger}, call)
}

// askFor is ask with all its choices.
func askFor[T any](ctx context.Context, c *Client, p patience[T], call func(context.Context, venue.Origin) (T, error)) ([]T, error) {
	origins := c.origins()
	answers := make(chan answer[T], len(origins))
	open := map[string]*atomic.Bool{} // the origins that have yet to answer, and whether each has been reached
	for _, o := range origins {
		reached := new(atomic.Bool)
		open[o.Name] = reached
		c.calls.Go(func() { answers <- persist(c.life, p.limit, o, reached, call) })
	}
	var values []T
	var errs []error
	var enough, doubt, cutOff <-chan time.Time
	if c.unreachedFor > 0 && !p.saves {
		cutOff = time.After(c.unreachedFor)
	}
	reachesAny := func() bool { return slices.ContainsFunc(slices.Collect(maps.Values(open)), (*atomic.Bool).Load) }
	for len(open) > 0 {
		select {
		case <-ctx.Done():
			errs, open = append(errs, ctx.Err()), nil
		case <-enough:
			open = nil
		case <-cutOff:
			if !reachesAny() {
				errs, open = append(errs, Refuse(http.StatusServiceUnavailable, "no origin can be reached from here")), nil
			}
		case <-doubt:
			doubt = time.After(retry)
			if !p.saves || !reachesAny() {
				open = nil
			}
		case a := <-answers:
			delete(open, a.origin)
			if a.err == nil {
				values = append(values, a.value)
			} else {
				errs = append(errs, a.err)
			}
			if a.err == nil && (p.partial == nil || !p.partial(a.value)) {
				enough, doubt = time.After(p.linger), nil
			} else if enough == nil && doubt == nil {
				doubt = time.After(grace)
			}
		}
	}
	if len(values) == 0 {
		return nil, cmp.Or(errors.Join(errs...), errors.New("the venue has no origin"))
	}
	return values, nil
}

// persist repeats a call until it is answered, refused for good, or out of time. reached says whether the present try has
// a connection. One whose handshake is unanswered counts, since the kernel accepts it for an origin that is paused.
func persist[T any](ctx context.Context, limit time.Duration, o venue.Origin, reached *atomic.Bool, call func(context.Context, venue.Origin) (T, error)) answer[T] {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		TLSHandshakeStart: func() { reached.Store(true) },
		GotConn:           func(httptrace.GotConnInfo) { reached.Store(true) },
	})
	for {
		value, err := call(ctx, o)
		if err == nil {
			return answer[T]{origin: o.Name, value: value}
		}
		if refusal, ok := errors.AsType[*Refusal](err); !ok || !refusal.final() {
			reached.Store(false)
			select {
			case <-time.After(retry):
				continue
			case <-ctx.Done():
			}
		}
		return answer[T]{origin: o.Name, err: fmt.Errorf("%s: %w", o.Name, err)}
	}
}
