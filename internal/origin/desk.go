package origin

import (
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
)

// mostAhead bounds an instant that a caller gives. A mistyped one could otherwise never be outdone.
const mostAhead = 100 * 365 * 24 * time.Hour

func plausible(at media.Instant) bool {
	return 0 <= at && at <= media.InstantOf(time.Now().Add(mostAhead))
}

// forVenue refuses a call that asks what the whole venue holds, unless this origin has at some time known that.
func (o *origin) forVenue(c call) call {
	return func(r *http.Request) (int, any, error) {
		var err error
		if o.look(func(time.Time) { err = o.catalog.KnowsVenue() }); err != nil && r.URL.Query().Has("venue") {
			return 0, nil, ingest.Refuse(http.StatusConflict, "the disk of %s %v", o.node.Name, err)
		}
		return c(r)
	}
}

func (o *origin) serveEdit(r *http.Request) (_ int, _ any, err error) {
	var e ingest.Edit
	if err := decode(r, &e); err != nil {
		return 0, nil, err
	} else if err := ingest.CheckTitle(e.Title); err != nil {
		return 0, nil, err
	} else if (strings.TrimSpace(e.Title) == "") != (e.Retitled == 0) || !plausible(e.Retitled) || !plausible(e.Event) {
		return 0, nil, ingest.Refuse(http.StatusBadRequest, "give a title with its retitled, or an event, in milliseconds of Unix time")
	}
	var takes []media.ID
	o.update(func(time.Time) {
		takes, err = o.catalog.Edit(media.ParseID(r.PathValue("feed")), media.Description{Title: e.Title, Retitled: e.Retitled, Event: e.Event})
	})
	if err == nil {
		err = o.await(r.Context(), func(time.Time) (bool, error) { return o.catalog.Recorded(takes) })
	}
	if err != nil {
		return 0, nil, err
	}
	return o.serveStatus(r)
}

func (o *origin) serveApprove(r *http.Request) (_ int, _ any, err error) {
	var takes []media.ID
	if o.update(func(time.Time) { takes, err = o.catalog.Approve(media.ParseID(r.PathValue("feed"))) }); err == nil {
		err = o.await(r.Context(), func(time.Time) (bool, error) { return o.catalog.Recorded(takes) })
	}
	if err != nil {
		return 0, nil, err
	}
	return o.serveStatus(r)
}

func (o *origin) serveAnswered(r *http.Request) (_ int, _ any, err error) {
	var takes []media.ID
	if o.update(func(time.Time) { takes, err = o.catalog.Answered(media.ParseID(r.PathValue("feed"))) }); err != nil {
		return 0, nil, err
	}
	return http.StatusNoContent, nil, o.await(r.Context(), func(time.Time) (bool, error) { return o.catalog.Recorded(takes) })
}

func (o *origin) serveEvent(*http.Request) (_ int, event any, err error) {
	o.look(func(time.Time) { event, err = o.catalog.Event(), o.catalog.KnowsEvent() })
	return http.StatusOK, event, err
}

func (o *origin) serveNextEvent(r *http.Request) (int, any, error) {
	var next ingest.Proposal
	var after *uint64
	query := r.URL.Query()
	if query.Has("after") {
		number, err := strconv.ParseUint(query.Get("after"), 10, 53)
		if err != nil {
			return 0, nil, ingest.Refuse(http.StatusBadRequest, "after must be an event's number, not %q", query.Get("after"))
		}
		after = &number
	}
	o.look(func(now time.Time) {
		if next.Event = o.catalog.NextEvent(now); query.Has("title") {
			next.Event, next.Begun = o.catalog.ProposeEvent(now, query.Get("title"), after)
		}
	})
	return http.StatusOK, next, nil
}

func (o *origin) serveStartEvent(r *http.Request) (int, any, error) {
	var e media.Event
	if err := decode(r, &e); err != nil {
		return 0, nil, err
	} else if err := ingest.CheckTitle(e.Title); err != nil {
		return 0, nil, err
	} else if e.Start() == 0 || !plausible(e.Start()) || e.Number > uint64(e.Start()) {
		return 0, nil, ingest.Refuse(http.StatusBadRequest, "give the number and the start that GET /v1/event/next has proposed")
	}
	e.Started = e.Started.Truncate(time.Millisecond).UTC()
	o.update(func(time.Time) { o.catalog.StartEvent(e) })
	if err := o.await(r.Context(), func(time.Time) (bool, error) { return o.catalog.EventSaved() }); err != nil {
		return 0, nil, err
	}
	return o.serveEvent(r)
}
