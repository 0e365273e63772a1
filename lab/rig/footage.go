package rig

import (
	"math/rand/v2"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
)

// Rungs makes the same opaque segments, of nominal size, whenever it is given the same seq and salt.
func (h *Hall) Rungs(seq int, salt byte) (rungs [][]byte) {
	for rung, kbps := range h.Venue.Ladder {
		b := make([]byte, kbps.Bytes(plan.SegmentTime))
		_, _ = rand.NewChaCha8([32]byte{salt, byte(rung), byte(seq), byte(seq >> 8)}).Read(b) // it cannot fail
		rungs = append(rungs, b)
	}
	return rungs
}

// Parts cuts the same segments into parts, of which the first is the longest, as with a key frame.
func (h *Hall) Parts(seq int, salt byte) []ingest.Part {
	parts := make([]ingest.Part, media.Parts)
	for _, rest := range h.Rungs(seq, salt) {
		size := len(rest) / (media.Parts + 1) / media.PartAlign * media.PartAlign
		for i := range parts {
			n := size
			switch i {
			case 0:
				n *= 2
			case media.Parts - 1:
				n = len(rest)
			}
			parts[i], rest = append(parts[i], rest[:n]), rest[n:]
		}
	}
	return parts
}
