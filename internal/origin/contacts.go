package origin

import (
	"context"
	"maps"
	"net/http"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/catalog"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// contacts has when the origin last heard each edge, and each camera's encoder. To have a camera's video shows less, since origins
// copy from each other.
type contacts struct {
	mu      sync.Mutex // guards the rest
	heardAt map[string]time.Time
	signals map[media.ID]declaredSignal
}

type declaredSignal struct {
	*ingest.Signal
	at time.Time
}

// stale allows for a declaration that is late. Each segment begins with one, or each third at an origin that is short of processor time.
func (s declaredSignal) stale() bool { return time.Since(s.at) > 3*catalog.OffAirAfter }

func (c *contacts) hearSignal(take media.ID, signal *ingest.Signal) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.signals == nil {
		c.signals = map[media.ID]declaredSignal{}
	}
	maps.DeleteFunc(c.signals, func(_ media.ID, s declaredSignal) bool { return s.stale() })
	c.signals[take] = declaredSignal{signal, time.Now()}
}

// signalOf is nil unless the take's encoder has just declared one.
func (c *contacts) signalOf(take media.ID) *ingest.Signal {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.signals[take]; !s.stale() {
		return s.Signal
	}
	return nil
}

func (c *contacts) hear(name string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.heardAt == nil {
		c.heardAt = map[string]time.Time{}
	} else if c.heardAt[name].IsZero() {
		maps.DeleteFunc(c.heardAt, func(_ string, at time.Time) bool { return time.Since(at) > 2*catalog.OffAirAfter })
	}
	c.heardAt[name] = time.Now()
}

func (c *contacts) heardAfter(name string, at time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.heardAt[name].After(at)
}

func standbyOf(feed string) string { return "standby@" + feed }

// hasStandby tells whether an encoder has just said that it is ready to take a camera over.
func (c *contacts) hasStandby(feed string) bool {
	return c.heardAfter(standbyOf(feed), time.Now().Add(-catalog.OffAirAfter))
}

// fromEncoder notes the camera whose video a call has brought.
func (o *origin) fromEncoder(put call) call {
	return func(r *http.Request) (int, any, error) {
		status, value, err := put(r)
		if err == nil {
			o.contacts.hear(venue.EncoderOf(media.ParseID(r.PathValue("feed")).Feed))
		}
		return status, value, err
	}
}

// serveContacts names the edges and the encoders that the origin hears after the call. It waits for each that is connected or on the air.
func (o *origin) serveContacts(r *http.Request) (int, any, error) {
	ctx, cancel := context.WithTimeout(r.Context(), catalog.OffAirAfter)
	defer cancel()
	for asked := time.Now(); ; {
		heard, awaited := o.pollContacts(asked)
		if !awaited || !sleep.For(ctx, tickEvery) {
			return http.StatusOK, heard, nil
		}
	}
}

// pollContacts also asks the edges that are awaited for a word, since one with nothing to fetch is silent.
func (o *origin) pollContacts(asked time.Time) (heard []string, awaited bool) {
	hasSpoken := func(name string) bool {
		spoken := o.contacts.heardAfter(name, asked)
		if awaited = awaited || !spoken; spoken {
			heard = append(heard, name)
		}
		return spoken
	}
	o.look(func(now time.Time) {
		for _, c := range o.clients {
			if c.conn.Peer.Role == trust.Link && !c.conn.Carried && !hasSpoken(c.conn.Peer.Name) {
				c.conn.Send(&proto.AskReceipt{})
			}
		}
		for _, s := range o.catalog.Statuses() {
			if s.OnAir(now) {
				hasSpoken(venue.EncoderOf(s.Feed))
			}
		}
	})
	return heard, awaited
}
