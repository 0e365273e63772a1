package ingest

import (
	"context"
	"net/http"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/internal/walk"
)

// deposit returns once one origin has taken a value, and the others have had so long.
func (c *Client) deposit(ctx context.Context, path string, value any, linger time.Duration) error {
	_, err := askFor(ctx, c, patience[any]{limit: 2 * grace, linger: linger}, func(ctx context.Context, o venue.Origin) (any, error) {
		return nil, c.callJSON(ctx, o, http.MethodPost, path, value, nil)
	})
	return err
}

// LogTest returns once a walk test's result is on every origin's disk, or on one's if the others are away.
func (c *Client) LogTest(ctx context.Context, t walk.Test) error {
	return c.deposit(ctx, "/v1/walk", t, grace)
}

// TellHeard is for edges.
func (c *Client) TellHeard(ctx context.Context, heard walk.Heard) error {
	return c.deposit(ctx, "/v1/walk/heard", heard, grace)
}

// Walk gives the walk test's sheet.
func (c *Client) Walk(ctx context.Context) (walk.Sheet, error) {
	answers, err := askJSON[walk.Notes](ctx, c, grace/2, http.MethodGet, "/v1/walk", nil)
	var all []walk.Notes
	for _, answer := range answers {
		all = append(all, answer.value)
	}
	return walk.Join(c.venue(), all), err
}
