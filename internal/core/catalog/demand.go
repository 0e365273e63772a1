package catalog

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Encoders find out for themselves that an origin is short of something, and hold rungs back (package shed). The origin tells them what is
// watched, and they tell it that they are holding back, so that its own work can give way too.

const (
	// watchedFor outlasts the two seqs after which edges that take turns among two origins ask the same one again.
	watchedFor = 2*plan.SegmentTime + time.Second
	// shortFor outlasts the pause between two calls of an encoder that holds rungs back, and uploadShortFor that of a replay's upload.
	shortFor, uploadShortFor = plan.SegmentTime, 5 * plan.SegmentTime
)

// demand is a take's.
type demand struct {
	askedAt    map[media.Track]time.Time // of a camera
	shortUntil time.Time
}

// Asked says that an edge wants a segment.
func (c *Catalog) Asked(now time.Time, ref media.Ref) {
	if t := c.find(ref.ID()); t != nil && isLive(t) {
		if t.askedAt == nil {
			t.askedAt = map[media.Track]time.Time{}
		}
		t.askedAt[ref.Track()] = now
	}
}

// Watched is the tracks of a camera that edges have lately wanted.
func (c *Catalog) Watched(now time.Time, id media.ID) (tracks media.Tracks) {
	if t := c.find(id); t != nil {
		for track, at := range t.askedAt {
			if now.Sub(at) < watchedFor {
				tracks |= 1 << track
			}
		}
	}
	return tracks
}

// HoldsBack says that a take's encoder has higher rungs that it will send later. They are not copied from a peer meanwhile.
func (c *Catalog) HoldsBack(now time.Time, id media.ID) {
	if t := c.find(id); t != nil && isLive(t) {
		t.shortUntil = now.Add(shortFor)
	} else if t != nil {
		t.shortUntil = now.Add(uploadShortFor)
	}
}

// Tired says that the origin is short of processor time. It may be too short of it to hear that from the encoders.
func (c *Catalog) Tired(now time.Time) { c.tiredUntil = now.Add(shortFor) }

// HeldBack tells whether a take's encoder has lately said that it holds rungs back.
func (c *Catalog) HeldBack(now time.Time, id media.ID) bool {
	t := c.find(id)
	return t != nil && now.Before(t.shortUntil)
}

// slowToCome is that, or that the encoder is slow to get through.
func (c *Catalog) slowToCome(now time.Time, t *take) bool {
	return now.Before(t.shortUntil) || isLive(t) && now.Before(c.tiredUntil)
}

// Short tells whether at least half of the cameras on the air are held back. Fewer are taken to have narrow uplinks of their own.
func (c *Catalog) Short(now time.Time) bool {
	cameras, short := 0, 0
	for _, t := range c.kept {
		if isLive(t) && now.Sub(t.active) < media.OffAir {
			if cameras++; c.slowToCome(now, t) {
				short++
			}
		}
	}
	return short > 0 && 2*short >= cameras
}
