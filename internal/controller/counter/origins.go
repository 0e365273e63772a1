package counter

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/audience"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/net/backhaul"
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
	transport := backhaul.NewPatient(&http.Transport{TLSClientConfig: n.Keys.ClientTLS(trust.Origin), DialContext: (&net.Dialer{Timeout: askTime}).DialContext})
	return origins{node: n, http: &http.Client{Transport: transport}, feeds: map[plan.FeedKey]audience.Label{}, retitled: map[string]media.Instant{}}
}

// datedEvent has an event's start by this controller's clock.
type datedEvent struct {
	media.Event
	began time.Time
}

// datedWithin is how well an answer's Date gives an origin's clock: it has whole seconds, and the call takes up to originTime.
const datedWithin = time.Second + originTime

// askEvent is nil if the origin does not answer.
func (o *origins) askEvent(ctx context.Context, address string) *datedEvent {
	var e datedEvent
	answer, err := httpcall.Do(ctx, o.http, http.MethodGet, "https://"+address+"/v1/event", nil, ingest.MaxAnswerBytes)
	if err != nil || answer.Err() != nil || answer.Decode(&e.Event) != nil {
		return nil
	}
	e.began = e.Started
	deadline, timed := ctx.Deadline() // a controller that was paused has read the answer later
	if date, err := http.ParseTime(answer.Header.Get("Date")); err == nil && time.Since(date).Abs() > datedWithin && (!timed || time.Now().Before(deadline)) {
		e.began = e.Started.Add(time.Since(date) - time.Second/2)
	}
	return &e
}

// newestOf picks the newest event. It was started by one origin's clock, which is taken to be the one by which it is youngest.
func newestOf(now time.Time, answers []*datedEvent) (newest datedEvent) {
	answers = slices.DeleteFunc(slices.Clone(answers), func(e *datedEvent) bool { return e == nil })
	for _, e := range answers {
		newest.Event = newest.Newer(e.Event)
	}
	for _, e := range answers {
		if e.Start() == newest.Start() && e.began.After(newest.began) && e.began.Sub(now) < datedWithin {
			newest.began = e.began
		}
	}
	if newest.began.IsZero() || newest.began.After(now) {
		newest.began = now
	}
	return newest
}

// ask gives the newest event that any origin knows of, and whether all have said. It also learns names for the feeds in some tallies,
// and all titles anew if they are older than maxAge.
func (o *origins) ask(ctx context.Context, queue []arrival, maxAge time.Duration) (event datedEvent, everyOrigin bool) {
	ctx, cancel := context.WithTimeout(ctx, originTime)
	defer cancel()
	list := time.Since(o.listedAt) >= maxAge || slices.ContainsFunc(queue, o.hasNewFeed)
	all := o.node.Venue().Origins
	events, lists := make([]*datedEvent, len(all)), make([][]ingest.Status, len(all))
	var asking sync.WaitGroup
	for i, origin := range all {
		if asking.Go(func() { events[i] = o.askEvent(ctx, origin.Address) }); list {
			o.listedAt = time.Now()
			asking.Go(func() {
				_ = httpcall.Get(ctx, o.http, "https://"+origin.Address+"/v1/feeds", ingest.MaxAnswerBytes, &lists[i])
			}) // one that fails adds nothing
		}
	}
	asking.Wait()
	o.label(slices.Concat(lists...))
	return newestOf(time.Now(), events), !slices.Contains(events, nil)
}

// label names each angle of a replay by the replay's newest title, and by its own camera.
func (o *origins) label(all []ingest.Status) {
	titles, hasAngles := map[string]ingest.Status{}, map[string]bool{}
	for _, s := range all {
		if hasAngles[s.AngleOf] = true; s.Retitled >= titles[s.FullName].Retitled {
			titles[s.FullName] = s
		}
	}
	for _, s := range all {
		if s.Retitled < o.retitled[s.FullName] {
			continue
		} else if s.Retitled > 0 {
			o.retitled[s.FullName] = s.Retitled
		}
		label := audience.Label{Name: media.ParseID(s.FullName).Feed, Title: s.Title, Kind: "replay"}
		if s.Length == 0 {
			label.Kind = "camera"
		} else if lead := cmp.Or(s.AngleOf, s.FullName); hasAngles[lead] && s.Camera != "" {
			label.Title = fmt.Sprintf("%s (%s)", cmp.Or(titles[lead].Title, s.Title, media.ParseID(lead).Feed), s.Camera)
		}
		o.feeds[plan.KeyOf(label.Name)] = label
	}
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
