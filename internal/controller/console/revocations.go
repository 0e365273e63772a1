package console

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/controller"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

type revoker interface {
	Revocations(context.Context) (proto.Revocations, error)
	Revoke(ctx context.Context, viewer plan.ViewerID, revoked bool) error
}

func (c *console) revocations(_ http.ResponseWriter, r *http.Request) (any, error) {
	return c.revoker.Revocations(r.Context())
}

// revoke answers PUT, and DELETE undoes it.
func (c *console) revoke(_ http.ResponseWriter, r *http.Request) (any, error) {
	viewer, err := trust.ViewerNamed(r.PathValue("subject"))
	if err != nil {
		return nil, refuse(http.StatusBadRequest, "%v", err)
	}
	revoked := r.Method == http.MethodPut
	slog.Info("an operator revokes a ticket, or undoes that", "viewer", viewer, "revoked", revoked, "from", r.RemoteAddr)
	err = c.revoker.Revoke(r.Context(), viewer, revoked)
	if errors.Is(err, controller.ErrTooManyRevocations) {
		return nil, refuse(http.StatusConflict, "%v", err)
	} else if err == nil && revoked { // tickets are dated in whole seconds, and one that is issued after the answer must be good
		sleep.For(r.Context(), time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
	}
	return nil, err
}
