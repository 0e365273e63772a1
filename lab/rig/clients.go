package rig

import (
	"crypto/tls"
	"slices"
	"strconv"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/operator"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// Client calls the named origins, or all if none is named, with the keys in a folder. It knows nothing else of the venue.
func (h *Hall) Client(folder string, origins ...string) *ingest.Client {
	return h.ClientOf(&venue.Venue{Origins: slices.DeleteFunc(slices.Clone(h.Venue.Origins), func(o venue.Origin) bool {
		return len(origins) > 0 && !slices.Contains(origins, o.Name)
	})}, folder)
}

// ClientOf calls a venue's origins with the keys in a folder, until the test ends. It knows that venue's ladder and cameras.
func (h *Hall) ClientOf(v *venue.Venue, folder string) *ingest.Client {
	c := ingest.New(v, h.Keys(folder).ClientTLS(trust.Origin))
	h.t.Cleanup(c.Close)
	return c
}

// Operator is the client that `kestrel status` and `kestrel drain` use. It lasts until the test ends.
func (h *Hall) Operator() *operator.Client {
	n, err := node.Open(h.Dir(node.OperatorFolder), "")
	Must(h.t, err)
	c := operator.NewClient(n)
	h.t.Cleanup(c.Close)
	return c
}

// Ticket admits a viewer for an hour.
func (h *Hall) Ticket(seat int) string {
	ticket, err := h.Authority.Ticket(strconv.Itoa(seat), time.Hour)
	Must(h.t, err)
	return ticket
}

// PhoneTLS trusts the venue's edges.
func (h *Hall) PhoneTLS() *tls.Config { return &tls.Config{RootCAs: h.Authority.PhoneRoots()} }

// Paths lead over some links, given by their places in the venue's list.
func (h *Hall) Paths(links ...int) (paths []viewer.Path) {
	for _, i := range links {
		paths = append(paths, viewer.Path{Link: h.Venue.Links[i].ID, Address: h.Venue.Links[i].Public})
	}
	return paths
}

// OpenFan opens a viewer, which lasts until the test ends. It trusts the venue's roots and manifest keys, unless config has others.
func (h *Hall) OpenFan(config viewer.Config) *viewer.Viewer {
	if config.TLS == nil {
		config.TLS = h.PhoneTLS()
	}
	if config.ManifestKeys == nil {
		config.ManifestKeys = h.Authority.ManifestKeys()
	}
	fan, err := viewer.Open(config)
	Must(h.t, err)
	h.t.Cleanup(fan.Close)
	return fan
}
