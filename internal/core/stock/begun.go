package stock

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A part decodes only after the key frame of its own rung. A led player asks for each part by an address that has no rung, so the link
// must remember at which one that player began the segment. Where it cannot know, it refuses the part.
//
// An encoder may also have given two origins different bytes under one name, and no stock player checks what it joins. So the link sends
// any player the rest of a segment only if it began that here, and only from the same content. Players with no name count as one, so they are
// never sent to another link, where one could pass for another.

const (
	// mostBegun is how many segments a ticket's players may be in at once. Each asks for the next before it has all of the last.
	mostBegun = 4 * MaxPaths
	// partsListedFor is more than the time from a segment's filming for which a playlist lists its parts.
	partsListedFor = 4 * plan.SegmentTime
	// unnamedKeptFor is how long a ticket is remembered after a player with no name has asked for video. The
	// request may wait for its part to be filmed, and another player may then begin the same segment while that is listed.
	unnamedKeptFor = 2 * partsListedFor
)

// begunSegment is a segment of which a stock player has been promised some.
type begunSegment struct {
	ref    media.Ref
	led    bool
	player Player
	// shared says that more than one download has counted on its rung.
	shared bool
	// ambiguous says that players with no name have begun it at two rungs or of two contents, or may have.
	ambiguous bool
	// elsewhere says that the player was sent to a neighbour for it, and so gets no more of it from this link.
	elsewhere bool
	// sent is what went in answer to requests for single parts.
	sent sentParts
}

// sentParts has the digest of each part of a segment that has been sent, and zero for the others.
type sentParts struct {
	ref     media.Ref
	digests [media.MaxParts]media.Digest
}

// add notes a part, and is false if it or those before it are of another content than was sent. The store may have dropped the
// segment meanwhile, and fetched it again.
func (s *sentParts) add(before []*media.Part, last *media.Part) bool {
	if s.ref != last.Ref {
		*s = sentParts{ref: last.Ref}
	}
	differs := func(part *media.Part) bool {
		sent := s.digests[part.Index]
		return sent != media.Digest{} && sent != part.Digest
	}
	if differs(last) || slices.ContainsFunc(before, differs) {
		return false
	}
	s.digests[last.Index] = last.Digest
	return true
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

// mayHaveForgotten tells whether a player with no name may have begun a download's segment without the link knowing: in the link's
// last life, or so long ago that the ticket has been let go. No playlist lists a replay's parts.
func (ps *Players) mayHaveForgotten(now time.Duration, store link.Store, d Download) bool {
	feed := store.Feed(d.Ref.ID().String())
	return d.unnamed() && feed.Kind == media.Live && feed.FilmedAt(feed.At(d.Ref.Seq, 0)) < max(ps.startedAt, now-partsListedFor)
}

func (d Download) unnamed() bool { return d.Player == 0 }

// note takes in a download that has been accepted, at its rung.
func (b *begunSegments) note(d Download, mayHaveForgotten bool) *begunSegment {
	s := b.find(d)
	if s == nil {
		s = &begunSegment{ref: d.Ref, led: d.Led, player: d.Player, ambiguous: mayHaveForgotten}
	} else {
		s.ambiguous = s.ambiguous || d.unnamed() && s.ref != d.Ref
		s.ref, s.shared = d.Ref, true
		*b = slices.DeleteFunc(*b, func(other *begunSegment) bool { return other == s })
	}
	*b = slices.Insert((*b)[:min(len(*b), mostBegun-1)], 0, s)
	return s
}
