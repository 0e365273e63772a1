package phone

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// probeIndex is the part that a probe asks for: a small one that is soon filmed.
const probeIndex = 1

// probe is the way back for a path that has sent bytes which no origin signed. The path is down, and nothing that it sends is
// played, until it has brought one part of the lowest rung intact.
type probe struct {
	askAt time.Duration
	asked bool
	part  part
}

// due tells whether the path's subscription should be sent again, to ask for the part.
func (p *probe) due(c *clock) bool {
	due := !p.asked && c.reached(p.askAt)
	p.asked = p.asked || due
	return due
}

func (p *probe) wishes(now time.Duration, seq int) []proto.Wish {
	if !p.asked {
		return nil
	}
	p.part = part{}
	w := proto.Wish{Seq: seq, Plays: now + proto.MostQuiet}
	w.Slices[probeIndex] = media.AllSlices
	return []proto.Wish{w}
}

// take is done once the part has come, and then tells whether it was intact.
func (p *probe) take(from *path, h *media.Header, m *proto.Piece, checker media.Checker) (done, intact bool) {
	if !p.asked || h.Ref.Rung > 0 || h.Index != probeIndex {
		return false, false
	}
	p.part.put(from, h, m)
	return p.part.have == media.AllSlices, p.part.have == media.AllSlices && p.part.check(0, checker)
}
