package media

import "time"

// Event is a match or a show. Fans are offered only the replays of the newest. The zero value is the time before the first.
type Event struct {
	// Number counts them. It rises if origins that were apart turn out to have counted an event each.
	Number uint64 `json:"number"`
	Title  string `json:"title"`
	// Started is by an origin's wall clock, to a millisecond. It tells events apart, and orders them.
	Started time.Time `json:"started,omitzero"`
}

// Newer returns the later of two events, with a number above the other's.
func (e Event) Newer(other Event) Event {
	switch order := e.Started.Compare(other.Started); {
	case order == 0:
		return Event{max(e.Number, other.Number), max(e.Title, other.Title), e.Started}
	case order < 0:
		e, other = other, e
	}
	e.Number = max(e.Number, other.Number+1)
	return e
}

// Start is Started as an Instant, and zero before the first event.
func (e Event) Start() Instant { return max(0, InstantOf(e.Started)) }

// Follows tells whether a take is a replay of an earlier event. That takes two signs, so a replay is hidden neither because its origin had
// missed the start, nor because a clock was set back. An angle goes by its lead.
func (e Event) Follows(d Description) bool {
	return d.Kind == Replay && !d.IsAngle() && d.Event < e.Start() && InstantOf(d.Created) < e.Start()
}
