package cache

import (
	"context"
	"errors"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// Use is a throw-away, for the old link.
func (c *Cache) Use(media.Ref, bool) *media.Whole { return nil }

// Get is a throw-away, for the old link.
func (c *Cache) Get(context.Context, media.Ref, bool) (*media.Whole, error) {
	return nil, errors.ErrUnsupported
}
