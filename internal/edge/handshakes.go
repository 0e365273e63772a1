package edge

import (
	"crypto/tls"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/edge/overload"
)

// keyExchanges leaves out ML-KEM, which makes a handshake a third dearer, and thousands come at once when an edge fails. It guards a
// recording against the computers of years to come, and what crosses these connections is public video and tickets for one evening.
var keyExchanges = []tls.CurveID{tls.X25519, tls.CurveP256, tls.CurveP384}

// handshakesPerTick take about as long as a tick lasts. Go runs goroutines in turn, so without a bound a storm of them would keep
// the tick from running, and the silence would make more phones dial.
const handshakesPerTick = 8

// handshakes holds a token for each that has begun, until a worker's tick takes it away.
type handshakes chan struct{}

func newHandshakes(workers int) handshakes { return make(handshakes, workers*handshakesPerTick) }

// hasNoTime tells whether a worker whose last tick took so long must hold handshakes back. To be overloaded is not enough: that lasts for
// a second or more after its cause, and those who wait have no video at all.
func hasNoTime(g *overload.Governor, took time.Duration) bool {
	return g.Overloaded() && took >= g.NextTick()
}

// allow lets more begin, or only one.
func (h handshakes) allow(onlyOne bool) {
	for range handshakesPerTick {
		select {
		case <-h:
		default:
			return
		}
		if onlyOne {
			return
		}
	}
}
