package ingest

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// Event is what GET /v1/event gives and PUT /v1/event takes.
type Event = media.Event

// Edit changes a replay: PATCH /v1/feeds/NAME.
type Edit struct {
	// Title replaces the one whose Retitled is lower.
	Title    string        `json:"title,omitempty"`
	Retitled media.Instant `json:"retitled,omitempty"`
	// Event is the start of one in which fans are to be offered the replay.
	Event media.Instant `json:"event,omitempty"`
}

// Listed is a replay as the origins hold it between them.
type Listed struct {
	// Name is the short name if that stands for it, and otherwise the full name.
	Name     string        `json:"name"`
	FullName string        `json:"full_name"`
	Title    string        `json:"title"`
	Created  media.Instant `json:"created"`
	LengthMs int64         `json:"length_ms"`
	Earlier  bool          `json:"earlier,omitempty"`
	// SavedOn names the origins that have answered, and have all of it safely on disk. After an edit, it names those that have saved that.
	SavedOn []string `json:"saved_on"`
	// Fault, unless it is empty, says why fans cannot get it from any origin that has answered.
	Fault string `json:"fault,omitempty"`
	// ThinMs is as in a Status, on the origin that has most of its rungs. In a list of replays it is that of the angle which lacks most.
	ThinMs int64 `json:"thin_ms,omitempty"`
	// Held says that it may be a play that was withdrawn under the same name. It is kept from fans until it is offered or withdrawn.
	Held bool `json:"held,omitempty"`
	// Draft is as in a Status.
	Draft bool `json:"draft,omitempty"`
	// Unapproved says that it is kept from fans until an operator approves it.
	Unapproved bool `json:"unapproved,omitempty"`
	// Angles has the full names of its other angles, in a list of replays.
	Angles []string `json:"angles,omitempty"`
	// Twins has the full names of the other takes that origins made of the same cut while they were apart.
	Twins []string `json:"twins,omitempty"`

	retitled media.Instant
	approved bool
}

// StartedEvent confirms a new event.
type StartedEvent struct {
	Event
	SavedOn []string `json:"saved_on"`
	// Repeated says that the request had started it before.
	Repeated bool `json:"repeated,omitempty"`
}

// Proposal answers GET /v1/event/next.
type Proposal struct {
	Event
	// Begun says that it is the present event, which an earlier try of the same request has started.
	Begun bool `json:"begun,omitempty"`
}

// compare puts last the one to go by.
func (p Proposal) compare(other Proposal) int {
	rank := map[bool]int{true: 1}
	return cmp.Or(cmp.Compare(p.Number, other.Number), rank[p.Begun]-rank[other.Begun], p.Started.Compare(other.Started))
}

// CheckTitle refuses one that is too long.
func CheckTitle(title string) error {
	if len(title) > venue.MaxTitleBytes {
		return Refuse(http.StatusBadRequest, "the title has %d bytes, and may have %d", len(title), venue.MaxTitleBytes)
	}
	return nil
}

// said is one origin's answer.
type said[T any] struct {
	origin string
	value  T
}

// askJSON makes one call to every origin, and returns the good answers by the origins' names.
func askJSON[T any](ctx context.Context, c *Client, linger time.Duration, method, path string, body any) ([]said[T], error) {
	p := patience[said[T]]{limit: callTime, linger: linger, saves: method != http.MethodGet}
	var heard sync.Map
	var gone atomic.Pointer[error]
	answers, err := askFor(ctx, c, p, func(ctx context.Context, o venue.Origin) (said[T], error) {
		answer := said[T]{origin: o.Name}
		err := c.callJSON(ctx, o, method, path, body, &answer.value)
		if refusal, ok := errors.AsType[*Refusal](err); ok && refusal.Status == http.StatusNotFound {
			heard.Store(o.Name, true)
		} else if Gone(err) {
			heard.Store(o.Name, true)
			gone.Store(&err)
		}
		return answer, err
	})
	slices.SortFunc(answers, func(a, b said[T]) int { return cmp.Compare(a.origin, b.origin) })
	var names []string
	for _, answer := range answers {
		names = append(names, answer.origin)
	}
	unheard := slices.DeleteFunc(c.Absent(names), func(name string) bool { _, ok := heard.Load(name); return ok })
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unheard, err = unheard, gravestFirst(err)
	if withdrawn := gone.Load(); withdrawn != nil { // any other origin has yet to hear of that
		return nil, *withdrawn
	}
	if refusal, ok := errors.AsType[*Refusal](err); ok && refusal.Status == http.StatusNotFound && len(unheard) > 0 {
		err = Refuse(refusal.Status, "%v, but %s has not answered, and may have it", err, strings.Join(unheard, " or "))
	}
	return answers, err
}

// Unheard names the origins that had no part in the last list, lookup or edit of replays or of the event. They may know of newer ones.
func (c *Client) Unheard() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.unheard
}

// askVenue reads what the whole venue holds, which an origin with a new disk does not know.
func askVenue[T any](ctx context.Context, c *Client, path string) ([]said[T], error) {
	answers, err := askJSON[T](ctx, c, grace/2, http.MethodGet, path+"?venue", nil)
	if refusal, ok := errors.AsType[*Refusal](err); ok && refusal.Status == http.StatusConflict {
		err = Refuse(http.StatusServiceUnavailable, "%s", refusal.Reason)
	}
	return answers, err
}

