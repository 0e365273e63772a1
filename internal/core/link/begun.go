package link

import (
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// A part decodes only after the key frame of its own rung. A led player asks for each part by an address that has no rung, so the link
// must remember at which one that player began the segment. Where it cannot know, it refuses the part.

// mostBegun is how many segments a ticket's players may be in at once. Each asks for the next before it has all of the last.
const mostBegun = 4 * MaxStockPaths

// begunSegment is a segment of which a stock player has been promised some.
type begunSegment struct {
	ref    media.Ref
	led    bool
	player uint32
	// shared says that more than one download has counted on its rung.
	shared bool
	// ambiguous says that players with no name have begun it at two rungs.
	ambiguous bool
}

// begunSegments are one ticket's, the one that was last asked for first.
type begunSegments []*begunSegment

// find returns nil if the download's player has not begun its segment. One that picks its own rung may begin each rung.
func (b begunSegments) find(d Download) *begunSegment {
	for _, s := range b {
		if s.led == d.Led && s.player == d.Player && s.ref.ID() == d.Ref.ID() && s.ref.Seq == d.Ref.Seq && (d.Led || s.ref.Rung == d.Ref.Rung) {
			return s
		}
	}
	return nil
}

// note takes in a download that has been accepted, at its rung.
func (b *begunSegments) note(d Download) *begunSegment {
	s := b.find(d)
	if s == nil {
		s = &begunSegment{ref: d.Ref, led: d.Led, player: d.Player}
	} else {
		s.ambiguous = s.ambiguous || d.Player == 0 && s.ref != d.Ref
		s.ref, s.shared = d.Ref, true
		*b = slices.DeleteFunc(*b, func(other *begunSegment) bool { return other == s })
	}
	*b = slices.Insert((*b)[:min(len(*b), mostBegun-1)], 0, s)
	return s
}
