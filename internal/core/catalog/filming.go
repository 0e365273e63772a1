package catalog

import (
	"maps"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A live seq is published part by part. Until its last part it is only begun: links hear of it, but it is not in the
// window, and peers copy it only once it has stalled.
//
// Only the encoder can end a seq short. If an origin did so after a silence, one that is merely cut off from the camera
// would sign "no bytes" for a part that the other has published. So a seq whose encoder has died stays unfinished.

// maxBegun bounds a take's unfinished seqs. An encoder has one, and two while it brings an origin up to date.
const maxBegun = 3

// Whereabouts says where a segment is.
type Whereabouts uint8

const (
	// Nowhere means that this origin does not have the segment whole, and does not expect to be sent it.
	Nowhere Whereabouts = iota
	// Coming segments have parts that are yet to be put.
	Coming
	// InMemory segments are whole.
	InMemory
	// OnDisk segments must be read, and the outcome of that goes to Read.
	OnDisk
)

// Find returns as much of a segment as is in memory, or nil.
func (c *Catalog) Find(now time.Time, ref media.Ref) (*media.Segment, Whereabouts) {
	t := c.find(ref.ID())
	if t == nil || ref.Take == 0 || !isKept(t) {
		return nil, Nowhere
	}
	s := t.sets[ref.Seq]
	if s.held() && int(ref.Rung) < len(s.rungs) { // they may be those of another ladder
		if s.used = now; s.rungs[ref.Rung] == nil {
			return nil, OnDisk
		}
		return s.rungs[ref.Rung], InMemory
	}
	if ref.Rung > c.config.Limits.Ladder.Top() {
		return nil, Nowhere
	}
	var segment *media.Segment
	if begun := t.begun[ref.Seq]; begun != nil {
		segment = begun.rungs[ref.Rung]
	}
	if s == nil && (isLive(t) && ref.Seq >= t.front || ref.Seq < t.Length && !t.Broken) {
		return segment, Coming
	}
	return segment, Nowhere
}

// begunSeq is a live seq that lacks its last parts.
type begunSeq struct {
	media.Announcement
	rungs []*media.Segment
}

// agrees tells whether a segment's parts are those that have been published of it, as far as both go.
func (t *take) agrees(segment *media.Segment) bool {
	ref, ours := segment.Parts[0].Ref, segment
	if begun := t.begun[ref.Seq]; begun != nil {
		ours = begun.rungs[ref.Rung]
	} else if s := t.sets[ref.Seq]; s.held() && isLive(t) {
		ours = s.rungs[ref.Rung]
	}
	last := min(len(ours.Parts), len(segment.Parts)) - 1
	return ours.Parts[last].Header == segment.Parts[last].Header // a header's digest covers all parts before it
}

// extend publishes the newest parts of a seq that is not yet whole.
func (c *Catalog) extend(now time.Time, t *take, a media.Announcement, rungs []*media.Segment) {
	had := t.begun[a.Seq].parts()
	if t.sets[a.Seq] != nil || a.Parts() <= had { // a peer may have the whole, which these can be checked against only when whole
		return
	}
	c.stir(now, t, a)
	if t.begun[a.Seq] = (&begunSeq{a, rungs}); len(t.begun) > maxBegun {
		delete(t.begun, slices.Min(slices.Collect(maps.Keys(t.begun))))
	}
	c.number(t)
	c.config.Published(t.Kind, rungs, had)
	a.Fingerprints, a.Statement = media.FingerprintsOf(rungs, had), c.statement(t)
	for _, s := range c.told(t.Feed) {
		if s.link {
			s.Announce(a)
		}
	}
}

func (b *begunSeq) parts() int {
	if b == nil {
		return 0
	}
	return b.Parts()
}

// bornAt is when a seq that comes now counts as published. One that fills a hole is as old as its place, so that no fan is started there
// and no camera seems to be on the air for it.
func (t *take) bornAt(now time.Time, seq int) time.Time {
	if !isLive(t) || seq >= t.front {
		return now
	}
	_, newest := announced{t}.Candidacy()
	return newest.Add(-time.Duration(t.front-seq-1) * plan.SegmentTime)
}

// stir notes that a live take has gained video.
func (c *Catalog) stir(now time.Time, t *take, a media.Announcement) {
	if now.Sub(t.active) >= media.OffAir {
		c.describe(t) // subscribers may have forgotten it
	}
	t.pace.Note(a.Born, time.Duration(media.PositionOf(a.Seq, a.Filled()))*media.PartTime)
	t.active, t.front, t.filmed = now, max(t.front, a.Seq), max(t.filmed, c.time.at(a.Born))
}

// stalledParts is for how many parts' time an unfinished seq gains none before its encoder may be gone.
const stalledParts = 5

// Unfinished lists the begun seqs that their encoders may never end, for peers to copy as far as they go.
func (c *Catalog) Unfinished(now time.Time) (all []media.Announcement) {
	for _, t := range c.kept {
		for seq, begun := range t.begun {
			if seq >= t.floor && now.Sub(begun.Born) >= stalledParts*media.PartTime {
				all = append(all, begun.Announcement)
			}
		}
	}
	return all
}

// Lacks tells whether a peer's unfinished seq has parts that are not here.
func (c *Catalog) Lacks(a media.Announcement) bool {
	t := c.find(a.ID)
	return t != nil && isKept(t) && isLive(t) && len(a.Sizes) == len(c.config.Limits.Ladder) &&
		a.Seq >= t.floor && t.sets[a.Seq] == nil && t.begun[a.Seq].parts() < a.Parts()
}

// CopiedUnfinished takes in those parts. They keep their age, or the camera would seem to be on the air again.
func (c *Catalog) CopiedUnfinished(now, born time.Time, rungs []*media.Segment) {
	a := media.Announce(rungs)
	if a.Born = born; c.Lacks(a) && !slices.ContainsFunc(rungs, func(s *media.Segment) bool { return !c.find(a.ID).agrees(s) }) {
		c.extend(now, c.find(a.ID), a, rungs)
	}
}
