package media

import (
	"slices"
	"time"
)

// Announcement says how much of each track of a seq is published. Its lists are by track, and are never changed.
type Announcement struct {
	ID
	Seq  int
	Born time.Time `json:"-"` // when its base was published, on this process's monotonic clock
	// Cadence and Sides are the take's.
	Cadence Cadence `json:",omitempty"`
	Sides   Tracks  `json:",omitempty"`
	// Sizes and Digests are of each track so far. With none, the origin takes back an earlier announcement.
	Sizes   []int
	Digests []Digest
	// Cuts has the length of each part so far. A replay that was saved before there were parts has none.
	Cuts [][]int `json:",omitempty"`
	// Fingerprints are of the parts that have just been published. Nobody keeps them with the rest.
	Fingerprints []Fingerprint `json:"-"`
	// Statement is the signed one of a live take, as it now stands. It too is not kept with the rest.
	Statement []byte `json:"-"`
}

// Announce describes a seq, given by track. There must be at least one.
func Announce(tracks []*Segment) Announcement {
	h := FirstOf(tracks).Parts[0].Header
	a := Announcement{ID: h.Ref.ID(), Seq: h.Ref.Seq, Cadence: h.Cadence, Sides: h.Sides, Sizes: make([]int, len(tracks)), Digests: make([]Digest, len(tracks))}
	for t, s := range tracks {
		if s == nil {
			continue
		}
		if a.Sizes[t], a.Digests[t] = s.Size(), s.Digest; len(s.Runs) == len(s.Parts) {
			cuts := make([]int, len(s.Runs))
			for i, run := range s.Runs {
				cuts[i] = len(run)
			}
			a.Cuts = WithTrack(a.Cuts, Track(t), cuts)
		}
	}
	return a
}

// FirstOf is the lowest track that a seq has, or nil.
func FirstOf(tracks []*Segment) *Segment {
	if i := slices.IndexFunc(tracks, func(s *Segment) bool { return s != nil }); i >= 0 {
		return tracks[i]
	}
	return nil
}

// Count is how many parts of a track are published.
func (a Announcement) Count(t Track) int {
	if len(a.Cuts) == 0 && OfTrack(a.Sizes, t) > 0 {
		return a.Cadence.Parts()
	}
	return len(OfTrack(a.Cuts, t))
}

// Parts is how many of the seq's parts exist, which is as many as all of its base has.
func (a Announcement) Parts() int {
	parts := a.Cadence.Parts()
	for t := range a.Sides.Base().All() {
		if len(a.Cuts) > 0 {
			parts = min(parts, a.Count(t))
		}
	}
	return parts
}

// Filled is how many of those have bytes.
func (a Announcement) Filled() int {
	if i := slices.Index(OfTrack(a.Cuts, 0), 0); i >= 0 {
		return min(i, a.Parts())
	}
	return a.Parts()
}

// Open tells whether the seq lacks its last parts.
func (a Announcement) Open() bool { return a.Parts() < a.Cadence.Parts() }

// Reaching is the tracks that have at least so many parts, which must be one or more.
func (a Announcement) Reaching(parts int) (ts Tracks) {
	for t := range Track(len(a.Sizes)) {
		if a.Count(t) >= parts {
			ts |= 1 << t
		}
	}
	return ts
}

// Whole is the tracks that have all their parts.
func (a Announcement) Whole() Tracks { return a.Reaching(a.Cadence.Parts()) }

// Agrees tells whether the tracks that are whole in two announcements of a seq have the same bytes in both.
func (a Announcement) Agrees(other Announcement) bool {
	for t := range (a.Whole() & other.Whole()).All() {
		if OfTrack(a.Digests, t) != OfTrack(other.Digests, t) {
			return false
		}
	}
	return true
}

// Only leaves out all tracks but some.
func (a Announcement) Only(keep Tracks) Announcement {
	if drop := a.Reaching(1) &^ keep; drop != 0 {
		return a.with(drop, Announcement{})
	}
	return a
}

// Plus takes from another announcement of the seq each track that has got further there.
func (a Announcement) Plus(other Announcement) (_ Announcement, grown bool) {
	var further Tracks
	for t := range Track(len(other.Sizes)) {
		if other.Count(t) > a.Count(t) && (len(a.Cuts) == 0) == (len(other.Cuts) == 0) {
			further |= 1 << t
		}
	}
	if further == 0 {
		return a, false
	}
	return a.with(further, other), true
}

func (a Announcement) with(tracks Tracks, from Announcement) Announcement {
	a.Sizes, a.Digests, a.Cuts = slices.Clone(a.Sizes), slices.Clone(a.Digests), slices.Clone(a.Cuts)
	for t := range tracks.All() {
		a.Sizes, a.Digests = WithTrack(a.Sizes, t, OfTrack(from.Sizes, t)), WithTrack(a.Digests, t, OfTrack(from.Digests, t))
		if len(a.Cuts) > 0 {
			a.Cuts = WithTrack(a.Cuts, t, OfTrack(from.Cuts, t))
		}
	}
	return a
}

// Bytes is the size of all tracks together.
func (a Announcement) Bytes() (sum int) {
	for _, size := range a.Sizes {
		sum += size
	}
	return sum
}
