package operator

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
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

// MaxRevocationID is the highest number that a caller may draw for a revocation.
const MaxRevocationID = 1 << 60

// Revoke ends a viewer's tickets, or undoes that. With an *Unconfirmed it acts all the same. If no controller has a majority, each that
// answers keeps the revocation. All tries have one ID, so one that is late changes nothing.
func (c *Client) Revoke(ctx context.Context, viewer plan.ViewerID, revoked bool) error {
	method, path := http.MethodDelete, fmt.Sprintf("/api/v1/revocations/%d?id=%d", viewer, 1+rand.Int64N(MaxRevocationID))
	if revoked {
		method = http.MethodPut
	}
	err := c.any(func(console string) error {
		for {
			var list struct{ Version int64 }
			if err := c.call(ctx, console, http.MethodGet, "/api/v1/revocations", nil, &list); err != nil {
				return err
			}
			err := c.call(ctx, console, method, fmt.Sprintf("%s&version=%d", path, list.Version), nil, nil)
			if problem, ok := errors.AsType[*Problem](err); !ok || problem.Status != http.StatusPreconditionFailed {
				return err
			}
		}
	})
	if kept, ok := errors.AsType[*Unconfirmed](err); !revoked || isFinal(err) && (!ok || !kept.Alone) { // the others may have a majority
		return err
	}
	consoles := c.consoles()
	answers := make(chan error, len(consoles))
	for _, controller := range consoles {
		go func() { answers <- c.callWithin(ctx, patientTime, controller.Console, method, path, nil, nil) }()
	}
	for range consoles {
		if answer := <-answers; answer == nil {
			return nil
		} else if isFinal(answer) {
			err = answer
		}
	}
	return err
}

// Revocations lists those that stand.
func (c *Client) Revocations(ctx context.Context) (all Revocations, err error) {
	err = c.any(func(console string) error {
		return c.call(ctx, console, http.MethodGet, "/api/v1/revocations", nil, &all)
	})
	return all, err
}
