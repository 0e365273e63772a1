package playlist

import (
	"context"
	"net/url"
	"time"
)

// A camera's ended playlist can be the same bytes as a recording's. But a camera stores each segment as that ends, and a recording
// is encoded or copied at any other speed. Most servers tell when a file was stored.

const (
	// The last timedSegments are judged, if they last for leastTimed. HTTP tells times in whole seconds.
	timedSegments, leastTimed, storedError = 10, 4 * time.Second, 1500 * time.Millisecond
)

// storedLive tells whether an ended playlist's last segments were stored at the pace of filming.
func (f *Follower) storedLive(ctx context.Context) bool {
	first, last, between := f.last.lastStretch()
	if f.Stored == nil || first == nil || last == nil || between < leastTimed {
		return false
	}
	from := f.Stored(ctx, first)
	return !from.IsZero() && (f.Stored(ctx, last).Sub(from)-between).Abs() <= storedError
}

// lastStretch gives the addresses of two segments, or nil, and the time between their ends. It leaves out the very last, which a camera
// that has hung stores late.
func (l listing) lastStretch() (first, last *url.URL, between time.Duration) {
	if segments := l.from(l.end() - timedSegments); len(segments) > 2 && !l.recorded {
		segments = segments[:len(segments)-1]
		first, _ = l.at.Parse(segments[0].name) // which gives nil if it fails
		last, _ = l.at.Parse(segments[len(segments)-1].name)
		return first, last, lengthOf(segments[1:])
	}
	if !l.addressed() || len(l.tracks[0].segments) <= 2 {
		return nil, nil, 0
	}
	t := l.tracks[0]
	from, to := t.segments[max(0, len(t.segments)-timedSegments)], t.segments[len(t.segments)-2]
	first, _ = t.address(l.at, t.Template.Media, from)
	last, _ = t.address(l.at, t.Template.Media, to)
	return first, last, to.end - from.end
}
