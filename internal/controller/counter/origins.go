package counter

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/audience"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/net/httpcall"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

const (
	// originTime is how long the tallies wait for an origin that is paused.
	originTime = plan.Slot
	// listEvery is how often the feeds are listed while phones tell of no new one, since titles change.
	listEvery = 10 * time.Second
)

// origins knows what the feeds and the event are called.
type origins struct {
	node *node.Node
	http *http.Client
	// feeds keeps those that have been withdrawn, of which phones may yet tell.
	feeds    map[plan.FeedKey]audience.Label
	retitled map[string]media.Instant // by full name, so that an origin which has missed a new title does not bring the old one back
	listedAt time.Time
}

func newOrigins(n *node.Node) origins {
	transport := &http.Transport{TLSClientConfig: n.Keys.ClientTLS(trust.Origin), TLSHandshakeTimeout: fetchTime, DialContext: (&net.Dialer{Timeout: askTime}).DialContext}
	return origins{node: n, http: &http.Client{Transport: transport}, feeds: map[plan.FeedKey]audience.Label{}, retitled: map[string]media.Instant{}}
}

// ask gives the newest event that any origin knows of, and whether all have said. It also learns names for the feeds in some tallies,
// and all titles anew if they are older than maxAge.
func (o *origins) ask(ctx context.Context, queue []arrival, maxAge time.Duration) (event media.Event, everyOrigin bool) {
	ctx, cancel := context.WithTimeout(ctx, originTime)
	defer cancel()
	list := time.Since(o.listedAt) >= maxAge || slices.ContainsFunc(queue, o.hasNewFeed)
	all := o.node.Venue().Origins
	events, lists := make([]*media.Event, len(all)), make([][]ingest.Status, len(all))
	var asking sync.WaitGroup
	for i, origin := range all {
		get := func(path string, answer any) { // one that fails adds nothing
			asking.Go(func() { _ = httpcall.Get(ctx, o.http, "https://"+origin.Address+path, ingest.MaxAnswerBytes, answer) })
		}
		if get("/v1/event", &events[i]); list {
			o.listedAt = time.Now()
			get("/v1/feeds", &lists[i])
		}
	}
	asking.Wait()
	for _, s := range slices.Concat(lists...) {
		if s.Retitled < o.retitled[s.FullName] {
			continue
		} else if s.Retitled > 0 {
			o.retitled[s.FullName] = s.Retitled
		}
		label := audience.Label{Name: media.ParseID(s.FullName).Feed, Title: s.Title, Kind: "replay"}
		if s.Length == 0 {
			label.Kind = "camera"
		}
		o.feeds[plan.KeyOf(label.Name)] = label
	}
	for _, e := range events {
		if e != nil {
			event = event.Newer(*e)
		}
	}
	return event, !slices.Contains(events, nil)
}

// remind gives the origins an event that all have lost, as by a restore. If that fails, the next round tries again.
func (o *origins) remind(ctx context.Context, event media.Event) {
	ctx, cancel := context.WithTimeout(ctx, originTime)
	defer cancel()
	body, _ := json.Marshal(event) // it cannot fail
	for _, origin := range o.node.Venue().Origins {
		_, _ = httpcall.Do(ctx, o.http, http.MethodPut, "https://"+origin.Address+"/v1/event", body, ingest.MaxAnswerBytes)
	}
}

func (o *origins) hasNewFeed(a arrival) bool {
	return slices.ContainsFunc(a.tallies, func(t plan.Tally) bool {
		return slices.ContainsFunc(t.Viewings, func(v plan.Viewing) bool { return o.feeds[v.Feed].Name == "" })
	})
}
