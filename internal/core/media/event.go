package media

import (
	"crypto/ed25519"
	"fmt"
	"time"
)

// Event is a match or a show. Fans are offered only the replays of the newest. The zero value is the time before the first.
type Event struct {
	// Number counts them. It rises if origins that were apart turn out to have counted an event each.
	Number uint64 `json:"number"`
	Title  string `json:"title"`
	// Started is by an origin's wall clock, to a millisecond. It tells events apart, and orders them.
	Started time.Time `json:"started,omitzero"`
}

// Newer returns the later of two events, with a number above the other's. Two tries of one request, at origins that were apart, keep theirs.
func (e Event) Newer(other Event) Event {
	switch order := e.Started.Compare(other.Started); {
	case order == 0:
		return Event{max(e.Number, other.Number), max(e.Title, other.Title), e.Started}
	case order < 0:
		e, other = other, e
	}
	if e.Number != other.Number || !other.RepeatedBy(e) {
		e.Number = max(e.Number, other.Number+1)
	}
	return e
}

// RepeatedBy tells whether a later event has this one's title, and starts so soon that its caller may only have tried again.
func (e Event) RepeatedBy(later Event) bool {
	return e.Start() > 0 && e.Title == later.Title && later.Started.Sub(e.Started).Abs() <= RepeatTime
}

// Start is Started as an Instant, and zero before the first event.
func (e Event) Start() Instant { return max(0, InstantOf(e.Started)) }

// Follows tells whether a take is a replay of an earlier event. That takes two signs, so a replay is hidden neither because its origin had
// missed the start, nor because a clock was set back. An angle goes by its lead.
func (e Event) Follows(d Description) bool {
	return d.Kind == Replay && !d.IsAngle() && d.Event < e.Start() && InstantOf(d.Created) < e.Start()
}

// eventRef is the name under which an event is signed. No feed's name has a slash.
var eventRef = Ref{Feed: "/event"}

func (e Event) signedBytes() []byte {
	return fmt.Appendf(nil, "%d/%d/%s", e.Number, int64(e.Start()), e.Title)
}

// Prove signs the event, so that a link can give it back to origins that have lost it.
func (e Event) Prove(key ed25519.PrivateKey) []byte { return Vouch(key, eventRef, e.signedBytes()) }

// Proven tells whether one of keys made that proof.
func (e Event) Proven(keys []ed25519.PublicKey, proof []byte) bool {
	return Vouched(keys, proof, eventRef, e.signedBytes())
}
