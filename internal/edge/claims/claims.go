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

// Hear takes in another edge's claims.
type Hear func(plan.EdgeID, loan.Relation, loan.Claims)

// mostBytes bounds all of an edge's claims.
func mostBytes(n *node.Node) int64 {
	return int64(1+len(n.Topology().SharedBy(n.Keys.Identity().Edge))) * claimBytes
}

// Mount has hear called with the claims of any edge. One that the venue file lacks is never called, so it gets the node's own in the answer, with
// status 403. own is nil while the node is to tell none.
func Mount(mux *http.ServeMux, n *node.Node, own func() loan.Claims, hear Hear) {
	serve := func(w http.ResponseWriter, r *http.Request) {
		peer, _ := trust.PeerOf(*r.TLS)
		var claims loan.Claims
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, mostBytes(n))).Decode(&claims); err != nil {
			http.Error(w, "want at most one claim for each link: "+err.Error(), http.StatusBadRequest)
		} else if len(n.Topology().SharedBy(peer.Edge)) > 0 {
			hear(peer.Edge, loan.Listed, claims)
		} else {
			hear(peer.Edge, loan.Unlisted, claims)
			w.WriteHeader(http.StatusForbidden)
			_ = json.NewEncoder(w).Encode(own()) // fails only if the caller has gone
		}
	}
	mux.Handle("POST "+URL, trust.Only(http.HandlerFunc(serve), trust.Link))
}

// Tell sends every other edge the node's own claims after each plan, or else once a slot, until ctx ends. An edge that is slow misses some, and holds up no other.
// hear is called with the answer of each edge that does not list this one.
func Tell(ctx context.Context, n *node.Node, plans <-chan struct{}, own func() loan.Claims, hear Hear) {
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
		claims := own()
		body, _ := json.Marshal(claims)
		for _, e := range n.Venue().Edges {
			if e.Name == n.Name || claims == nil {
				continue
			}
			if _, is := busy.LoadOrStore(e.Address, true); !is {
				calls.Go(func() {
					defer busy.Delete(e.Address)
					answer, err := httpcall.Do(ctx, client, http.MethodPost, "https://"+e.Address+URL, body, mostBytes(n))
					var theirs loan.Claims
					if err == nil && answer.StatusCode == http.StatusForbidden && json.Unmarshal(answer.Bytes, &theirs) == nil && theirs != nil {
						hear(e.ID, loan.Unaware, theirs)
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
