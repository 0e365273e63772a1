package edge

import "crypto/tls"

// keyExchanges leaves out ML-KEM, which makes a handshake a third dearer, and thousands come at once when an edge fails. It guards a
// recording against the computers of years to come, and what crosses these connections is public video and tickets for one evening.
var keyExchanges = []tls.CurveID{tls.X25519, tls.CurveP256, tls.CurveP384}

// handshakesPerTick take about as long as a tick lasts. Go runs goroutines in turn, so without a bound a storm of them would keep
// the tick from running, and the silence would make more phones dial.
const handshakesPerTick = 8

// handshakes holds a token for each that has begun, until a worker's tick takes it away.
type handshakes chan struct{}

func newHandshakes(workers int) handshakes { return make(handshakes, workers*handshakesPerTick) }

// allow lets more begin, however late the worker is. A fan who waits for one has no video at all, and dials elsewhere if it takes long.
func (h handshakes) allow() {
	for range handshakesPerTick {
		select {
		case <-h:
		default:
			return
		}
	}
}
