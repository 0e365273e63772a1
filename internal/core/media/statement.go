package media

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Statement is what an origin signs of a take for phones, which believe nothing else of it. Links only pass statements on.
//
// A link can keep a statement and show it later, so each says when it was true. That is in the origins' time, which they share and
// which never goes back, whatever their wall clocks do. So any two statements can be compared, and a phone needs no wall clock.
type Statement struct {
	ID
	Kind    Kind
	Removal Removal // of a removed take no more is said than when
	// AsOf is when a camera was last filmed, or when a replay was held or had expired. A withdrawal is final, and has none.
	AsOf Instant
	// Order ranks the takes that have gone by the feed's short name. That name stands for the highest one that is on the air.
	Order uint64
	// Front is the seq after the newest whole one: the one that a camera is filming, or a replay's length.
	Front int
	// Oldest is the first seq that the origins hold, and Gaps are the later ones that they have lost, the oldest first.
	Oldest int
	Gaps   []Gap
	// Window is how many of a camera's seqs the origin keeps. It holds fewer while the camera is young, or after a restart.
	Window int
	// Cadence is the take's.
	Cadence Cadence
}

// Gap is the seqs from one up to, but not including, another.
type Gap struct{ From, To int }

const (
	// MaxGaps is the most that a statement has room for.
	MaxGaps = 5
	// MaxOrder is above any camera's, and exact in a browser's numbers.
	MaxOrder = 1<<53 - 1
	// Restated is how much later a camera's statement must be to be news for that alone. Until then each origin's is as good as the
	// other's, so a phone checks one for each segment.
	Restated = 2 * plan.SegmentTime
)

// MostAsOf is as far as the origins' time can be put forward, at some reading of a wall clock. Only a stolen key takes it there. The
// limit moves, so that origins which have been put there can still catch up with all that they sign afterwards.
func MostAsOf(now time.Time) Instant { return InstantOf(now) + MaxInstant }

// Hold sets Oldest and Gaps from the sorted seqs that are held. If the gaps are too many, the oldest ones become one.
func (s *Statement) Hold(seqs []int) {
	s.Oldest, s.Gaps = s.Front, nil
	for _, seq := range slices.Backward(seqs) {
		switch {
		case seq+1 >= s.Oldest:
		case len(s.Gaps) == MaxGaps:
			s.Gaps[0].From = seq + 1
		default:
			s.Gaps = slices.Insert(s.Gaps, 0, Gap{seq + 1, s.Oldest})
		}
		s.Oldest = seq
	}
}

// HeldFrom is the first seq, from one on, that is held or still to be filmed.
func (s *Statement) HeldFrom(seq int) int {
	for _, gap := range s.Gaps {
		if gap.From <= seq && seq < gap.To {
			return gap.To
		}
	}
	return max(seq, s.Oldest)
}

// lacks lists all that is not held before the front, the newest first.
func (s *Statement) lacks() []Gap {
	gaps := append([]Gap{{0, s.Oldest}}, s.Gaps...)
	slices.Reverse(gaps)
	return gaps
}

// Outdates tells whether to go by this statement rather than another of the same take. Of two origins that have got equally
// far, it is the one that has the newest seq on which they differ. A count would not tell them apart, since a window with a gap
// reaches further back. An origin may hold a replay that has expired, so there the later word counts.
func (s *Statement) Outdates(other *Statement) bool {
	later := s.AsOf - other.AsOf
	switch {
	case s.Removal == Withdrawn || other.Removal == Withdrawn:
		return s.Removal > other.Removal
	case s.Removal == Expired || other.Removal == Expired:
		return later > 0 || later == 0 && s.Removal < other.Removal
	case s.Kind == Live:
		later /= Instant(Restated.Milliseconds())
	}
	fuller := slices.CompareFunc(other.lacks(), s.lacks(), func(a, b Gap) int { return cmp.Or(a.To-b.To, b.From-a.From) })
	return cmp.Or(s.Front-other.Front, fuller, cmp.Compare(s.Order, other.Order), cmp.Compare(later, 0)) > 0
}

