package console

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/net/httpcall"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/operator"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// askAgainAfter lets an origin finish what makes it unready only for a moment, such as saving a replay.
const askAgainAfter = surveyTime / 5

func newOriginClient(n *node.Node) *http.Client {
	return &http.Client{Transport: &http.Transport{
		TLSClientConfig: n.Keys.ClientTLS(trust.Origin), TLSHandshakeTimeout: 3 * surveyTime, IdleConnTimeout: 30 * time.Second,
		MaxIdleConnsPerHost: 16, // or the cameras' video would cost a handshake for each part
	}}
}

// askOrigins gives each origin's health, and what it holds.
func (c *console) askOrigins(ctx context.Context, origins []venue.Origin) ([]operator.Origin, [][]ingest.Status) {
	ctx, cancel := context.WithTimeout(ctx, surveyTime)
	defer cancel()
	health, lists := make([]operator.Origin, len(origins)), make([][]ingest.Status, len(origins))
	var asking sync.WaitGroup
	for i, origin := range origins {
		asking.Go(func() { health[i], lists[i] = c.askOrigin(ctx, origin) })
	}
	asking.Wait()
	allAnswer := !slices.ContainsFunc(health, operator.Origin.IsSilent)
	for i, sole := range soleCopies(lists) {
		health[i].SoleCopies = sole
		if sole > 0 && allAnswer && len(origins) > 1 {
			health[i].State += fmt.Sprintf("; keep its disk, which has the only copy of %d of the replays", sole)
		}
	}
	return health, lists
}

func (c *console) askOrigin(ctx context.Context, origin venue.Origin) (_ operator.Origin, list []ingest.Status) {
	get := func(path string, answer any) error {
		return httpcall.Get(ctx, c.origins, "https://"+origin.Address+path, ingest.MaxAnswerBytes, answer)
	}
	unready := func() (why string, saving bool) {
		var ready operator.Origin
		if get("/v1/ready", &ready) != nil {
			return "it does not say whether it is", false
		}
		return ready.Unready, ready.Saving
	}
	if get("/v1/feeds", &list) != nil {
		return operator.Origin{Name: origin.Name, State: silent + "; keep its disk, which may have the only copy of a replay"}, nil
	}
	why, saving := unready()
	if why != "" && sleep.For(ctx, askAgainAfter) {
		why, saving = unready()
	}
	if why != "" {
		return operator.Origin{Name: origin.Name, State: "not ready: " + why, Unready: why, Saving: saving}, list
	}
	return operator.Origin{Name: origin.Name, Healthy: true, State: "serving"}, list
}

// feedsOf goes by the origin that holds the most.
func feedsOf(lists [][]ingest.Status) []operator.Feed {
	feeds := []operator.Feed{}
	for _, f := range slices.MaxFunc(lists, func(a, b []ingest.Status) int { return len(a) - len(b) }) {
		if f.AngleOf == "" && !f.Earlier && !f.Held && !f.Draft && !f.Unapproved {
			feeds = append(feeds, operator.Feed{Name: f.Name, Title: f.Title, Live: f.Length == 0})
		}
	}
	return feeds
}

// soleCopies counts, for each origin's list, the replays that no other origin has saved. An origin cannot know this of
// itself while it is cut off from the others.
func soleCopies(lists [][]ingest.Status) []int {
	copies := map[string]int{}
	for _, s := range slices.Concat(lists...) {
		if s.Saved {
			copies[s.FullName]++
		}
	}
	sole := make([]int, len(lists))
	for i, list := range lists {
		replays := map[string]bool{}
		for _, s := range list {
			if s.Saved && copies[s.FullName] == 1 {
				replays[cmp.Or(s.AngleOf, s.FullName)] = true
			}
		}
		sole[i] = len(replays)
	}
	return sole
}
