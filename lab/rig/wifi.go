package rig

import (
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"sync"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/locations"
	"github.com/kestrel-fabric/kestrel/internal/net/relay"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

// NewWiFi has the edges e0 and e1, and the radios L0 to L2. Their BSSIDs are 02:00:00:00:00:00 to 02:00:00:00:02:00.
func NewWiFi(t testing.TB, locator venue.Locator) *Rig {
	return New(t, 3, func(v *venue.Venue) {
		v.WiFi = venue.WiFi{Subnets: []string{"10.0.0.0/8"}, Locator: locator}
		v.Edges = []venue.Edge{
			{Name: "e0", ID: 0, Public: freeport.Address(t), Address: freeport.Address(t)},
			{Name: "e1", ID: 1, Public: freeport.Address(t), Address: freeport.Address(t)},
		}
		for i, l := range v.Links {
			v.Links[i] = venue.Link{Name: l.Name, ID: l.ID, Kbps: l.Kbps, Air: 0.8, Aliases: []string{fmt.Sprintf("02:00:00:00:%02d:00", i)}}
		}
	})
}

// Locations is an edge that has only its table of locations.
type Locations struct {
	*locations.Server
	rig *Rig
}

// StartLocations starts one with an empty table. It asks for the rates of some radios, or of all if it is given none.
func (r *Rig) StartLocations(name string, rated ...plan.LinkID) Locations {
	n := r.open(name)
	self, _ := r.Venue.Edge(name)
	listener, err := relay.Port(n.Keys.ServerTLS(trust.Link, trust.Locator)).Listen(self.Address)
	Must(r.t, err)
	server, mux := locations.NewServer(n, func() []plan.LinkID { return rated }), http.NewServeMux()
	server.Mount(mux)
	r.run(n, func(ctx context.Context) error {
		var learning sync.WaitGroup
		defer learning.Wait()
		learning.Go(func() { server.Run(ctx) })
		_ = relay.Serve(ctx, listener, mux)
		return nil
	})
	return Locations{server, r}
}

// Await waits until an address is on a radio, or with "" on none.
func (l Locations) Await(address, radio string) {
	l.rig.t.Helper()
	Eventually(l.rig.t, func() error {
		if at := l.Find(netip.MustParseAddr(address)); at.Known != (radio != "") || at.Known && l.rig.Venue.LinkName(at.Radio) != radio {
			return fmt.Errorf("%s is at %+v, not on %q", address, at, radio)
		}
		return nil
	})
}
