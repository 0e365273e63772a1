package media

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Take tells apart the contents that have gone by one feed's name. A live feed has a new take for each run of its
// encoder, and a replay is one take. Whoever makes the content draws the number, so no two need agree on it, and it is
// signed with every segment. Zero names no take.
type Take uint64

// MaxTake keeps a take exact in a browser's numbers.
const MaxTake Take = 1<<48 - 1

const takeDigits = 12

func (t Take) String() string { return fmt.Sprintf("%0*x", takeDigits, uint64(t)) }

// ID names one take of a feed, and so one content for ever. With no Take it is the feed's short name, which stands
// for whichever take is the feed's current one.
type ID struct {
	Feed string
	Take Take
}

// String is the full name, such as main~3f9a01c2b7e4, or the short name if there is no Take.
func (id ID) String() string {
	if id.Take == 0 {
		return id.Feed
	}
	return id.Feed + "~" + id.Take.String()
}

// ParseID undoes String. Any other text is taken whole as a short name, which no feed can have if it holds a '~'.
func ParseID(name string) ID {
	feed, digits, full := strings.Cut(name, "~")
	if !full {
		return ID{Feed: name}
	}
	take, err := strconv.ParseUint(digits, 16, 48)
	if id := (ID{feed, Take(take)}); err == nil && id.String() == name {
		return id
	}
	return ID{Feed: name}
}

// TrackRef names one of the take's segments.
func (id ID) TrackRef(seq int, t Track) Ref {
	if t.IsRung() {
		return id.Ref(seq, plan.Rung(t))
	}
	return Ref{Feed: id.Feed, Take: id.Take, Seq: seq, Side: t}
}

// Ref is TrackRef for a rung.
func (id ID) Ref(seq int, rung plan.Rung) Ref {
	return Ref{Feed: id.Feed, Take: id.Take, Seq: seq, Rung: rung}
}

const (
	// OffAir is how far a live take's newest segment may lag another take's before the feed goes to that other one.
	OffAir = 3 * plan.SegmentTime
	// Abandoned is the silence after which nodes forget a live take that is not its feed's current one. An origin
	// describes a take again whenever it resumes after OffAir, so nobody misses one that has only paused.
	Abandoned = 5 * OffAir
)

// Candidate is a node's record of one take.
type Candidate interface {
	// Candidacy returns its description, and when its newest segment was published, which is zero if it has none.
	Candidacy() (d *Description, newest time.Time)
}

// Current picks, among all the takes of one feed, the one that its short name stands for. Origins and links use the
// same rule, and it reads no wall clock:
//
//   - A replay has the name once it is Settled. While it is Pending it has the name only if no other take is known,
//     not even a removed one. So the name passes from a replay to nothing, but never to another replay. Drafts do not count.
//   - Two are Settled only if every origin lost its disk, and a backup has brought the first back. The later keeps the name.
//   - Of a camera's takes, the latest to start, by its stamp, has the name as soon as it has a segment, and until it goes off air.
func Current[T Candidate](takes []T) (current T, ok bool) {
	if owner, ok := settledOwner(takes); ok {
		if d, _ := owner.Candidacy(); d.Removal == Kept {
			return owner, true
		}
	}
	var latest time.Time
	for _, t := range takes {
		switch d, newest := t.Candidacy(); {
		case d.Removal != Kept:
		case d.Kind == Replay && d.Claim == Pending && (len(takes) == 1 || !d.IsDraft() && Claims(takes) == 1):
			return t, true
		case d.Kind == Live && newest.After(latest):
			latest = newest
		}
	}
	var best *Description
	for _, t := range takes {
		d, newest := t.Candidacy()
		if d.Kind == Live && d.Removal == Kept && latest.Sub(newest) < OffAir && (best == nil || d.Compare(*best) > 0) {
			current, best = t, d
		}
	}
	return current, best != nil
}

// Claims counts those of a feed's takes that have or had a claim to its name.
func Claims[T Candidate](takes []T) (n int) {
	for _, t := range takes {
		if d, _ := t.Candidacy(); !d.IsDraft() {
			n++
		}
	}
	return n
}

// settledOwner is the latest of a feed's Settled replays, removed or not.
func settledOwner[T Candidate](takes []T) (owner T, ok bool) {
	var best *Description
	for _, t := range takes {
		if d, _ := t.Candidacy(); d.Kind == Replay && d.Claim == Settled && (best == nil || d.Compare(*best) > 0) {
			owner, best = t, d
		}
	}
	return owner, best != nil
}

// Resolve finds the take that a short or a full name stands for, among all the takes of each feed.
//
// An angle's short name, such as goal.net, means that camera's angle of the replay called goal. So an angle does not have it if
// another take than its lead has that name, or has been removed with it.
func Resolve[T Candidate](feeds map[string][]T, name ID) (found T, ok bool) {
	takes := feeds[name.Feed]
	if name.Take == 0 {
		if t, ok := Current(takes); ok && followsLead(feeds, t) {
			return t, true
		}
		return found, false
	}
	for _, t := range takes {
		if d, _ := t.Candidacy(); d.Take == name.Take {
			return t, true
		}
	}
	return found, false
}

func followsLead[T Candidate](feeds map[string][]T, t T) bool {
	d, _ := t.Candidacy()
	if !d.IsAngle() {
		return true
	}
	named, ok := settledOwner(feeds[d.Shot.Lead.Feed])
	if !ok {
		named, ok = Current(feeds[d.Shot.Lead.Feed])
	}
	if !ok {
		return true
	}
	lead, _ := named.Candidacy()
	return lead.ID() == d.Shot.Lead
}

// NewTake makes a take's number from six or more random bytes, or from a digest of what the take is made of.
func NewTake(random []byte) Take {
	var t Take
	for _, b := range random[:takeDigits/2] {
		t = t<<8 | Take(b)
	}
	return max(t, 1)
}
