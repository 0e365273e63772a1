package media

import (
	"cmp"
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Description is what is known of a take besides its segments. In a take of video, seq N covers the media time from
// 2N to 2N+2 seconds, so a take has no discontinuity and one Rendition serves a track throughout.
//
// Stamps only widen, and a decided claim's replace a pending one's. Dates only grow, an End is set once, and FinalAt, the Doubts' revision, Retitled,
// Event, Claim, Removal, Hold, Stage, Review, AfterCutoff and Numbering only rise. So nodes that Merge what they hear come to agree, in whatever
// order they hear it, and a node with old knowledge can undo nothing.
type Description struct {
	Feed  string
	Take  Take
	Title string
	// Retitled is higher for a later title, and zero for the first.
	Retitled Instant `json:",omitempty"`
	// Event is the start of the newest event that a replay was made in, or has been brought into.
	Event Instant `json:",omitempty"`
	Kind  Kind
	// Length is a replay's number of segments, and 0 for a live feed.
	Length int
	// Created is read from a wall clock, and never orders replays. A replay's is the earliest of any origin.
	Created time.Time
	Stamps  Stamps
	Claim   Claim
	Removal Removal
	Lineage Lineage `json:",omitzero"`
	Hold    Hold    `json:",omitempty"`
	Stage   Stage   `json:",omitempty"`
	Review  Review  `json:",omitempty"`
	// AfterCutoff is one more than the number of its camera's Cutoffs that were known when a live take began.
	AfterCutoff uint64    `json:",omitempty"`
	Numbering   Numbering `json:",omitzero"`
	// NumberingProof vouches for a Numbering that is not zero, so that a link can give it back to an origin.
	NumberingProof []byte `json:"-"`
	// Broken says that the replay has a seq that no origin can read, so fans are not offered it. Damage can pass, so
	// unlike the rest this is not saved, and each origin's latest word on it holds.
	Broken bool `json:"-"`
	// WasWhole says that this origin's disk has held all of the replay, so a seq that it lacks has been lost. It goes to no peer or backup.
	WasWhole bool `json:"-"`
	// OffAir says that no video of the camera has come lately. Only a link sets it, in what it lists for fans.
	OffAir bool `json:"-"`
	// Proof is the signed Statement of a replay, or of any take that has been removed. With it a link can pass a withdrawal on.
	Proof []byte `json:"-"`
	// Renditions is by track. It is nil for opaque bytes, and once the take is removed. It and Cadence never change.
	Renditions []Rendition
	Cadence    Cadence `json:",omitempty"`
	// LayoutProof vouches for both.
	LayoutProof []byte `json:"-"`
	Dates       Dates  `json:",omitempty"`
	// FinalAt is a seq of a live take. Until that has begun, the newest date is provisional: it may yet be moved earlier. So may one that has
	// been in doubt ever since it was given. No other ever moves.
	FinalAt int    `json:",omitempty"`
	Doubts  Doubts `json:",omitzero"`
	Shot    Shot   `json:",omitzero"`
}

// Shot is what is known of a replay that was cut from a camera. It is zero for any other take, and for a replay that was
// saved before there were angles.
//
// Each angle of a play is a replay of its own, so all rules on saving and copying hold for each. The one that the operator
// named is the lead. Fans are shown the others with it, and they are removed with it.
type Shot struct {
	// Camera is that camera's title, and Source its short name, by which tickets open the replay. Releases before v0.6.0 saved none.
	Camera string
	Source string `json:",omitempty"`
	// End is the position after the last that has video, and Shortfall is by how much that one is shorter than PartTime. An
	// upload that ends short has these two as well, from when its last seq has come.
	End       Position
	Shortfall time.Duration `json:",omitempty"`
	// Lead is zero in the lead itself.
	Lead ID `json:",omitzero"`
	// Picture is a small JPEG. Only a lead has one.
	Picture []byte `json:",omitempty"`
	// Key stands for the request that made a lead, and Cut is how that was settled, as JSON. By them any origin can answer a repeat.
	Key string `json:",omitempty"`
	Cut string `json:",omitempty"`
}

// MaxKeyBytes and MaxCutBytes bound a Shot's Key and Cut. A usual cut takes 70 bytes a camera, and 200 more for each hole.
const (
	MaxKeyBytes = 128
	MaxCutBytes = 64 << 10
)

// MaxLength is the most segments that a replay has: 12 hours.
const MaxLength = int(12 * time.Hour / plan.SegmentTime)

// MaxPictureBytes bounds a Shot's Picture, which every page of a full house may ask for at once.
const MaxPictureBytes = 3000

// IsAngle tells whether the take is one of a lead's other angles.
func (d Description) IsAngle() bool { return d.Shot.Lead.Take != 0 }

// IsDraft tells whether the take is an upload that has no claim to its name, and that no link has been offered.
func (d Description) IsDraft() bool { return d.Stage == Draft && d.Claim == Pending }

// AfterCutoffs is the AfterCutoff of a take that begins in knowledge of all these takes of its feed.
func AfterCutoffs[T Candidate](takes []T) uint64 {
	after := uint64(1)
	for _, t := range takes {
		if d, _ := t.Candidacy(); d.Kind == Cutoff {
			after++
		}
	}
	return after
}

// IsCutOff tells whether this is a live take that began unaware of some Cutoff. after is its feed's AfterCutoffs.
func (d Description) IsCutOff(after uint64) bool {
	return d.Kind == Live && max(1, d.AfterCutoff) < after
}

// End is the position at which a replay ends.
func (d Description) End() Position { return cmp.Or(d.Shot.End, PositionOf(d.Length, 0)) }

// Duration is the media time at which a replay ends.
func (d Description) Duration() time.Duration { return Position(0).Until(d.End()) - d.Shot.Shortfall }

// LastPartShortfall is by how much a replay's last part is shorter than its others.
func (d Description) LastPartShortfall() time.Duration {
	if d.Shot.Shortfall == PartTime { // it has no whole frame
		return d.Cadence.PartTime()
	}
	return d.Shot.Shortfall % d.Cadence.PartTime()
}

// Stamps order the lists of replays, and decide no expiry of one that has a Lineage. An origin stamps a new one with the origins' time, and
// above every stamp that it knows. These are the lowest and the highest that it was given.
// A live take has only High, which orders it among the takes of its own feed.
type Stamps struct{ Low, High uint64 }

// Claim is how far a replay has got in claiming its feed's short name.
type Claim uint8

const (
	// Pending replays are not yet saved by every origin, so one that is away may have a rival.
	Pending Claim = iota
	// Rivalled replays met another take of the same feed while they were Pending. They go by their full names only.
	Rivalled
	// Settled replays were saved by every origin before any knew of a rival. The short name is theirs for ever.
	Settled
)

// Stage is how far the making of a replay has got. It is 0 where that decides nothing.
type Stage uint8

const (
	// Draft uploads are offered only when whole, and lack some seq on every origin, as far as is known. One that is given up leaves its name free.
	Draft Stage = iota + 1
	// Finished uploads are replays like any other.
	Finished
	// Answered cuts are known to have been confirmed to their callers, who therefore do not repeat them.
	Answered
)

// Review is 0 unless a replay was made to await an operator's approval.
type Review uint8

// The values of a Review.
const (
	Unapproved Review = iota + 1
	Approved
)

// Removal says whether a take has been removed, and why. Origins remember a removed take for ever, so that an old disk
// cannot bring it back.
type Removal uint8

const (
	// Kept takes have not been removed.
	Kept Removal = iota
	// Expired replays have made room for newer ones.
	Expired
	// Withdrawn takes were removed by an operator.
	Withdrawn
)

// Statement is what is signed of a replay, or of a take that has been removed, but for its time. A settled replay has its name for ever.
func (d Description) Statement() *Statement {
	s := &Statement{ID: d.ID(), Kind: d.Kind, Removal: d.Removal, Front: d.Length, Cadence: d.Cadence}
	if d.Claim == Settled {
		s.Order = MaxOrder
	}
	return s
}

// Prove makes the Proof that the take has been withdrawn.
func (d Description) Prove(key ed25519.PrivateKey) []byte { return d.withdrawal().Sign(key) }

func (d Description) withdrawal() *Statement {
	return &Statement{ID: d.ID(), Kind: d.Kind, Removal: Withdrawn}
}

// Proven tells whether one of keys made the Proof that the take has been withdrawn. That covers its full name and its kind.
func (d Description) Proven(keys []ed25519.PublicKey) bool {
	return Vouched(keys, d.Proof, d.withdrawal().removalRef(), nil)
}

// ID names the take.
func (d Description) ID() ID { return ID{d.Feed, d.Take} }

// Merge adds what another description of the same take knows, and tells whether that was anything new.
func (d *Description) Merge(other Description) (changed bool) {
	stamps := d.mergedStamps(other)
	changed = stamps != d.Stamps || other.Claim > d.Claim || other.Removal > d.Removal || other.Broken != d.Broken
	d.Stamps, d.Claim, d.Removal, d.Broken = stamps, max(d.Claim, other.Claim), max(d.Removal, other.Removal), other.Broken
	changed = changed || other.Hold > d.Hold || other.Stage > d.Stage || other.AfterCutoff > d.AfterCutoff
	d.Hold, d.Stage, d.AfterCutoff = max(d.Hold, other.Hold), max(d.Stage, other.Stage), max(d.AfterCutoff, other.AfterCutoff)
	if other.Review > d.Review {
		d.Review, changed = other.Review, true
	}
	if other.Numbering.replaces(d.Numbering) {
		d.Numbering, d.NumberingProof, changed = other.Numbering, other.NumberingProof, true
	}
	if d.Removal != Kept {
		var left Shot
		if d.Removal == Withdrawn { // a twin may yet be heard of
			left.Key = cmp.Or(d.Shot.Key, other.Shot.Key)
			changed = changed || left.Key != d.Shot.Key
		}
		d.LayoutProof = nil
		d.Title, d.Renditions, d.Dates, d.FinalAt, d.Doubts, d.Shot, d.Lineage = "", nil, nil, 0, Doubts{}, left, Lineage{}
		return changed
	}
	if other.Lineage.replaces(d.Lineage) {
		d.Lineage, changed = other.Lineage, true
	}
	if d.Shot.End == 0 && other.Shot.End != 0 {
		d.Shot.End, d.Shot.Shortfall, changed = other.Shot.End, other.Shot.Shortfall, true
	}
	if other.Retitled > 0 && cmp.Or(cmp.Compare(other.Retitled, d.Retitled), cmp.Compare(other.Title, d.Title)) > 0 {
		d.Title, d.Retitled, changed = other.Title, other.Retitled, true
	}
	if made := InstantOf(other.Created); d.Kind == Replay && 0 < made && made < InstantOf(d.Created) {
		d.Created, changed = other.Created, true
	}
	if other.WasWhole && !d.WasWhole {
		d.WasWhole, changed = true, true
	}
	if other.Event > d.Event {
		d.Event, changed = other.Event, true
	}
	if other.FinalAt > d.FinalAt {
		d.FinalAt, changed = other.FinalAt, true
	}
	if other.Doubts.Revision > d.Doubts.Revision {
		d.Doubts, changed = other.Doubts, true
	}
	if dates := d.Dates.Merge(other.Dates); !slices.Equal(dates, d.Dates) {
		d.Dates, changed = dates, true
	}
	return changed
}

// mergedStamps widens the stamps, unless only one side's claim is decided. The origin that decided it had heard every origin's stamps.
// Any others come from a disk that has gone back to before that, and would make an old replay seem new.
func (d Description) mergedStamps(other Description) Stamps {
	switch {
	case d.Claim != Pending && other.Claim == Pending:
		return d.Stamps
	case d.Claim == Pending && other.Claim != Pending:
		return cmp.Or(other.Stamps, d.Stamps)
	}
	return Stamps{min(d.Stamps.Low, cmp.Or(other.Stamps.Low, d.Stamps.Low)), max(d.Stamps.High, other.Stamps.High)}
}

// Compare orders takes by their highest stamps.
func (d Description) Compare(other Description) int {
	return cmp.Or(cmp.Compare(d.Stamps.High, other.Stamps.High), cmp.Compare(d.Feed, other.Feed), cmp.Compare(d.Take, other.Take))
}

// NewestRun finds the newest unbroken run among sorted seqs, of at most so many.
func NewestRun(seqs []int, most int) (first, length int) {
	for i := len(seqs) - 1; i >= 0 && length < most && (length == 0 || seqs[i] == first-1); i-- {
		first, length = seqs[i], length+1
	}
	return first, length
}

// Subscriber hears all that an origin holds, then CaughtUp, and each change meanwhile and after. It must not block.
type Subscriber interface {
	// Describe comes before a take's announcements. saved says that the origin has this description on its disk.
	Describe(d Description, saved bool)
	Announce(Announcement)
	// CaughtUp is not whole while the origin cannot read all of its disk. It comes again once that has changed.
	CaughtUp(whole bool)
}
