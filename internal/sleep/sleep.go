// Package sleep is a pause that a context can cut short.
package sleep

import (
	"context"
	"time"
)

// For waits for d or until ctx ends, and tells whether ctx is still alive.
func For(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
