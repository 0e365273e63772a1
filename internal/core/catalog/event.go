package catalog

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// An operator's call may reach an origin hours late, as when that was paused, and must not undo a later one. So the caller first asks where
// its change falls among the others, and gives that with the change. Events and titles then only move forward, and origins just merge them.

// Event is the newest that is known.
func (c *Catalog) Event() media.Event { return c.event }

// KnowsEvent is nil unless the disk has an event that cannot be read, and no other node has told of one.
func (c *Catalog) KnowsEvent() error {
	if c.event.Start() == 0 && c.mayHide("") {
		return refuse(ErrUnread, "this origin has not been able to read which event it is")
	}
	return nil
}

// NextEvent proposes one that starts now, and after every event and replay that is known.
func (c *Catalog) NextEvent(now time.Time) media.Event {
	start := max(media.InstantOf(now), c.event.Start()+1)
	for _, t := range c.kept {
		start = max(start, t.Event+1, media.InstantOf(t.Created)+1)
	}
	return media.Event{Number: c.event.Number + 1, Started: time.UnixMilli(int64(start)).UTC()}
}

// proposalTime is longer than a caller takes between ProposeEvent and StartEvent.
const proposalTime = 10 * time.Second

// ProposeEvent is NextEvent for a request that may be a repeat, which gets the event that its first try has started or is starting.
//
// after is the number of the event that the request ends. Without it, a request that has the present event's title is taken for a
// repeat for some minutes. One with no title says so little that it counts only until a replay has been made.
func (c *Catalog) ProposeEvent(now time.Time, title string, after *uint64) (_ media.Event, begun bool) {
	next := c.NextEvent(now)
	next.Title = title
	madeSince := func(t *take) bool {
		return isReplay(t) && t.Event == c.event.Start() && !t.Created.Before(c.event.Started)
	}
	recent := now.Sub(c.eventHeardAt) <= media.RepeatTime // one that a fast clock has started is always just before the next
	switch {
	case after == nil && recent && c.event.RepeatedBy(next) && (title != "" || !slices.ContainsFunc(c.kept, madeSince)):
		return c.event, true
	case after != nil && *after+1 == c.event.Number && title == c.event.Title:
		return c.event, true
	case after != nil: // this origin may have missed that event
		next.Number = max(next.Number, *after+1)
	}
	if p := c.proposal; p.Number != next.Number || p.Title != title || now.Sub(c.proposedAt) > proposalTime {
		c.proposal, c.proposedAt = next, now
	}
	return c.proposal, false
}

// StartEvent takes in an event from an operator or a peer.
func (c *Catalog) StartEvent(e media.Event) {
	if newer := c.event.Newer(e); newer != c.event {
		c.event, c.eventWrite, c.eventHeardAt = newer, write{due: true}, c.time.now
		c.tellAll()
	}
}

// RestoreEvent takes in the event that is on the disk. A file that a failed write has left there is not safe.
func (c *Catalog) RestoreEvent(e media.Event) {
	if c.StartEvent(e); e.Newer(c.event) == e && c.eventWrite.err == nil {
		c.eventWrite = write{}
	}
}

// EventSaved is Saved for the newest event.
func (c *Catalog) EventSaved() (bool, error) {
	return !c.eventWrite.due && c.sync.err == nil, cmp.Or(c.eventWrite.failure(), c.sync.failure())
}

// Edit merges a later title or event into a replay, and into any other take of the same cut. It returns those takes, for Recorded.
// With no title it is an offer to fans, which also clears a take that is held, or hidden behind a twin.
func (c *Catalog) Edit(name media.ID, edit media.Description) ([]media.ID, error) {
	t, err := c.lookUpSaved(name)
	switch {
	case err != nil:
		return nil, err
	case isLive(t):
		return nil, refuse(ErrConflict, "%v is a camera, whose title is in the venue file", name)
	case t.IsAngle() && t.Hold != 0 && edit.Retitled == 0:
		c.raise(t, media.Description{Hold: media.Cleared})
		return []media.ID{t.ID()}, nil
	case t.IsAngle():
		return nil, refuse(ErrConflict, "%v is an angle, and is shown as its lead %v is", name, t.Shot.Lead)
	}
	if edit.Retitled == 0 && shownOf(c.twinsOf(t)) != t {
		c.raise(t, media.Description{Hold: media.Cleared})
	}
	takes := c.twinsOf(t)
	for _, t := range takes {
		c.raise(t, edit)
	}
	return ids(takes), nil
}
