package ingest

import (
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// ClockHeader is in each answer of an origin, and has its clock in milliseconds of Unix time.
const ClockHeader = "Kestrel-Clock"

// clocks follows the origins' clocks, so that all encoders time their pictures alike whatever their own say.
//
// An answer proves only that the origin read its clock between the call and the answer. An estimate begins at our own clock, and is
// moved just as far as each answer proves it wrong. So a slow answer moves nothing, and neither does any answer if the clocks agree.
type clocks struct {
	mu       sync.Mutex
	readings map[string]reading // by origin
	warned   bool
}

// reading is what an origin's clock read at an instant of our monotonic one. So it holds though our wall clock is set.
type reading struct{ at, read time.Time }

func (r reading) readAt(at time.Time) time.Time { return r.read.Add(at.Sub(r.at)) }

func (c *clocks) hear(origin, header string, called, answered time.Time) {
	ms, err := strconv.ParseInt(header, 10, 64)
	if err != nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	estimate := answered.Round(0)
	if last, ok := c.readings[origin]; ok {
		estimate = last.readAt(answered)
	} else if c.readings == nil {
		c.readings = map[string]reading{}
	}
	if least, most := time.UnixMilli(ms), time.UnixMilli(ms+1).Add(answered.Sub(called)); estimate.Before(least) {
		estimate = least
	} else if estimate.After(most) {
		estimate = most
	}
	c.readings[origin] = reading{answered, estimate}
}

// skew goes by the median of the origins that have been heard. Our own clock decides between an even number.
func (c *clocks) skew(now time.Time, origins []venue.Origin) time.Duration {
	const harmless = 100 * time.Millisecond
	c.mu.Lock()
	defer c.mu.Unlock()
	var skews []time.Duration
	for _, o := range origins {
		if r, ok := c.readings[o.Name]; ok {
			skews = append(skews, r.readAt(now).Sub(now.Round(0)))
		}
	}
	if len(skews)%2 == 0 {
		skews = append(skews, 0)
	}
	slices.Sort(skews)
	wrong := max(-skews[0], skews[len(skews)-1]) > harmless
	if wrong && !c.warned {
		slog.Warn("this machine's clock differs from an origin's, and capture times go by the origins': give them all NTP", "origins_ahead_by", skews)
	}
	c.warned = wrong
	return skews[len(skews)/2]
}

// Skew is how far the origins' clock is ahead of this machine's, as far as their answers have shown.
func (c *Client) Skew() time.Duration { return c.clocks.skew(time.Now(), c.origins()) }
