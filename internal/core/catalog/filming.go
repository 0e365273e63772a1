package catalog

import (
	"cmp"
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

// maxBegun bounds a take's unfinished seqs. An encoder has one, two while it brings an origin up to date, and another if its higher rungs run ahead.
const maxBegun = 4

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
	s, track := t.sets[ref.Seq], ref.Track()
	_, here := t.here(ref.Seq)
	segment := media.OfTrack(here, track)
	if s.held() && s.Whole().Has(track) { // it may be a rung of another ladder
		if s.used = now; segment == nil {
			return nil, OnDisk
		}
		return segment, InMemory
	}
	filming := isLive(t) && (s == nil && ref.Seq >= t.front || s.held() && ref.Seq >= t.front-1) // a higher rung may trail the base
	if t.Tracks(c.config.Limits.Ladder).Has(track) && (filming || s == nil && ref.Seq < t.Length && !t.Broken) {
		return segment, Coming
	}
	return segment, Nowhere
}

// begunSeq is a live seq whose base lacks its last parts, or all.
type begunSeq struct {
	media.Announcement
	tracks []*media.Segment
}

// agrees tells whether a segment's parts are those that have been published of it, as far as both go.
func (t *take) agrees(segment *media.Segment) bool {
	ref := segment.Parts[0].Ref
	_, here := t.here(ref.Seq)
	ours := media.OfTrack(here, ref.Track())
	if ours == nil || isReplay(t) {
		return true
	}
	last := min(len(ours.Parts), len(segment.Parts)) - 1
	return ours.Parts[last].Header == segment.Parts[last].Header // a header's digest covers all parts before it
}

// extend keeps the newest parts of a seq whose base is not yet whole.
func (c *Catalog) extend(now time.Time, t *take, a media.Announcement, tracks []*media.Segment) {
	if a.Parts() > t.begun[a.Seq].parts() {
		c.stir(now, t, a)
	}
	if t.begun[a.Seq] = (&begunSeq{a, tracks}); len(t.begun) > maxBegun {
		// One of which only higher rungs have come goes first, or those could push out the seq that fans are watching.
		delete(t.begun, slices.MinFunc(slices.Collect(maps.Keys(t.begun)), func(x, y int) int {
			return cmp.Or(min(t.begun[x].Parts(), 1)-min(t.begun[y].Parts(), 1), x-y)
		}))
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
	t.pace.Note(a.Born, a.Cadence.Time(a.Cadence.At(a.Seq, a.Filled())))
	t.active, t.front, t.filmed = now, max(t.front, a.Seq), max(t.filmed, c.time.at(a.Born))
}

// silentFor is how long an unfinished seq gains no part before its encoder may be gone.
const silentFor = time.Second

// Unfinished lists the begun seqs that their encoders may never end, for peers to copy as far as they go.
func (c *Catalog) Unfinished(now time.Time) (all []media.Announcement) {
	for _, t := range c.kept {
		for seq, begun := range t.begun {
			if seq >= t.floor && begun.Parts() > 0 && now.Sub(begun.Born) >= silentFor {
				all = append(all, begun.Announcement)
			}
		}
	}
	return all
}

// Lacks tells whether a peer's unfinished seq has parts that are not here.
func (c *Catalog) Lacks(a media.Announcement) bool {
	t := c.find(a.ID)
	return t != nil && isKept(t) && isLive(t) && c.fits(t, a) &&
		a.Seq >= t.floor && t.sets[a.Seq] == nil && t.begun[a.Seq].parts() < a.Parts()
}

// CopiedUnfinished takes in those parts. They keep their age, or the camera would seem to be on the air again.
func (c *Catalog) CopiedUnfinished(now, born time.Time, tracks []*media.Segment) {
	a := media.Announce(tracks)
	if t := c.find(a.ID); c.Lacks(a) && !slices.ContainsFunc(tracks, func(s *media.Segment) bool { return s != nil && !t.agrees(s) }) {
		_ = c.publishLive(now, born, t, tracks) // the peer has checked them
	}
}