func (l *Listed) add(s Status, origin string, saved bool) {
	if l.LengthMs > 0 && s.Length == 0 { // this origin cannot read what another has described
		return
	}
	if l.FullName == "" || l.LengthMs == 0 && s.Length > 0 {
		*l = Listed{Fault: s.Fault, Draft: true, Name: s.Name, FullName: s.FullName, Title: cmp.Or(s.Title, media.ParseID(s.FullName).Feed), Created: s.Created, Earlier: true, SavedOn: []string{}}
	}
	if s.Retitled > l.retitled {
		l.Title, l.retitled = s.Title, s.Retitled
	}
	if l.Draft = l.Draft && s.Draft; s.Fault == "" {
		l.Fault = ""
	}
	l.approved = l.approved || s.Approved
	l.Unapproved = (l.Unapproved || s.Unapproved) && !l.approved
	if len(l.SavedOn) == 0 || saved && s.ThinMs < l.ThinMs {
		l.ThinMs = s.ThinMs
	}
	if saved {
		l.SavedOn = append(l.SavedOn, origin)
	}
	l.Name, l.Earlier, l.LengthMs = max(l.Name, s.Name), l.Earlier && s.Earlier, min(cmp.Or(l.LengthMs, s.LengthMs), s.LengthMs)
}

// Find looks a feed up on every origin, by its short or its full name.
func (c *Client) Find(ctx context.Context, name string) (found Listed, _ error) {
	answers, err := askJSON[Status](ctx, c, grace, http.MethodGet, feedURL(name), nil)
	for _, answer := range answers {
		if found.add(answer.value, answer.origin, answer.value.Saved); found.FullName != answer.value.FullName {
			return Listed{}, Refuse(http.StatusConflict, "%s stands for both %s and %s: give one of those", name, found.FullName, answer.value.FullName)
		}
	}
	return found, err
}

// Retitle gives a replay the title that fans see.
func (c *Client) Retitle(ctx context.Context, name, title string) (Listed, error) {
	if title = strings.TrimSpace(title); title == "" {
		return Listed{}, Refuse(http.StatusBadRequest, "the title is empty")
	}
	found, err := c.Find(ctx, name)
	if err != nil {
		return Listed{}, err
	}
	return c.edit(ctx, found.FullName, Edit{Title: title, Retitled: max(found.retitled+1, media.InstantOf(time.Now()))})
}

// Relist offers fans a replay of an earlier event again, until the next.
func (c *Client) Relist(ctx context.Context, name string) (Listed, error) {
	event, err := c.Event(ctx)
	if err != nil {
		return Listed{}, err
	}
	found, err := c.Find(ctx, name)
	if err != nil {
		return Listed{}, err
	}
	return c.edit(ctx, found.FullName, Edit{Event: event.Start()})
}

// Approve offers fans a replay that awaits that.
func (c *Client) Approve(ctx context.Context, name string) (approved Listed, _ error) {
	found, err := c.Find(ctx, name)
	if err != nil {
		return Listed{}, err
	}
	answers, err := askJSON[Status](ctx, c, grace, http.MethodPut, "/v1/replays/"+url.PathEscape(found.FullName)+"/approved", nil)
	for _, answer := range answers {
		approved.add(answer.value, answer.origin, true)
	}
	return approved, err
}

func (c *Client) edit(ctx context.Context, name string, e Edit) (edited Listed, _ error) {
	answers, err := askJSON[Status](ctx, c, grace, http.MethodPatch, feedURL(name), e)
	for _, answer := range answers {
		edited.add(answer.value, answer.origin, true)
	}
	return edited, err
}

// Event is the newest that any origin knows of.
func (c *Client) Event(ctx context.Context) (Event, error) {
	answers, err := askVenue[Event](ctx, c, "/v1/event")
	return newest(answers).Event, err
}

// StartEvent is StartEventAfter for a caller that does not say which event it ends.
func (c *Client) StartEvent(ctx context.Context, title string) (StartedEvent, error) {
	return c.StartEventAfter(ctx, title, nil)
}

// StartEventAfter starts a new event, which takes every replay so far off the fans' list. A repeat starts no second one. after is nil, or
// the number of the event that it ends.
func (c *Client) StartEventAfter(ctx context.Context, title string, after *uint64) (StartedEvent, error) {
	query := url.Values{"title": {strings.TrimSpace(title)}}
	if err := CheckTitle(query.Get("title")); err != nil {
		return StartedEvent{}, err
	} else if after != nil {
		query.Set("after", strconv.FormatUint(*after, 10))
	}
	proposals, err := askJSON[Proposal](ctx, c, grace, http.MethodGet, "/v1/event/next?"+query.Encode(), nil)
	if err != nil {
		return StartedEvent{}, err
	}
	next := slices.MaxFunc(proposals, func(a, b said[Proposal]) int { return a.value.compare(b.value) }).value
	if after != nil && next.Number > *after+1 {
		return StartedEvent{}, Refuse(http.StatusConflict, "no event was started: another has followed event %d already", *after)
	}
	for _, p := range proposals {
		if !next.Begun && p.value.Started.After(next.Started) { // so that it follows every origin's replays
			next.Started = p.value.Started
		}
	}
	answers, err := askJSON[Event](ctx, c, grace, http.MethodPut, "/v1/event", next.Event)
	if NotSaved(err) {
		err = Refuse(http.StatusInsufficientStorage, "event %d has started, but is lost if the origins restart before a disk takes it: %v", next.Number, err)
	}
	started := newest(answers)
	started.Repeated = next.Begun
	return started, err
}

// NotSaved tells whether a change has taken effect, but is on no disk.
func NotSaved(err error) bool {
	refusal, ok := errors.AsType[*Refusal](err)
	return ok && refusal.Status == http.StatusInsufficientStorage
}

func newest(answers []said[Event]) (e StartedEvent) {
	for _, answer := range answers {
		e.Event, e.SavedOn = e.Newer(answer.value), append(e.SavedOn, answer.origin)
	}
	return e
}
