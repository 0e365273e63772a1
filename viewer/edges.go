package viewer

import (
	"context"
	"math/rand/v2"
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
// plan names an edge that has been added or that it cannot reach. It believes only the addresses that the venue has signed. An old one is signed too,
// so a second address does not replace the first: they take turns until one answers.

// askEvery is the least time between two such questions on one path, and how long each may take.
const askEvery = plan.SegmentTime

// unreachedFor is how long a viewer must be away from its link's sender before it doubts the address. The links of an edge that has failed move sooner,
// so that a failure does not have every phone ask.
const unreachedFor = 3 * plan.GrantLife

// A backup's new address must be known before the sender fails, since nobody can be asked afterwards. So a viewer also asks about every
// rereadEvery, and about rereadAfter its link has a backup again. Each wait is drawn at random, since a question costs a handshake.
const rereadEvery, rereadAfter = 5 * time.Minute, 8 * time.Second

// rereading is when a viewer next asks without being in doubt. Zero means that it has yet to be drawn.
type rereading time.Duration

func (r *rereading) due(now time.Duration, at *proto.Placement) (due bool) {
	switch {
	case at.Backup == at.Edge:
		r.draw(now, rereadAfter)
	case now >= time.Duration(*r):
		due = *r != 0
		r.draw(now, rereadEvery)
	}
	return due
}

func (r *rereading) draw(now, mean time.Duration) { *r = rereading(now + mean/2 + rand.N(mean)) }

// nextAddress is the one for a dial.
func (v *Viewer) nextAddress(r *route, id EdgeID) string {
	all := append([]string{v.edgeAddress(id)}, v.others[id]...)
	r.unanswered[id]++
	return all[(r.unanswered[id]-1)%len(all)]
}

// welcomed puts the address that has answered first.
func (c *conn) welcomed() {
	v, id := c.viewer, c.name.Edge
	delete(c.route.unanswered, id)
	if i := slices.Index(v.others[id], c.path.Address); i >= 0 {
		e := &v.edges[slices.IndexFunc(v.edges, func(e Edge) bool { return e.ID == id })]
		e.Address, v.others[id][i] = v.others[id][i], e.Address
	}
}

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
	v, r := c.viewer, c.route
	if at == nil || r.unanswered[at.Edge] == 0 {
		r.senderAt = now
	}
	if at != nil && (r.rereading.due(now, at) || r.Address != "" || v.edgeAddress(at.Edge) == "" || v.edgeAddress(at.Backup) == "" || now > r.senderAt+unreachedFor) {
		r.senderAt = now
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
		if venue, err := ask(context.Background(), c, given, discovery.Client.Venue); err == nil {
			v.do(func(now time.Duration) { v.learn(now, given.Address, venue) })
		}
	}(c.route.Path)
}

// ask puts a question to a connection's server, over a path as it was given.
func ask[T any](ctx context.Context, c *conn, given Path, question func(discovery.Client, context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(context.WithValue(ctx, pathKey{}, given), askEvery)
	defer cancel()
	transport := &http.Transport{
		DialContext: c.dialer(), TLSClientConfig: c.viewer.config.TLS.Clone(), DisableKeepAlives: true, MaxResponseHeaderBytes: greeting.MaxBytes,
	}
	url := strings.Replace(strings.TrimSuffix(c.path.url(), proto.PathURL), "ws", "http", 1)
	return question(discovery.Client{HTTP: &http.Client{Transport: transport}, URLs: []string{url}}, ctx)
}

// learn takes in the answer of a server, which was reached at a path's own address unless that is empty.
func (v *Viewer) learn(now time.Duration, address string, venue discovery.Venue) {
	for _, e := range venue.Edges[:min(len(venue.Edges), mostEdges)] {
		switch known := v.edgeAddress(e.ID); {
		case e.URL == known || slices.Contains(v.others[e.ID], e.URL) || !e.SignedBy(v.config.ManifestKeys):
		case known == "":
			v.edges = append(v.edges, Edge{ID: e.ID, Address: e.URL})
		default:
			v.others[e.ID] = append(v.others[e.ID], e.URL)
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
// such from its radio. The Link of a path to the edges is only a name, so it gets another if a second radio has been given the same.
func (v *Viewer) resolve() (paths []Path) {
	for _, p := range v.paths {
		hasLink := func(other Path) bool { return other.Link == p.Link }
		hasRadio := func(other Path) bool {
			return other.Address == "" && other.LocalAddress == p.LocalAddress && other.Interface == p.Interface
		}
		toEdge, taken := v.leadsToEdge[p.Address], slices.ContainsFunc(paths, hasLink)
		if toEdge {
			p.Address = ""
		}
		if taken && p.Address != "" || (taken || toEdge) && slices.ContainsFunc(paths, hasRadio) {
			continue
		}
		for taken && slices.ContainsFunc(slices.Concat(paths, v.paths), hasLink) {
			p.Link++
		}
		paths = append(paths, p)
	}
	return paths
}
