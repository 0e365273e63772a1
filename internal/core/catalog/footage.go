package catalog

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Cameras lists each camera's current take, by name.
func (c *Catalog) Cameras() (all []Status) {
	for _, t := range c.kept {
		if c.isCamera(t) {
			all = append(all, c.status(t))
		}
	}
	slices.SortFunc(all, func(a, b Status) int { return cmp.Compare(a.Feed, b.Feed) })
	return all
}

// isCamera tells whether a take is a camera's current one.
func (c *Catalog) isCamera(t *take) bool { return isLive(t) && c.find(media.ID{Feed: t.Feed}) == t }

// OtherTakes lists a camera's takes besides its current one, the latest first. It leaves out any that would be gone before a cut of it came.
func (c *Catalog) OtherTakes(now time.Time, current media.ID) (all []Status) {
	for _, t := range c.feeds[current.Feed] {
		if isLive(t) && isKept(t) && t.ID() != current && !c.forgettable(now.Add(leavingTime), t) {
			all = append(all, c.status(t))
		}
	}
	slices.SortFunc(all, func(a, b Status) int { return b.Compare(a.Description) })
	return all
}

// partial counts the positions with video in each of a live take's seqs that ended short, or is unfinished.
func (t *take) partial() map[int]int {
	parts := map[int]int{}
	for seq, begun := range t.begun {
		if seq >= t.floor && begun.Filled() >= t.Cadence.PerPosition() {
			parts[seq] = begun.Filled() / t.Cadence.PerPosition()
		}
	}
	for seq, s := range t.sets {
		if filled := t.Cadence.Positions(s.Filled()); s.held() && filled < media.Parts {
			parts[seq] = filled
		}
	}
	return parts
}

// Footage is some seqs of a live take, to cut a replay from.
type Footage struct {
	From  media.Description
	First int
	Seqs  [][]*media.Segment // by seq, then track
	// End is the position at which the replay ends. The last seq may go on after that, or not be whole yet.
	End media.Position
	// Shortfall is as in a media.Shot.
	Shortfall time.Duration
}

// parts is how many of one of its seqs' parts a replay takes.
func (f Footage) parts(seq int) int {
	return min(int(f.End-media.PositionOf(seq, 0)), media.Parts) * f.From.Cadence.PerPosition()
}

// Take is that of the replay. It is a digest of what is cut, so the same cut is the same take on every origin, and
// another cut is another take. lead is zero unless the replay is to be one of another's angles.
func (f Footage) Take(lead media.ID) media.Take {
	digest := sha256.Sum256(fmt.Appendf(nil, "%v/%d/%d/%v", f.From.ID(), f.First, f.End, lead))
	return media.NewTake(digest[:])
}

// Footage finds so many positions of a live take, from the start of a seq. They may reach into the seq that is being filmed.
func (c *Catalog) Footage(name media.ID, first, parts int) (Footage, error) {
	t, err := c.lookUp(name)
	if err != nil {
		return Footage{}, err
	}
	window, most := c.window(), c.window()
	if len(t.leaving) > 0 && first < t.floor { // the window may have been longer when the cut was settled
		most = max(window, len(t.sets)+len(t.leaving))
	}
	if parts <= 0 || parts >= (most+1)*media.Parts {
		return Footage{}, refuse(ErrInvalid, "seconds must be from 1 to %d (window_seconds and window_mb)", 2*window)
	}
	if t.Kind != media.Live {
		return Footage{}, refuse(ErrConflict, "%v is not a live feed", name)
	}
	f := Footage{From: t.Description, First: first}
	if first < t.floor { // it may have left for the loss of its date
		f.From.Dates = slices.Concat(t.lostDates, t.Dates)
	}
	for seq := first; parts > 0; seq, parts = seq+1, parts-media.Parts {
		var a media.Announcement
		s, begun := t.sets[seq], t.begun[seq]
		if i := slices.IndexFunc(t.leaving, func(left *set) bool { return left.Seq == seq }); i >= 0 {
			s = t.leaving[i]
		}
		if s.held() {
			a, f.Seqs = s.Announcement, append(f.Seqs, s.tracks)
		} else if begun.parts() >= parts*t.Cadence.PerPosition() {
			a, f.Seqs = begun.Announcement, append(f.Seqs, begun.tracks)
		} else if seq < t.floor {
			return Footage{}, refuse(ErrLeft, "%v/%d is not in the window", name, seq)
		} else {
			return Footage{}, refuse(ErrConflict, "%v/%d is not in the window", name, seq)
		}
		filled := min(parts*t.Cadence.PerPosition(), a.Filled())
		positions := t.Cadence.Positions(filled)
		f.End, f.Shortfall = media.PositionOf(seq-first, positions), time.Duration(positions)*media.PartTime-t.Cadence.Time(media.PartNumber(filled))
	}
	if misdated(f.From.Dates, first, len(f.Seqs)) {
		return Footage{}, tooManyDrops(name)
	}
	return f, nil
}

// Tracks gives those tracks of one seq of some footage that have all which a replay takes of it, and how many parts that is. It tells whether
// the take has others, which may be on their way. The window is looked at again, since they may have come meanwhile.
func (c *Catalog) Tracks(f Footage, seq int) (tracks []*media.Segment, parts int, more bool) {
	tracks, parts = slices.Clone(f.Seqs[seq]), f.parts(seq)
	var now []*media.Segment
	if t := c.find(f.From.ID()); t != nil && isKept(t) {
		_, now = t.here(f.First + seq)
	}
	for track := range f.From.Tracks(c.config.Limits.Ladder).All() {
		segment := cmp.Or(media.OfTrack(now, track), media.OfTrack(tracks, track))
		if segment == nil || len(segment.Parts) < parts {
			segment, more = nil, now != nil
		}
		tracks = media.WithTrack(tracks, track, segment)
	}
	return tracks, parts, more
}

// MayHold tells whether a cut may keep one seq of its footage from fans, for a disk that is far behind. Not once the seq has left the
// window, since the cut alone would then keep it in memory. And for a disk that has stalled, only until fans will soon need it.
func (c *Catalog) MayHold(now, began time.Time, f Footage, seq int) bool {
	t := c.find(f.From.ID())
	inWindow := t != nil && isKept(t) && f.First+seq >= t.floor
	return inWindow && (!c.stalled(now) || now.Sub(began) < time.Duration(seq-1)*plan.SegmentTime)
}

// anglesOf lists the other angles of some replays.
func (c *Catalog) anglesOf(leads []*take) []*take {
	return slices.DeleteFunc(slices.Clone(c.kept), func(t *take) bool { return !slices.Contains(leads, c.leadOf(t)) })
}

// leadOf is nil unless the take is an angle, and its lead is known.
func (c *Catalog) leadOf(t *take) *take {
	if !t.IsAngle() {
		return nil
	}
	return c.find(t.Shot.Lead)
}
