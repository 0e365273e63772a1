package gateway

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"syscall"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/rights"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// parseLink reads NAME, NAME%RADIO or %RADIO. A radio is an interface or a local address.
func parseLink(text string) (name string, radio viewer.Path) {
	name, radio.Interface, _ = strings.Cut(strings.TrimSpace(text), "%")
	if address, err := netip.ParseAddr(radio.Interface); err == nil {
		radio = viewer.Path{LocalAddress: address}
	}
	return name, radio
}

func choosePaths(venue discovery.Venue, links []string) ([]viewer.Path, error) {
	if len(links) == 0 {
		for _, link := range venue.Nearby() {
			links = append(links, link.Name)
		}
	}
	if len(links) == 0 || len(links) > plan.MaxPaths {
		return nil, fmt.Errorf("a viewer uses 1 to %d links, not %d", plan.MaxPaths, len(links))
	}
	var paths []viewer.Path
	for place, text := range links {
		name, path := parseLink(text)
		if nearby := venue.Nearby(); name == "" && place < len(nearby) {
			name = nearby[place].Name
		}
		i := slices.IndexFunc(venue.Links, func(l discovery.Link) bool { return l.Name == name })
		switch {
		case i >= 0 && !venue.Links[i].Shared:
			path.Link, path.Address = venue.Links[i].ID, venue.Links[i].URL
		case len(venue.Edges) == 0:
			return nil, fmt.Errorf("%s has no link called %q", venue.Name, name)
		case i < 0 && path == viewer.Path{}:
			return nil, fmt.Errorf("%q is not this machine's link: at %s that follows from its address, so leave --links out, or give it radios, as %%wlan0,%%wlan1", name, venue.Name)
		default:
			path.Link = unusedID(venue, paths)
		}
		paths = append(paths, path)
	}
	return paths, nil
}

// unusedID names a path to a shared link. The edge tells which link that is.
func unusedID(venue discovery.Venue, paths []viewer.Path) (id plan.LinkID) {
	for slices.ContainsFunc(venue.Links, func(l discovery.Link) bool { return l.ID == id && !l.Shared }) ||
		slices.ContainsFunc(paths, func(p viewer.Path) bool { return p.Link == id }) {
		id++
	}
	return id
}

type dialer = func(ctx context.Context, network, address string) (net.Conn, error)

func (c Config) dialer(radio viewer.Path) dialer {
	if c.Bind == nil {
		return radio.DialContext
	}
	return (&net.Dialer{KeepAlive: -1, Control: func(_, _ string, raw syscall.RawConn) (refused error) {
		err := raw.Control(func(socket uintptr) { refused = c.Bind(radio.Interface, socket) })
		return cmp.Or(err, refused)
	}}).DialContext
}

// servers are those that the viewer may use.
func (g *Gateway) servers() discovery.Client {
	servers, ticket := g.links, g.Ticket()
	servers.Tickets = map[string]string{}
	for _, e := range g.edges() {
		if rights.Named(ticket) {
			servers.Tickets[e.Address] = proto.Shown(ticket, e.ID)
		}
		servers.URLs = append(servers.URLs, e.Address)
	}
	return servers
}

// edges are the same servers, each with the ID for which it is shown the ticket.
func (g *Gateway) edges() (all []viewer.Edge) {
	for _, p := range g.paths {
		if p.Address != "" {
			all = append(all, viewer.Edge{ID: plan.EdgeID(p.Link), Address: p.Address})
		}
	}
	if g.onEdges {
		all = append(all, g.presentViewer().Edges()...)
	}
	return all
}
