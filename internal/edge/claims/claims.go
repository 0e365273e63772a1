// Package claims carries the claims of package loan between the edges that share links.
package claims

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/loan"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/net/backhaul"
	"github.com/kestrel-fabric/kestrel/internal/net/httpcall"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

const (
	// URL takes loan.Claims as JSON, at an edge's address.
	URL = "/v1/claims"
	// claimBytes is ample for one link's.
	claimBytes = 256
)

// Mount has hear called with the claims of any edge that shares links.
func Mount(mux *http.ServeMux, n *node.Node, hear func(plan.EdgeID, loan.Claims)) {
	serve := func(w http.ResponseWriter, r *http.Request) {
		peer, _ := trust.PeerOf(*r.TLS)
		links := len(n.Topology().SharedBy(peer.Edge))
		var claims loan.Claims
		if links == 0 {
			http.Error(w, peer.Name+" shares no link", http.StatusForbidden)
		} else if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, int64(links)*claimBytes)).Decode(&claims); err != nil {
			http.Error(w, "want at most one claim for each link: "+err.Error(), http.StatusBadRequest)
		} else {
			hear(peer.Edge, claims)
		}
	}
	mux.Handle("POST "+URL, trust.Only(http.HandlerFunc(serve), trust.Link))
}

// Tell sends every other edge the node's own claims after each plan, or else once a slot, until ctx ends. An edge that is slow misses some, and holds up no other.
// refused is called with each edge that does not list this one.
func Tell(ctx context.Context, n *node.Node, plans <-chan struct{}, own func() loan.Claims, refused func(by plan.EdgeID)) {
	client := &http.Client{Timeout: plan.GrantLife, Transport: &http.Transport{
		TLSClientConfig: n.Keys.ClientTLS(trust.Link), TLSHandshakeTimeout: plan.GrantLife, DialContext: dial,
	}}
	defer client.CloseIdleConnections()
	var calls sync.WaitGroup
	defer calls.Wait()
	var busy sync.Map // has the addresses that are being called, so that claims arrive in order
	for planned := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-plans:
			planned = true
		case <-time.After(loan.Wait(planned)):
			planned = false
		}
		if len(n.Topology().SharedBy(n.Keys.Identity().Edge)) == 0 {
			continue
		}
		body, _ := json.Marshal(own())
		for _, e := range n.Venue().Edges {
			if e.Name == n.Name {
				continue
			}
			if _, is := busy.LoadOrStore(e.Address, true); !is {
				calls.Go(func() {
					defer busy.Delete(e.Address)
					answer, err := httpcall.Do(ctx, client, http.MethodPost, "https://"+e.Address+URL, body, claimBytes)
					if err == nil && answer.StatusCode == http.StatusForbidden {
						refused(e.ID)
					}
				})
			}
		}
	}
}

// dial gives up in time for the next slot's, since the kernel repeats a lost SYN only after a second.
func dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: plan.Slot / 2}).DialContext(ctx, network, address)
	if err == nil {
		backhaul.Tune(conn)
	}
	return conn, err
}
