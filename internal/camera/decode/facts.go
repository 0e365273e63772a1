package decode

import (
	"sync/atomic"
	"time"
)

// Facts is what a source's protocol states, beside its frames. Whoever speaks that protocol sets them.
type Facts struct {
	// Schedule is set before the first frame of a camera that comes in whole segments.
	Schedule atomic.Pointer[Schedule]
	// Unsure says that nothing tells just when the pictures that now come were filmed.
	Unsure atomic.Bool
}

// Schedule says when to show a source's first picture, and how long before that it was filmed. Both are zero if they are not known.
type Schedule struct {
	Due time.Time
	Lag time.Duration
}
