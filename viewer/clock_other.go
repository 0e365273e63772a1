//go:build !linux && !darwin

package viewer

import "time"

// On Windows, Go's monotonic clock counts a sleep by itself.
func suspended() time.Duration { return 0 }
