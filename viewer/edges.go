package viewer

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/net/inbound/greeting"
)

// A viewer asks a server for the venue's edges when it finds that it needs them: a path's Address turns out to be an edge's, or the
// plan names an edge that has been added. It believes only the addresses that the venue has signed.

// askEvery is the least time between two such questions on one path, and how long each may take.
const askEvery = plan.SegmentTime

// Edges are those that the viewer was given, and those that it has learned of.
func (v *Viewer) Edges() []Edge {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.Clone(v.edges)
}

// edgeAddress is empty for one that is not known.
func (v *Viewer) edgeAddress(id EdgeID) string {
	if i := slices.IndexFunc(v.edges, func(e Edge) bool { return e.ID == id }); i >= 0 {
		return v.edges[i].Address
	}
	return ""
}

func (c *conn) hearPlacement(now time.Duration, at *proto.Placement) {
	if v := c.viewer; at != nil && (c.route.Address != "" || v.edgeAddress(at.Edge) == "" || v.edgeAddress(at.Backup) == "") {
		c.askForEdges(now)
	}
}

func (c *conn) askForEdges(now time.Duration) {
	v := c.viewer
	if isEdge, known := v.leadsToEdge[c.route.Address]; known && !isEdge || now < c.route.askAt {
		return
	}
	c.route.askAt = now + askEvery
	go func(given Path) {
		if venue, err := c.fetchVenue(given); err == nil {
			v.do(func(now time.Duration) { v.learn(now, given.Address, venue) })
		}
	}(c.route.Path)
}

func (c *conn) fetchVenue(given Path) (discovery.Venue, error) {
	ctx, cancel := context.WithTimeout(context.WithValue(context.Background(), pathKey{}, given), askEvery)
	defer cancel()
	transport := &http.Transport{
		DialContext: c.dialer(), TLSClientConfig: c.viewer.config.TLS.Clone(), DisableKeepAlives: true, MaxResponseHeaderBytes: greeting.MaxBytes,
	}
	url := strings.Replace(strings.TrimSuffix(c.path.url(), proto.PathURL), "ws", "http", 1)
	return discovery.Client{HTTP: &http.Client{Transport: transport}, URLs: []string{url}}.Venue(ctx)
}

// learn takes in the answer of a server, which was reached at a path's own address unless that is empty.
func (v *Viewer) learn(now time.Duration, address string, venue discovery.Venue) {
	for _, e := range venue.Edges[:min(len(venue.Edges), mostEdges)] {
		if v.edgeAddress(e.ID) == "" && e.SignedBy(v.config.ManifestKeys) {
			v.edges = append(v.edges, Edge{ID: e.ID, Address: e.URL})
		}
	}
	var ids []EdgeID
	for _, e := range v.edges {
		ids = append(ids, e.ID)
	}
	if len(ids) > 0 {
		v.phone.SetEdges(ids)
	}
	if address != "" {
		v.leadsToEdge[address] = v.edgeAddress(venue.Edge) != ""
	}
	if v.leadsToEdge[address] {
		v.move(now)
	}
}

// mostEdges bounds the signatures that one answer can have a viewer check.
const mostEdges = 64

// resolve gives the paths as they are to be used. One whose Address is an edge's goes to all the edges, and so is the same as any other
// such from its radio.
func (v *Viewer) resolve() (paths []Path) {
	var radios []Path
	for _, p := range v.paths {
		radio := Path{LocalAddress: p.LocalAddress, Interface: p.Interface}
		switch {
		case slices.ContainsFunc(paths, func(other Path) bool { return other.Link == p.Link }):
		case !v.leadsToEdge[p.Address]:
			paths = append(paths, p)
		case !slices.Contains(radios, radio):
			p.Address = ""
			paths, radios = append(paths, p), append(radios, radio)
		}
	}
	return paths
}
