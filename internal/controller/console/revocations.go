package console

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/revoked"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/register"
	"github.com/kestrel-fabric/kestrel/internal/net/inbound"
	"github.com/kestrel-fabric/kestrel/internal/operator"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

// spreadTime is ample for every controller that is well to hear of a change. The answer waits for it, so that the caller's next
// call is not taken for a late one elsewhere. Safety does not need it.
const spreadTime = 100 * time.Millisecond

type revoker interface {
	Revocations(context.Context) (proto.Revocations, error)
	RevocationsVersionAt(time.Time) int64
	Revoke(context.Context, revoked.Call) error
}

// callersTurn is when a connection's present request was sent, at the earliest: before its handshake, or before the answer to the last one.
// Only the handler of that request uses it.
type callersTurn struct {
	began  time.Time
	reused bool
}

type callersTurnKey struct{}

func withCallersTurn(ctx context.Context, c net.Conn) context.Context {
	return context.WithValue(ctx, callersTurnKey{}, &callersTurn{began: inbound.Opened(c)})
}

func turnOf(r *http.Request) *callersTurn {
	if turn, ok := r.Context().Value(callersTurnKey{}).(*callersTurn); ok {
		return turn
	}
	return &callersTurn{}
}

func (c *console) revocations(_ http.ResponseWriter, r *http.Request) (any, error) {
	all, err := c.revoker.Revocations(r.Context())
	return answerRead(err, func(why string) any { return operator.Revocations{Revocations: all, Unconfirmed: why} })
}

// revoke answers PUT, and DELETE undoes it. A call that names no version gets the one that this controller knew when the caller's turn began.
func (c *console) revoke(w http.ResponseWriter, r *http.Request) (any, error) {
	viewer, err := trust.ViewerNamed(r.PathValue("subject"))
	if err != nil {
		return nil, refuse(http.StatusBadRequest, "%v", err)
	}
	call := revoked.Call{Viewer: viewer, Revoked: r.Method == http.MethodPut, After: c.revoker.RevocationsVersionAt(turnOf(r).began)}
	versioned := r.URL.Query().Has("version")
	if versioned {
		if call.After, err = strconv.ParseInt(r.URL.Query().Get("version"), 10, 64); err != nil {
			return nil, refuse(http.StatusBadRequest, "version must be the number that GET /api/v1/revocations gives")
		}
	}
	if r.URL.Query().Has("id") {
		if call.ID, err = strconv.ParseInt(r.URL.Query().Get("id"), 10, 64); err != nil || call.ID < 1 || call.ID > operator.MaxRevocationID {
			return nil, refuse(http.StatusBadRequest, "id must be a random number from 1 to %d", int64(operator.MaxRevocationID))
		}
	}
	switch err = c.revoker.Revoke(r.Context(), call); {
	case errors.Is(err, revoked.ErrFull):
		return nil, refuse(http.StatusConflict, "%v", err)
	case errors.Is(err, revoked.ErrLate) && versioned:
		return nil, refuse(http.StatusPreconditionFailed, "%v: read the version again", err)
	case errors.Is(err, revoked.ErrLate):
		return nil, c.askAgain(w, r)
	}
	sleep.For(r.Context(), spreadTime)
	return answerWrite(err)
}

// askAgain has a caller show that it still waits. On a connection that has lain idle that is routine, so it is a redirect. On a new one it is
// an error, since a one-off caller such as `curl -f` would take a redirect for success.
func (c *console) askAgain(w http.ResponseWriter, r *http.Request) error {
	if !turnOf(r).reused {
		return fmt.Errorf("nothing is stored, since %w: repeat it", revoked.ErrLate)
	}
	all, err := c.revoker.Revocations(r.Context())
	if err != nil && !errors.Is(err, register.ErrUnconfirmed) {
		return err
	}
	return redirectToVersion(w, r, all.Version)
}
