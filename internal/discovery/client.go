package discovery

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/net/httpcall"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

const (
	// MaxDocumentBytes bounds an edge's answer.
	MaxDocumentBytes = 4 << 20
	// RefusalHeader is Unplaced in each answer to an address that is on none of an edge's links. That says nothing of the ticket, or of the phone's other networks.
	RefusalHeader, Unplaced = "Kestrel-Refusal", "network"
	// Withdrawn is the RefusalHeader of a 404 for a take that was withdrawn, or whose camera has been.
	Withdrawn = "withdrawn"
)

// Client reads the venue and its feeds from whichever of some links first gives a good answer, so a dead link costs no time.
type Client struct {
	HTTP *http.Client
	URLs []string
	// Tickets has, by URL, what to show that edge when asking for its list. A ticket that names no feeds changes nothing.
	Tickets map[string]string
}

// Venue asks for the venue.
func (c Client) Venue(ctx context.Context) (Venue, error) {
	return first(ctx, c, "/v1/venue", func(v Venue) error {
		for _, key := range v.ManifestKeys {
			if len(key) != ed25519.PublicKeySize {
				return errors.New("malformed manifest key")
			}
		}
		return nil
	})
}

// ErrUnsure means that a feed is not known to an edge which does not hear every origin.
var ErrUnsure = errors.New("that feed is not known yet, since an origin is not heard")

// Find looks in the programme of the first of the URLs for a feed that goes by all of some names. A programme does not tell
// whether it is whole, so before it says that there is none, it asks for the feed itself. A denial that the link marks is ErrWithdrawn.
func (c Client) Find(ctx context.Context, names ...string) (has, stale bool, err error) {
	c.URLs = c.URLs[:1]
	if has, stale, err = c.lists(ctx, names); has || err != nil {
		return has, stale, err
	}
	answer, err := httpcall.Do(ctx, c.HTTP, http.MethodGet, c.URLs[0]+renditionPath(names[0], 0), nil, MaxDocumentBytes)
	switch {
	case err == nil && answer.Header.Get(RefusalHeader) == Withdrawn:
		return false, stale, ErrWithdrawn
	case err != nil || answer.StatusCode == http.StatusNotFound:
		return false, stale, err
	case answer.StatusCode == http.StatusServiceUnavailable:
		return false, stale, ErrUnsure
	}
	sleep.For(ctx, 2*glance) // it may have come since the programme was made
	return c.lists(ctx, names)
}

func (c Client) lists(ctx context.Context, names []string) (has, stale bool, _ error) {
	p, err := c.Programme(ctx)
	return slices.ContainsFunc(slices.Concat(p.Feeds, p.Earlier), func(f Feed) bool {
		return !slices.ContainsFunc(names, func(name string) bool { return !f.Has(name) })
	}), p.Stale, err
}

func renditionPath(feed string, rung plan.Rung) string {
	return fmt.Sprintf("/v1/feeds/%s/%d", url.PathEscape(feed), rung)
}

// freshest is first, but takes a stale document only if no link has a current one, or knows that there is none.
func freshest[T any](ctx context.Context, c Client, path string, isStale func(T) bool) (T, error) {
	var stale atomic.Pointer[T]
	fresh, err := first(ctx, c, path, func(document T) error {
		if !isStale(document) {
			return nil
		}
		stale.Store(&document)
		return errors.New("it hears no origin")
	})
	if document := stale.Load(); err != nil && document != nil && !errors.Is(err, ErrUnknown) {
		return *document, nil
	}
	return fresh, err
}

// Rendition asks for one rung's init segment of a take, by its full name, which one of keys must have signed.
func (c Client) Rendition(ctx context.Context, feed string, rung plan.Rung, keys []ed25519.PublicKey) (Rendition, error) {
	return first(ctx, c, renditionPath(feed, rung), func(r Rendition) error {
		if !media.Vouched(keys, r.Signed, media.InitRef(media.ParseID(feed), media.Track(rung)), r.Init) {
			return errors.New("the init segment is not the one that the origin signed")
		}
		return nil
	})
}

// ErrUnknown is among the reasons for a failure if a link that has heard from the origins has no such replay.
var ErrUnknown = errors.New("no such replay")

// ErrWithdrawn is among them if a link says Withdrawn.
var ErrWithdrawn = errors.New("it has been withdrawn")

// Segments asks for those of a replay.
func (c Client) Segments(ctx context.Context, replay string) (Segments, error) {
	return freshest(ctx, c, "/v1/feeds/"+url.PathEscape(replay)+"/segments", func(s Segments) bool { return s.Stale })
}

// ErrClosed means that the venue gives out no tickets.
var ErrClosed = errors.New("the venue's doors are not open, so a ticket is needed")

// Ticket asks the first of the URLs for one.
func (c Client) Ticket(ctx context.Context) (entry Entry, _ error) {
	method, path, _ := strings.Cut(TicketPattern, " ")
	answer, err := httpcall.Do(ctx, c.HTTP, method, c.URLs[0]+path, nil, MaxDocumentBytes)
	switch {
	case err != nil:
	case json.Unmarshal(answer.Bytes, &entry) != nil:
		err = cmp.Or(answer.Err(), errors.New("the answer is no ticket"))
	case answer.StatusCode == http.StatusForbidden:
		err = ErrClosed
	case entry.Ticket == "":
		err = errors.New(entry.Error)
	}
	return entry, err
}

func first[T any](ctx context.Context, c Client, path string, check func(T) error) (none T, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	good, bad := make(chan T, len(c.URLs)), make(chan error, len(c.URLs))
	for _, base := range c.URLs {
		go func() {
			var document T
			address := base + path
			if ticket := c.Tickets[base]; ticket != "" && path == allFeeds {
				address += "&ticket=" + url.QueryEscape(ticket)
			}
			answer, err := httpcall.Do(ctx, c.HTTP, http.MethodGet, address, nil, MaxDocumentBytes)
			if failure, ok := errors.AsType[*url.Error](err); ok { // it is logged
				failure.URL = base + path
			}
			if err == nil && answer.StatusCode == http.StatusGone {
				err = ErrUnknown
			} else if err == nil && answer.Header.Get(RefusalHeader) == Withdrawn {
				err = ErrWithdrawn
			} else if err == nil {
				err = answer.Decode(&document)
			}
			if err == nil {
				err = check(document)
			}
			if err != nil {
				bad <- fmt.Errorf("%s%s: %w", base, path, err)
				return
			}
			good <- document
		}()
	}
	failures := []error{errors.New("no link gave a good answer")}
	for range c.URLs {
		select {
		case document := <-good:
			return document, nil
		case err := <-bad:
			failures = append(failures, err)
		}
	}
	return none, errors.Join(failures...)
}
