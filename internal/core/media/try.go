package media

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"strings"
	"time"
)

// Origins that are apart may each be asked for one cut, and make other takes of it. A cut is known by its key, which its request fixes
// before the first try. Takes of one cut are twins, and are listed, counted and edited as one replay.
//
// Only a request that says when its play ends can mean no other play. So only such twins are deleted for each other. Any other cut that
// meets a withdrawal of its name may be the withdrawn play or not, and is Held until an operator has said which.

// The prefixes of keys.
const (
	exactKey = "at-"
	runKey   = "run-"
)

// ExactKey is the key of a request that names its play's end, or its footage.
func ExactKey(digest string) string { return exactKey + digest }

// RunKey is the key of a request that does neither, and has no key from its caller. Each run of it asks for a new replay, and so is refused
// wherever another run's is known. Where none is, it makes a twin.
func RunKey(digest, run string) string { return runKey + digest + "." + run }

// Hold says whether a cut is kept from fans, because a replay of its name has been withdrawn.
type Hold uint8

const (
	// Held replays stay on the origins' disks, and links are told that they have expired.
	Held Hold = iota + 1
	// Cleared replays are known to be plays of their own, by an operator's word.
	Cleared
)

// Try is what tells the takes of one feed's cuts apart. Its Key is empty if no request for a cut made the take.
type Try struct {
	Key               string
	Settled, Answered bool
	Hold              Hold
	// From and To bound its dated pictures, and Length is for how long it plays.
	From, To Instant
	Length   time.Duration
	Take     Take
}

// Exact tells whether the key stands for one play only.
func (t Try) Exact() bool { return strings.HasPrefix(t.Key, exactKey) }

// Run tells whether the key is a RunKey.
func (t Try) Run() bool { return t.request() != t.Key }

func (t Try) request() string {
	if request, _, _ := strings.Cut(t.Key, "."); strings.HasPrefix(request, runKey) {
		return request
	}
	return t.Key
}

// open tells whether it is a cut of which an origin may have made another take, unheard. Every origin has saved a settled one.
func (t Try) open() bool { return t.Key != "" && !t.Settled && t.Hold != Cleared }

// RepeatTime is far longer than a caller goes on repeating a cut that runs up to now, since a later try would not have its play.
const RepeatTime = 5 * time.Minute

// near decides only whether two takes are listed as one. No withdrawal that is heard of later depends on it.
func (t Try) near(other Try) bool {
	if t.To == 0 || other.To == 0 {
		return !t.Answered || !other.Answered
	}
	return t.To.Sub(other.To).Abs() <= RepeatTime && !t.overBefore(other) && !other.overBefore(t)
}

// overBefore tells whether another run can be no repeat of this one: that had no reason to be repeated, and none of its play is in the other.
func (t Try) overBefore(other Try) bool { return t.Answered && t.To <= other.From }

// Same tells whether both are of one cut.
func (t Try) Same(other Try) bool {
	return t.request() == other.request() && (t.open() && other.open() && t.near(other) || t.Exact() && (!t.Settled || !other.Settled))
}

// MayBeWithdrawn tells whether the take is to be Held, if another of its name has been withdrawn.
func (t Try) MayBeWithdrawn() bool { return t.open() }

// Compare puts last the twin that fans are shown: the longer. Tries that run up to now have other footage, and of those it is the later,
// which its caller was told of.
func (t Try) Compare(other Try) int {
	if t.Exact() {
		t.To = other.To
	}
	return cmp.Or(cmp.Compare(t.request(), other.request()), cmp.Compare(t.To, other.To), cmp.Compare(t.Length, other.Length), cmp.Compare(t.Take, other.Take))
}

// Try is that of the take.
func (d Description) Try() Try {
	if d.Shot.Key == "" {
		return Try{}
	}
	from, to := d.Dates.During(0, d.Duration())
	return Try{d.Shot.Key, d.Claim == Settled, d.Stage == Answered, d.Hold, from, to, d.Duration(), d.Take}
}

// SameCut tells whether two takes are twins.
func (d Description) SameCut(other Description) bool {
	return d.Feed == other.Feed && d.Take != other.Take && d.Try().Same(other.Try())
}

// Outlasts tells whether fans are shown this take rather than a twin.
func (d Description) Outlasts(twin Description) bool { return d.Try().Compare(twin.Try()) > 0 }

// KeyCutoff is made when a cut is withdrawn that may have an unheard twin, and its caller has named the cut by its end or by a key. Edges
// pass on only a withdrawal's name, so the key is in the name of this one. Its Take is when the cut was made.
func (d Description) KeyCutoff() (_ Description, ok bool) {
	if d.Shot.Key == "" || d.Try().Run() {
		return Description{}, false
	}
	digest := sha256.Sum256([]byte(d.Feed + "/" + d.Shot.Key))
	return Description{Feed: fmt.Sprintf("_cut-%x", digest[:16]), Take: Take(max(1, InstantOf(d.Created))), Kind: Cutoff, Removal: Withdrawn}, true
}

// Reaches tells whether a KeyCutoff means a cut that has its key. Unless that is exact, a button may send it again for another play.
func (d Description) Reaches(cut Description) bool {
	return cut.Try().Exact() || Instant(d.Take).Sub(InstantOf(cut.Created)).Abs() <= RepeatTime
}
