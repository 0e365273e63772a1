package edge

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/rights"
	"github.com/kestrel-fabric/kestrel/internal/core/stock"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/edge/hlsserver"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// gate holds one connection or request to its ticket's rights. Phones' pieces, stock players' requests, lists and thumbnails all ask it.
// It is not safe for concurrent use.
type gate struct {
	edge   *edge
	rights rights.Set

	// open says that nothing is closed to it under that venue file, as is usual.
	venue *venue.Venue
	open  bool
	// segments are the last few that it was asked about, so that a worker does not take the cache's lock for each piece.
	segments map[media.Ref]rights.Footage
}

// mostSegments is more than a phone wishes for at once.
const mostSegments = 8

func (g *gate) opensAll() bool {
	if v := g.edge.node.Venue(); v != g.venue {
		g.venue, g.open = v, g.rights == nil && !v.RestrictsAny()
	}
	return g.open
}

// Shows implements discovery.Viewer.
func (g *gate) Shows(f rights.Footage) bool {
	return g.opensAll() || g.rights.Opens(time.Now(), f, g.venue.Restricts(f.Camera))
}

// NextChange implements discovery.Viewer.
func (g *gate) NextChange() time.Time { return g.rights.NextChange(time.Now()) }

// Opens implements schedule.Gate.
func (g *gate) Opens(ref media.Ref) bool {
	if g.opensAll() {
		return true
	}
	ref = ref.ID().Ref(ref.Seq, 0)
	f, known := g.segments[ref]
	if !known {
		d, described := g.edge.describe(ref.ID().String())
		if !described {
			return false
		}
		if g.segments == nil || len(g.segments) == mostSegments {
			g.segments = map[media.Ref]rights.Footage{}
		}
		f = rights.OfSegment(d, ref.Seq)
		g.segments[ref] = f
	}
	return g.Shows(f)
}

// admitsStock judges a stock player's request by the feed and any segment in its address.
func (g *gate) admitsStock(r *http.Request) error {
	if g.opensAll() {
		return nil
	}
	name := r.PathValue("feed")
	d, known := g.edge.describe(name)
	if !known { // it may come while the request is held, and is then a camera
		d = media.Description{Feed: media.ParseID(name).Feed, Kind: media.Live}
	}
	f := rights.Of(d)
	if number, _, _ := strings.Cut(r.PathValue("segment"), "."); number != "" {
		seq, err := strconv.ParseUint(number, 10, 31)
		if some, _ := g.edge.store.MissesOrigins(); some && !known {
			return fmt.Errorf("%w: it has yet to hear what %s is", hlsserver.ErrNoVerdict, d.Feed)
		} else if err != nil || !known {
			return stock.ErrNoSegment
		}
		f = rights.OfSegment(d, int(seq))
	}
	if !g.Shows(f) {
		return fmt.Errorf("%w %s now, or that part of it", hlsserver.ErrClosed, d.Feed)
	}
	return nil
}

// viewerOf is for lists and thumbnails. A bad ticket counts as none: the phone is told why when it dials. With none, a list is that of an
// ordinary ticket. So are the thumbnails, which are footage, only while the doors give such a ticket to anyone.
func viewerOf(r *http.Request) (discovery.Viewer, error) {
	l := socketOf(r).link
	g := &gate{edge: l.edge}
	if r.Pattern == discovery.PicturePattern && !l.node.Venue().Doors.Open {
		g.rights = rights.Set{}
	}
	if ticket := r.URL.Query().Get("ticket"); ticket != "" {
		pass, err := l.verify(r.Context(), ticket)
		if errors.Is(err, hlsserver.ErrNoVerdict) {
			return nil, err
		} else if err == nil {
			g.rights = pass.Rights
		}
	}
	if g.opensAll() {
		return nil, nil
	}
	return g, nil
}
