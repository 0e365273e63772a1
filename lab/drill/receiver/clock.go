package receiver

import "time"

// graceBytes may be seen ahead of the clock. It is one packet, so that a short message on an idle path is not held.
const graceBytes = 1448

// clock says how much of a connection's stream would have come over its path by now, had the bytes come one by one at
// the path's ceiling. It saves nothing up while the path is idle.
//
// A clock for each connection is as good as one for the path, since the shaper lets no train go before the path's last
// one is paid for.
type clock struct {
	at     time.Time
	behind float64 // of the bytes that had arrived by then, those that had yet to pass
}

func (c *clock) advance(to time.Time, bytesPerSecond float64) {
	if to.After(c.at) {
		c.at, c.behind = to, max(0, c.behind-bytesPerSecond*to.Sub(c.at).Seconds())
	}
}

// add counts bytes that arrived no later than at.
func (c *clock) add(at time.Time, bytes int, bytesPerSecond float64) {
	c.advance(at, bytesPerSecond)
	c.behind += float64(bytes)
}

// hidden is how many of the stream's last bytes may not be seen yet.
func (c *clock) hidden(now time.Time, bytesPerSecond float64) int {
	c.advance(now, bytesPerSecond)
	return max(0, int(c.behind)-graceBytes)
}

// repairs finds the bytes that waited in the kernel behind a lost packet. They seem to arrive all at once, with the
// packet's second copy. But that copy went through the shaper after them, so they have already taken their time on the
// path, and the clock must not charge for them again.
type repairs struct {
	bytes   uint64
	packets uint32
}

// waited takes TCP's running counts of the bytes that are in order, and of the packets that were in order as they came.
// It returns how many of the new bytes cannot have come in the new packets.
func (r *repairs) waited(bytes uint64, packets uint32, packetBytes int) int {
	waited := int(bytes-r.bytes) - int(packets-r.packets)*packetBytes
	r.bytes, r.packets = bytes, packets
	return max(0, waited)
}
