package operator

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// Revocations is those that stand.
type Revocations struct {
	proto.Revocations
	// Unconfirmed is as in Status.
	Unconfirmed string `json:"unconfirmed,omitempty"`
}

// Revoke ends a viewer's tickets, or undoes that. With an *Unconfirmed it is stored all the same.
func (c *Client) Revoke(ctx context.Context, viewer plan.ViewerID, revoked bool) error {
	method := http.MethodDelete
	if revoked {
		method = http.MethodPut
	}
	return c.any(func(console string) error {
		for {
			var list struct{ Version int64 }
			if err := c.call(ctx, console, http.MethodGet, "/api/v1/revocations", nil, &list); err != nil {
				return err
			}
			err := c.call(ctx, console, method, fmt.Sprintf("/api/v1/revocations/%d?version=%d", viewer, list.Version), nil, nil)
			if problem, ok := errors.AsType[*Problem](err); !ok || problem.Status != http.StatusPreconditionFailed {
				return err
			}
		}
	})
}

// Revocations lists those that stand.
func (c *Client) Revocations(ctx context.Context) (all Revocations, err error) {
	err = c.any(func(console string) error {
		return c.call(ctx, console, http.MethodGet, "/api/v1/revocations", nil, &all)
	})
	return all, err
}
