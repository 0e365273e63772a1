// Package stall hangs up on a source that stays connected and sends nothing.
package stall

import (
	"errors"
	"io"
	"sync/atomic"
	"time"
)

const (
	// Time is for how long a source may send nothing.
	Time = 5 * time.Second
	// maxDoublings allows for two of the longest usual intervals between key frames.
	maxDoublings = 2
)

// Err is why a source was hung up on.
var Err = errors.New("nothing arrives")

// Watch follows one source over all its connections. A relay may need longer than Time to start, and would then never be
// heard. So each connection that stalls doubles the time for the next. The zero value is ready for use.
type Watch struct{ doublings atomic.Int32 }

// Reset says that the last connection gave video.
func (w *Watch) Reset() { w.doublings.Store(0) }

// Guard wraps a connection. hangUp must end a read that waits. The time between reads does not count, since that is not the source's.
func (w *Watch) Guard(source io.Reader, hangUp func()) io.Reader {
	doublings := w.doublings.Load()
	return guard{source, Time << doublings, func() {
		w.doublings.Store(min(doublings+1, maxDoublings))
		hangUp()
	}}
}

type guard struct {
	source io.Reader
	limit  time.Duration
	hangUp func()
}

func (g guard) Read(b []byte) (int, error) {
	timer := time.AfterFunc(g.limit, g.hangUp)
	n, err := g.source.Read(b)
	if !timer.Stop() {
		return n, Err
	}
	return n, err
}
