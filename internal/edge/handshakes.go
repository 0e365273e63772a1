package edge

// handshakesPerTick take about as long as a tick lasts. Go runs goroutines in turn, so without a bound a storm of them would keep
// the tick from running, and the silence would make more phones dial.
const handshakesPerTick = 8

// handshakes holds a token for each that has begun, until a worker's tick takes it away.
type handshakes chan struct{}

func newHandshakes(workers int) handshakes { return make(handshakes, workers*handshakesPerTick) }

// allow lets more begin. An overloaded worker's core would go on little else, so it lets only one.
func (h handshakes) allow(overloaded bool) {
	for range handshakesPerTick {
		select {
		case <-h:
		default:
			return
		}
		if overloaded {
			return
		}
	}
}
