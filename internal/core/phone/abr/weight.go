package abr

import (
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Weights are in percent. No encoder makes a part of over mostWeight, so that can only come of a link's false ladder.
const nominal, mostWeight = 100, 2000

// Weight says, for each position of a segment, by how much a part there is expected to be over its usual length. A scene lasts for several segments,
// so the next is taken to be as heavy. It is never taken to be light, since a light scene ends without warning.
type Weight [media.Parts]int

// Scale weighs a viewing's picture. The parts of a segment are of one scene, so those that have come tell of the rest: these keep the
// proportions of the segment before, and are heavier or lighter together.
type Scale struct {
	Weight
	seq    int
	before Weight
	// seen has the parts of this segment that have come, and known those of any before.
	seen, known [media.Parts]bool
}

// See goes by a signed header. A late one of the segment before is no news, and the first part of a position stands for the rest.
func (s *Scale) See(h *media.Header, ladder plan.Ladder) {
	if h.Bytes == 0 || int(h.Ref.Rung) >= len(ladder) || h.Ref.Seq == s.seq-1 || h.Index%h.Cadence.PerPosition() > 0 {
		return
	}
	if h.Ref.Seq != s.seq {
		for i, seen := range s.seen {
			s.known[i] = s.known[i] || seen
		}
		s.seq, s.before, s.seen = h.Ref.Seq, s.Weight, [media.Parts]bool{}
	}
	usual, at := h.Cadence.UsualBytes(ladder[h.Ref.Rung], h.Index, media.AllSlices), h.Position().Index()
	s.Weight[at], s.seen[at] = min(max(nominal*h.Bytes/max(usual, 1), 1), mostWeight)-nominal, true
	var is, was int
	for i, seen := range s.seen {
		if seen && s.known[i] {
			is, was = is+nominal+s.Weight[i], was+nominal+s.before[i]
		}
	}
	if 4*is <= 5*was && 4*was <= 5*is { // parts vary by that much within a scene
		is, was = 1, 1
	}
	for i, seen := range s.seen {
		if !seen && s.known[i] {
			s.Weight[i] = min(max((nominal+s.before[i])*is/was, 1), mostWeight) - nominal
		}
	}
}

// Of is what a nominal rate really comes to. The first part is usually as long as two.
func (w *Weight) Of(rate plan.Kbps) plan.Kbps {
	over := w[0]
	for _, part := range w {
		over += part
	}
	return rate * plan.Kbps(nominal+max(over, 0)/(media.Parts+1)) / nominal
}

// Bytes is about how long some slices of a part are at a bitrate.
func (w *Weight) Bytes(c media.Cadence, bitrate plan.Kbps, index int, some media.Slices) int {
	return c.UsualBytes(bitrate, index, some) * (nominal + max(w[index/c.PerPosition()], 0)) / nominal
}
