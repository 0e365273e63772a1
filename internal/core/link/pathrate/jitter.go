package pathrate

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Jitter and a weak path's own queue look alike: round trips are long, and acknowledgements come in bunches. But the first wants more bytes in the
// socket and more patience, and the second fewer and less. What tells them apart is the handshake, which no video holds up. That is only one draw of
// the jitter, and may be a lucky one, so the wire's last few connections speak for each other.

// mostJitter is the longest that is allowed for. A round trip that is always later than that stands in a queue.
const mostJitter = 12 * UnsentTime

// handshakes is by how much the wire's last ones were later than their paths' least round trips. A phone can hold up its own, so each viewer has only one.
type handshakes struct {
	viewers []plan.ViewerID
	late    []time.Duration
	median  time.Duration
}

func (h *handshakes) add(viewer plan.ViewerID, late time.Duration) {
	const kept = 9
	if i := slices.Index(h.viewers, viewer); i >= 0 {
		h.viewers, h.late = slices.Delete(h.viewers, i, i+1), slices.Delete(h.late, i, i+1)
	}
	h.viewers = append(h.viewers[max(0, len(h.viewers)+1-kept):], viewer)
	h.late = append(h.late[max(0, len(h.late)+1-kept):], late)
	h.median = slices.Sorted(slices.Values(h.late))[(len(h.late)-1)/2]
}

// settle follows the calmest round trip. Once the least is known well enough to judge the handshake by, it tells the wire.
func (p *Path) settle(r Reading, arrived int) {
	if !p.read {
		p.firstRTT = r.RTT
	}
	young := p.delivered < 4*trainBytes
	if young || r.RTT < p.calmRTT {
		p.calmRTT, p.delivered = r.RTT, p.delivered+arrived
	}
	if young && p.delivered >= 4*trainBytes {
		p.Wire.handshakes.add(p.Viewer, p.firstRTT-r.LeastRTT)
	}
}

// jitter is how late an acknowledgement can be with no queue on the path. The calmest round trip has about a third of that over the least, and so has
// a usual handshake, which counts as far as the path's own round trips bear it out. What a few packets take at the path's best is put down to itself.
func (p *Path) jitter() time.Duration {
	least, usual := p.reading.LeastRTT, p.Wire.handshakes.median
	if max(p.firstRTT-least, usual) <= UnsentTime/2 {
		return 0
	}
	late := max(p.roundTrip()-least, min(usual, p.usualRTT-least))
	return 3 * max(0, min(late, mostJitter/3)-max(p.kbps, p.over.mostKbps).Time(3*packetBytes))
}
