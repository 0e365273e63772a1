package edge

import (
	"crypto/tls"
	"time"
)

// keyExchanges leaves out ML-KEM, which makes a handshake a third dearer, and thousands come at once when an edge fails. It guards a
// recording against the computers of years to come, and what crosses these connections is public video and tickets for one evening.
var keyExchanges = []tls.CurveID{tls.X25519, tls.CurveP256, tls.CurveP384}

// A handshake takes about handshakeTime of a core. Go runs goroutines in turn, so without a bound a storm of them would keep the tick from
// running, and the silence would make more phones dial. So at most mostHandshakes begin between two of a worker's ticks.
const handshakeTime, mostHandshakes = 500 * time.Microsecond, 48

// handshakes holds a token for each that has begun, until a worker's tick takes it away.
type handshakes chan struct{}

func newHandshakes(workers int) handshakes { return make(handshakes, workers*mostHandshakes) }

// allow lets as many more begin as would fill the time since the last tick. So a worker whose ticks are rare admits no fewer: a fan who waits
// for a handshake has no video at all, and dials elsewhere if it takes long.
func (h handshakes) allow(sinceTick time.Duration) {
	for range min(max(1, sinceTick/handshakeTime), mostHandshakes) {
		select {
		case <-h:
		default:
			return
		}
	}
}

// allowHandshakes follows a tick. The cores of workers that rest are free for them, so the first worker allows theirs too.
func (w *worker) allowHandshakes(sinceTick time.Duration) {
	w.handshakes.allow(sinceTick)
	for _, other := range w.workers {
		if w.index == 0 && other.resting.Load() {
			w.handshakes.allow(sinceTick)
		}
	}
}
