package claims_test

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/loan"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/edge"
	"github.com/kestrel-fabric/kestrel/internal/edge/claims"
	"github.com/kestrel-fabric/kestrel/internal/net/httpcall"
	"github.com/kestrel-fabric/kestrel/internal/net/relay"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// listen starts e1 as an edge that only hears claims, and returns a wait for the next of e0's.
func listen(t *testing.T, r *rig.Rig) func() loan.Claims {
	heard := make(chan loan.Claims, 100)
	r.Launch("e1", func(ctx context.Context, n *node.Node) error {
		listener, err := relay.Port(n.Keys.ServerTLS(trust.Link)).Listen(r.Venue.Edges[1].Address)
		if err != nil {
			return err
		}
		mux := http.NewServeMux()
		claims.Mount(mux, n, nil, func(from plan.EdgeID, _ loan.Relation, c loan.Claims) {
			if from == r.Venue.Edges[0].ID {
				heard <- c
			}
		})
		return relay.Serve(ctx, listener, mux)
	})
	return func() (c loan.Claims) {
		select {
		case c = <-heard:
		case <-time.After(20 * time.Second):
			t.Fatal("no claims came")
		}
		return c
	}
}

func TestClaimsReachAnEdgeAlsoAfterItsRestart(t *testing.T) {
	r := rig.NewWiFi(t, venue.Locator{})
	own := loan.Claims{0: {Backup: 1, KeepsKbps: 7}, 2: {Asks: true, KeepsKbps: 1, LowestKbps: 2, NeedKbps: 3}}
	r.Launch("e0", func(ctx context.Context, n *node.Node) error {
		claims.Tell(ctx, n, nil, func() loan.Claims { return own }, func(plan.EdgeID, loan.Relation, loan.Claims) { t.Error("it was refused") })
		return nil
	})
	for range 2 {
		if got := listen(t, r)(); !maps.Equal(got, own) {
			t.Errorf("it heard %+v", got)
		}
		r.Stop("e1")
	}
}

func TestAWholeEdgeTellsClaimsAndTakesOnlyThoseOfEdges(t *testing.T) {
	r := rig.NewWiFi(t, venue.Locator{})
	r.Launch("e0", edge.Run)
	listen(t, r)()
	for _, c := range []struct{ folder, body, want string }{
		{"e1", `{"0": {"keeps_kbps": 5}}`, "200"},
		{node.LocatorFolder, "{}", "403"},
		{"e1", `{"roof": {}}`, "400"},
		{"e1", strings.Repeat(" ", 100<<10) + "{}", "400"},
	} {
		client := &http.Client{Transport: &http.Transport{TLSClientConfig: r.Keys(c.folder).ClientTLS(trust.Link), DisableKeepAlives: true}}
		answer, err := httpcall.Do(t.Context(), client, http.MethodPost, "https://"+r.Venue.Edges[0].Address+claims.URL, []byte(c.body), 1<<10)
		if rig.Must(t, err); fmt.Sprint(answer.StatusCode) != c.want {
			t.Errorf("%.30q from %s gives %d %s", c.body, c.folder, answer.StatusCode, answer.Bytes)
		}
	}
}