// Disputes tells whether this statement, or nil, has a seq of a camera that a better one lacks, other than by the moving on of the
// window. Each origin speaks only for what it knows of, so links may be able to fetch that seq. Such a statement is a dissent.
func (s *Statement) Disputes(best *Statement) bool {
	if s == nil || s.Kind != Live || s.Removal != Kept || best.Removal != Kept {
		return false
	}
	return slices.ContainsFunc(best.lacks(), func(gap Gap) bool { return s.StillFrom(gap.From, best) < min(gap.To, s.Front) })
}

// StillFrom is HeldFrom, less what has left the window by the time of a better statement, or is about to. A window is a number of
// seqs, and reaches further back only until its gaps are filled. That number is the lower that the two state, and at least what either holds.
func (s *Statement) StillFrom(seq int, best *Statement) int {
	return s.HeldFrom(max(seq, best.Front-max(s.held(), best.held(), min(s.Window, best.Window))+1))
}

// held counts the seqs that are held.
func (s *Statement) held() int {
	held := s.Front
	for _, gap := range s.lacks() {
		held -= gap.To - gap.From
	}
	return held
}

// IsDissent tells whether to keep this statement beside the best, in place of a dissent that is in hand or nil.
func (s *Statement) IsDissent(best, inHand *Statement) bool {
	return s.Disputes(best) && (!inHand.Disputes(best) || s.Outdates(inHand))
}

// A statement is signed as the header of a part with no bytes, so that clients check one kind of signature. The feed's name has a
// suffix, by the Removal, and no feed's name has a slash. A removal has the Kind for its seq. Any other statement has the Front
// there, its Cadence, and a replay its length. In place of the two hashes are AsOf and the Order (8 bytes each), Oldest and each gap's bounds
// (4 bytes each), and in the last 4 the Window. A withdrawal has the hashes of no bytes.
var statementSuffixes = [...]string{Kept: "kept", Expired: "expired", Withdrawn: "withdrawn"}

func (s *Statement) removalRef() Ref {
	return Ref{Feed: s.Feed + "/" + statementSuffixes[s.Removal], Take: s.Take, Seq: int(s.Kind)}
}

// Sign encodes and signs the statement.
func (s *Statement) Sign(key ed25519.PrivateKey) []byte {
	if s.Removal == Withdrawn {
		return Vouch(key, s.removalRef(), nil)
	}
	h := Header{Ref: Ref{Feed: s.Feed + "/" + statementSuffixes[Kept], Take: s.Take, Seq: s.Front}, Cadence: s.Cadence}
	if s.Removal == Expired {
		h = Header{Ref: s.removalRef()}
	} else if s.Kind == Replay {
		h.Length = s.Front
	}
	b := binary.BigEndian.AppendUint64(nil, uint64(s.AsOf))
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b, s.Order), uint32(s.Oldest))
	for _, gap := range s.Gaps {
		b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, uint32(gap.From)), uint32(gap.To))
	}
	copy(h.Digest[:], b[copy(h.Start[:], b):])
	binary.BigEndian.PutUint32(h.Digest[len(h.Digest)-4:], uint32(s.Window))
	return h.Sign(key)
}

// ReadStatement decodes a statement, and is nil for anything else. It does not check the signature, as a Checker's Open does.
func ReadStatement(signed []byte) *Statement {
	h, err := ReadHeader(signed)
	if err != nil {
		return nil
	}
	feed, suffix, _ := strings.Cut(h.Ref.Feed, "/")
	removal := slices.Index(statementSuffixes[:], suffix)
	if removal < 0 {
		return nil
	}
	s := &Statement{ID: ID{feed, h.Ref.Take}, Kind: Live, Removal: Removal(removal), Cadence: h.Cadence}
	b := slices.Concat(h.Start[:], h.Digest[:])
	if s.Removal != Withdrawn {
		s.AsOf = Instant(min(binary.BigEndian.Uint64(b), MaxOrder))
	}
	if s.Removal != Kept {
		s.Kind = Kind(h.Ref.Seq)
		return s
	}
	if h.Length > 0 {
		s.Kind = Replay
	}
	number := func(at int) int { return int(binary.BigEndian.Uint32(b[at:])) }
	s.Front, s.Order, s.Oldest, s.Window = h.Ref.Seq, binary.BigEndian.Uint64(b[8:]), number(16), number(len(b)-4)
	for at := 20; len(s.Gaps) < MaxGaps && number(at) > 0; at += 8 {
		s.Gaps = append(s.Gaps, Gap{number(at), number(at + 4)})
	}
	return s
}
