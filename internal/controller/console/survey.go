package console

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/net/httpcall"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/operator"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

const (
	// surveyTime is how long an origin has to answer. One that is paused slows the console by this much, and no more.
	surveyTime = 2 * plan.Slot
	// surveyLife is how long one survey serves everyone who asks, so that more operators make no more work.
	surveyLife = plan.Slot / 2
)

const silent = "does not answer"

type recentSurvey struct {
	at     time.Time
	status operator.Status // but for the drains
	links  []plan.LinkID   // of status.Links
}

// survey asks the controller and the origins, unless that has just been done.
func (c *console) survey(ctx context.Context) recentSurvey {
	return shared(&c.flights, "survey", func() recentSurvey {
		if time.Since(c.recent.at) < surveyLife {
			return c.recent
		}
		ctx = context.WithoutCancel(ctx)
		origins, feeds := c.askOrigins(ctx, c.node.Venue().Origins)
		at, snapshot := time.Now(), c.snapshot(ctx)
		status := snapshot.status()
		status.Via, status.Origins, status.Feeds = c.node.Name, origins, feeds
		if lapses := errors.Join(c.node.Keys.Valid(time.Now()), c.node.Keys.Refused()); lapses != nil {
			status.Certificates = strings.Split(lapses.Error(), "\n")
		}
		var links []plan.LinkID
		for _, l := range snapshot.Links {
			links = append(links, l.Status.Link)
			if l.Alive && l.Lapsed {
				status.Certificates = append(status.Certificates, l.Name+" has a certificate that is outside its dates, and its /readyz says which")
			}
		}
		c.recent = recentSurvey{at, status, links}
		return c.recent
	})
}

// shared has callers that come while get runs take its result too.
func shared[T any](flights *singleflight.Group, key string, get func() T) T {
	value, _, _ := flights.Do(key, func() (any, error) { return get(), nil })
	return value.(T)
}

func newOriginClient(n *node.Node) *http.Client {
	return &http.Client{Transport: &http.Transport{
		TLSClientConfig: n.Keys.ClientTLS(trust.Origin), TLSHandshakeTimeout: 3 * surveyTime, IdleConnTimeout: 30 * time.Second,
		MaxIdleConnsPerHost: 16, // or the cameras' video would cost a handshake for each part
	}}
}

func (c *console) askOrigins(ctx context.Context, origins []venue.Origin) ([]operator.Origin, []operator.Feed) {
	ctx, cancel := context.WithTimeout(ctx, surveyTime)
	defer cancel()
	health, lists := make([]operator.Origin, len(origins)), make([][]ingest.Status, len(origins))
	var asking sync.WaitGroup
	for i, origin := range origins {
		asking.Go(func() {
			health[i] = operator.Origin{Name: origin.Name, Healthy: true, State: "serving"}
			// An ingest.Client would hide a failed origin behind a good one.
			if httpcall.Get(ctx, c.origins, "https://"+origin.Address+"/v1/feeds", ingest.MaxAnswerBytes, &lists[i]) != nil {
				health[i].Healthy, health[i].State = false, silent+"; keep its disk, which may have the only copy of a replay"
				return
			}
			var ready operator.Origin
			if httpcall.Get(ctx, c.origins, "https://"+origin.Address+"/v1/ready", ingest.MaxAnswerBytes, &ready) != nil {
				ready.Unready = "it does not say whether it is"
			}
			health[i].Unready = ready.Unready
		})
	}
	asking.Wait()
	allAnswer := !slices.ContainsFunc(health, func(o operator.Origin) bool { return !o.Healthy })
	for i, sole := range soleCopies(lists) {
		health[i].SoleCopies = sole
		if sole > 0 && allAnswer && len(origins) > 1 {
			health[i].State += fmt.Sprintf("; keep its disk, which has the only copy of %d of the replays", sole)
		}
	}
	feeds := []operator.Feed{}
	for _, f := range slices.MaxFunc(lists, func(a, b []ingest.Status) int { return len(a) - len(b) }) {
		if f.AngleOf == "" {
			feeds = append(feeds, operator.Feed{Name: f.Name, Title: f.Title, Live: f.Length == 0})
		}
	}
	return health, feeds
}

// soleCopies counts, for each origin's list, the replays that no other origin has saved. An origin cannot know this of
// itself while it is cut off from the others.
func soleCopies(lists [][]ingest.Status) []int {
	savedOn := map[string][]int{}
	for i, list := range lists {
		for _, s := range list {
			if s.Saved {
				savedOn[s.FullName] = append(savedOn[s.FullName], i)
			}
		}
	}
	sole := make([]int, len(lists))
	for _, origins := range savedOn {
		if len(origins) == 1 {
			sole[origins[0]]++
		}
	}
	return sole
}
