// Package gateway gives any HLS player the whole multipath client: it is one viewer, and passes on each part
// that the viewer has checked, on a local address.
package gateway

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/hls"
	"github.com/kestrel-fabric/kestrel/internal/net/inbound"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/viewer"
)

const (
	// patience is how long the gateway waits for a link's answer, and how long it watches on after its player has gone.
	patience = 15 * time.Second
	// initWithin is shorter, since later parts wait meanwhile, and the only link that has the take may never answer.
	initWithin = plan.SegmentTime
	// othersWithin is how long the gateway waits for the other edges' word on a feed, once one has answered.
	othersWithin = 3 * plan.Slot
	// backWithin is how long a new player is kept waiting for a camera that has been withdrawn. It would quit at a 404.
	backWithin = 3 * plan.SegmentTime
)

// Config says how to reach a venue.
type Config struct {
	// URL is that of any edge.
	URL    string
	Ticket string
	TLS    *tls.Config
	// Links names the links to use, each as parseLink takes it. Empty means URL's link and its neighbours.
	Links []string
	// Host is a name by which players may reach the gateway, besides localhost and its addresses.
	Host string
	// Prefix goes before every path at which it answers.
	Prefix string
	// Bind, unless it is nil, ties each socket to its link's radio, whose name then need be no interface's.
	Bind func(radio string, socket uintptr) error
}

// Gateway is safe for concurrent use.
type Gateway struct {
	config   Config
	arrivals chan arrival
	paths    []viewer.Path
	links    discovery.Client // with no URLs: see servers
	onEdges  bool
	keys     []ed25519.PublicKey
	refused  atomic.Bool // as the viewer last said of the ticket, unless that is to be renewed
	// walksIn says that its ticket is from the doors, and so is replaced once it is refused. awaitsTurn says that it has lately tried that.
	walksIn    bool
	awaitsTurn atomic.Bool
	sidesFrom  atomic.Int64 // the place among the edges of the one that last gave a side track
	lastInit   atomic.Pointer[signedInit]

	mu      sync.Mutex // guards the rest, and keeps it in step with the viewer
	viewer  *viewer.Viewer
	ticket  string            // the viewer's
	current *viewing          // nil when no player is watching
	last    *viewing          // the newest, watched or not
	wanted  map[media.Ref]int // counts the open requests for each segment of a replay
}

// Open finds the venue, and connects to it. The caller must then call Serve.
func Open(ctx context.Context, config Config) (*Gateway, error) {
	walksIn := config.Ticket == ""
	venue, err := config.enter(ctx, net.DefaultResolver.LookupHost)
	if err != nil {
		return nil, err
	}
	paths, err := choosePaths(venue, config.Links)
	if err != nil {
		return nil, err
	}
	client := &http.Client{Transport: config.transport(), Timeout: patience}
	arrivals := make(chan arrival, window*media.MaxParts)
	g := &Gateway{config: config, arrivals: arrivals, paths: paths, links: discovery.Client{HTTP: client}, keys: venue.ManifestKeys, wanted: map[media.Ref]int{}}
	g.walksIn = walksIn
	g.onEdges = slices.ContainsFunc(paths, func(p viewer.Path) bool { return p.Address == "" })
	var edges []viewer.Edge
	for _, e := range venue.Edges {
		edges = append(edges, viewer.Edge{ID: e.ID, Address: e.URL})
	}
	g.ticket = config.Ticket
	g.viewer, err = g.openViewer(g.ticket, edges)
	return g, err
}

func (g *Gateway) openViewer(ticket string, edges []viewer.Edge) (*viewer.Viewer, error) {
	return viewer.Open(viewer.Config{
		Ticket: ticket, TLS: g.config.TLS, ManifestKeys: g.keys, Paths: g.paths, Edges: edges,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			return g.config.dialer(viewer.PathOf(ctx))(ctx, network, address)
		},
		OnPart: func(p *viewer.Part) {
			select {
			case g.arrivals <- arrivalOf(p):
			default: // no link has given an init segment for a whole window; the stream skips the rest of this segment
			}
		},
	})
}

// presentViewer is for callers that do not hold the lock.
func (g *Gateway) presentViewer() *viewer.Viewer {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.viewer
}

// Ticket is the one in use.
func (g *Gateway) Ticket() string {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.ticket
}

// Programme asks for all the feeds.
func (g *Gateway) Programme(ctx context.Context) (discovery.Programme, error) {
	return g.servers().Programme(ctx)
}

// Serve answers players on listener until ctx ends, and then hangs up. GET / lists the feeds, and GET /FEED/index.m3u8 plays one.
func (g *Gateway) Serve(ctx context.Context, listener net.Listener) error {
	defer g.links.HTTP.CloseIdleConnections()
	defer func() { g.presentViewer().Close() }()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tickets := make(chan string)
	go g.keepTicket(ctx, tickets)

	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", g.serveIndex)
	mux.HandleFunc("GET /{feed}/index.m3u8", g.servePlaylist)
	mux.HandleFunc("GET /{feed}/{segment}", g.serveSegment)
	mux.HandleFunc(replayRoute, g.serveReplay)
	mux.HandleFunc(trackPlaylistRoute, g.servePlaylist)
	mux.HandleFunc(trackSegmentRoute, g.serveCameraTrack)
	mux.HandleFunc(trackReplayRoute, g.serveReplayTrack)
	server := &http.Server{Handler: onlyFor(g.config.Host, http.StripPrefix(g.config.Prefix, mux)), ReadHeaderTimeout: patience}
	defer server.Close()
	stopped := make(chan error, 1)
	go func() { stopped <- inbound.Serve(server, inbound.Port{Strangers: maxConnections}.On(listener)) }()

	for check := time.Tick(time.Second); ; {
		select {
		case part := <-g.arrivals:
			if err := g.receive(ctx, part); err != nil {
				slog.Warn("cannot pass a segment on", "segment", part.Ref, "error", err)
			}
		case ticket := <-tickets:
			if err := g.use(ticket); err != nil {
				return err
			}
		case <-check:
			g.leaveIfAbandoned()
		case err := <-stopped:
			return err
		case <-ctx.Done():
			return nil
		}
		g.describe()
	}
}

// arrival is a copy of a part that the viewer has handed over.
type arrival struct {
	viewing int
	media.Header
	video []byte
	playout
}

// playout is what a viewing keeps of a part, beside the stream's bytes.
type playout struct {
	sound []byte    // the first sound track's chunk, if that travels apart
	plays time.Time // when its first picture is due, or zero if it is only to be decoded
}

func arrivalOf(p *viewer.Part) arrival {
	a := arrival{viewing: p.Viewing, Header: p.Header, video: p.AppendTo(nil)}
	if len(p.Sides) > 0 && p.Sides[0].Ref.Side == media.FirstSound {
		a.sound = bytes.Clone(p.Sides[0].Video)
	}
	if p.Skip < p.Cadence.PartTime() {
		a.plays = p.Plays.Add(-p.Skip)
	}
	return a
}

func (g *Gateway) receive(ctx context.Context, part arrival) error {
	g.mu.Lock()
	v := g.current
	g.mu.Unlock()
	if v == nil || v.id != part.viewing || part.Index > 0 && (part.Ref != v.last.Ref || part.Index != v.last.Index+1) {
		return nil
	}
	if part.Index == 0 {
		v.reach(part.Header)
	}
	if part.Ref.Take != v.last.Ref.Take {
		v.inits = map[plan.Rung][]byte{}
	}
	rung := part.Ref.Rung
	if v.inits[rung] == nil {
		ctx, cancel := context.WithTimeout(ctx, initWithin)
		defer cancel()
		rendition, err := g.servers().Rendition(ctx, part.Ref.ID().String(), rung, g.keys)
		if err != nil {
			if part.Length > 0 { // a camera goes on with its next segment, but nothing of a replay may be left out
				v.failed.Store(true)
				g.leaveIf(func(current *viewing) bool { return current == v })
			}
			return err
		}
		v.inits[rung], v.shift = rendition.Init, rendition.Shift
	}
	if part.Length == 0 {
		if part.Index == 0 && v.hasPassed(part.Ref.Seq) {
			return nil
		}
		v.join(&part.Header)
	}
	stream, err := v.remuxer.remux(v.inits[rung], part.video, &part.Header)
	if err != nil {
		return err
	}
	v.last = part.Header
	v.add(&part.Header, stream, part.playout)
	return nil
}

// describe tells the viewing what the viewer knows of its feed, once it has every part so far.
func (g *Gateway) describe() {
	g.mu.Lock()
	defer g.mu.Unlock()
	status := g.viewer.Status()
	status.Refused = status.Refused && (!g.walksIn || g.awaitsTurn.Load())
	if g.refused.Store(status.Refused); g.current != nil {
		g.current.describe(status.Kind == media.Replay, status.Ended && len(g.arrivals) == 0)
		g.current.setMissing(status.Missing)
		g.current.change(func() { g.current.delay = status.Delay })
		if _, replay, _ := g.current.state(); replay && status.Refused { // or its player would wait without end
			g.leave()
		}
	}
}

// viewingOf is nil unless the gateway is watching that feed.
func (g *Gateway) viewingOf(feed string) *viewing {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.current != nil && g.current.feed == feed {
		return g.current
	}
	return nil
}

var (
	errNoFeed    = errors.New("no such feed")
	errOneDenies = errors.New("one edge has no such feed, but another has not answered")
)

// find looks for a feed that goes by all of some names. Any one link's word is enough, since another may be behind, or lie.
// That of one that hears no origin counts only if no other answers. An edge that hangs is not waited for, and it then takes
// two to deny a feed, or a liar could hide one by being quick.
func (g *Gateway) find(ctx context.Context, names ...string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		has, stale bool
		err        error
	}
	servers := g.servers()
	urls := servers.URLs
	answers := make(chan answer, len(urls))
	for _, url := range urls {
		go func() {
			has, stale, err := discovery.Client{HTTP: g.links.HTTP, URLs: []string{url}, Tickets: servers.Tickets}.Find(ctx, names...)
			answers <- answer{has, stale, err}
		}()
	}
	var failures []error
	var overdue <-chan time.Time
	var withdrawn error
	staleHas, denials := false, 0
	for late := false; !late && len(failures) < len(urls); {
		select {
		case <-overdue:
			late = true
		case a := <-answers:
			if a.has && !a.stale {
				return nil
			}
			if errors.Is(a.err, discovery.ErrWithdrawn) {
				withdrawn, a.err = a.err, nil
			}
			if a.err == nil && !a.stale {
				denials++
			}
			if overdue == nil && (a.err == nil || errors.Is(a.err, discovery.ErrUnsure)) {
				if overdue = time.After(othersWithin); a.has {
					overdue = time.After(3 * othersWithin) // a denial takes up to three requests
				}
			}
			staleHas, failures = staleHas || a.has, append(failures, cmp.Or(a.err, errNoFeed))
		}
	}
	if staleHas && denials == 0 {
		return nil
	}
	if len(failures) < len(urls) && denials < 2 && slices.Contains(failures, errNoFeed) {
		failures = append(failures, errOneDenies)
	}
	return errors.Join(append(failures, withdrawn)...)
}

// watch changes to a feed, unless the gateway is watching it already. One ticket is one viewer, so the last player wins.
func (g *Gateway) watch(ctx context.Context, feed string) (*viewing, error) {
	was := g.viewingOf(feed)
	if was != nil && !g.outdated(ctx, was) {
		return was, nil
	}
	if err := g.find(ctx, feed); err != nil {
		return nil, err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.current != nil && g.current != was && g.current.feed == feed { // another request got here first, and waits on that viewing
		return g.current, nil
	}
	v := newViewing(g.viewer.Watch(feed), feed)
	if g.last != nil && g.last.feed == feed {
		next := g.last.stop()
		v.startAt(next, next*ticksPerSegment)
	}
	g.replace(v)
	return v, nil
}

// awaitWatch is watch, but gives a camera that has been withdrawn the time to return under its short name.
func (g *Gateway) awaitWatch(ctx context.Context, feed string) (*viewing, error) {
	for until := time.Now().Add(backWithin); ; {
		v, err := g.watch(ctx, feed)
		if !errors.Is(err, discovery.ErrWithdrawn) || media.ParseID(feed).Take != 0 || time.Now().After(until) || !sleep.For(ctx, plan.Slot) {
			return v, err
		}
	}
}

// outdated tells whether a replay has been withdrawn, or cut again under its name.
func (g *Gateway) outdated(ctx context.Context, v *viewing) bool {
	ctx, cancel := context.WithTimeout(ctx, initWithin)
	defer cancel()
	take, replay, _ := v.state()
	return replay && errors.Is(g.find(ctx, v.feed, take.String()), errNoFeed)
}

// replace needs the lock.
func (g *Gateway) replace(v *viewing) {
	if g.last != nil {
		g.last.stop()
	}
	g.current, g.last = v, v
}

func (g *Gateway) leaveIfAbandoned() { g.leaveIf((*viewing).abandoned) }

func (g *Gateway) leaveIf(over func(*viewing) bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.current != nil && over(g.current) {
		g.leave()
	}
}

// leave needs the lock.
func (g *Gateway) leave() {
	g.viewer.Leave()
	g.current.stop()
	g.current = nil
}

func (g *Gateway) serveIndex(w http.ResponseWriter, r *http.Request) {
	programme, err := g.Programme(r.Context())
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
		return
	}
	if programme.Stale && len(programme.Feeds) == 0 {
		tryLater(w, "no edge hears an origin")
		return
	}
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	for _, feed := range programme.Feeds {
		fmt.Fprintf(w, "http://%s/%s/index.m3u8\t%s\n", r.Host, feed.Name, feed.Title)
	}
}

func (g *Gateway) servePlaylist(w http.ResponseWriter, r *http.Request) {
	reload, err := hls.ParseReload(r.URL.Query())
	back, unclear := backIn(r)
	if err = cmp.Or(err, unclear); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	v, err := g.watchFor(ctx, r, back)
	if errors.Is(err, errOneDenies) {
		tryLater(w, errOneDenies.Error())
		return
	} else if errors.Is(err, errNoFeed) {
		http.Error(w, errNoFeed.Error(), http.StatusNotFound)
		return
	} else if errors.Is(err, discovery.ErrUnsure) {
		tryLater(w, discovery.ErrUnsure.Error())
		return
	} else if err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
		return
	}
	playlist, err := v.playlist(ctx)
	if errors.Is(err, errCutShort) {
		g.servePlaylist(w, r.WithContext(ctx))
		return
	} else if errors.Is(err, errNoFeed) {
		http.Error(w, err.Error(), http.StatusNotFound)
		return
	} else if err != nil {
		g.noPictures(w)
		return
	}
	if g.refused.Load() {
		http.Error(w, g.Problem(), http.StatusForbidden)
		return
	}
	take, replay, _ := v.state()
	if r.PathValue("track") == "" && (v.hasChoice() || v.back > 0) {
		g.serveChoice(ctx, w, take, !replay && !hls.IgnoresParts(r.UserAgent()))
		return
	}
	if replay {
		listed, _ := g.segmentsOf(ctx, take) // without them each segment is said to last 2 s
		playlist.Cadence, playlist.Filled, playlist.Shortfall = listed.PerSegment, listed.Parts, time.Duration(listed.ShortfallMs)*time.Millisecond
	} else if !hls.IgnoresParts(r.UserAgent()) {
		if playlist, err = v.inParts(ctx, reload); errors.Is(err, hls.ErrTooFar) {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		} else if err != nil {
			g.noPictures(w)
			return
		}
	}
	if r.PathValue("track") != "" {
		playlist = inFolder(r, playlist, take)
	}
	w.Header().Set("Content-Type", hls.ContentType)
	w.Header().Set("Cache-Control", "no-store")
	fmt.Fprint(w, playlist)
}

func (g *Gateway) noPictures(w http.ResponseWriter) {
	tryLater(w, cmp.Or(g.Problem(), "the feed has no new pictures"))
}

func tryLater(w http.ResponseWriter, why string) {
	w.Header().Set("Retry-After", "1")
	http.Error(w, why, http.StatusServiceUnavailable)
}

// Problem says why the viewer gets no video, if it knows.
func (g *Gateway) Problem() string {
	switch status := g.presentViewer().Status(); {
	case status.Refused:
		return "no link has let this ticket in: " + status.Err.Error()
	case status.Err != nil:
		return "no link answers: " + status.Err.Error()
	case status.Connected == 0:
		return "no link answers, or none has this feed"
	case status.Waiting:
		return "waiting for capacity"
	}
	return ""
}

// serveSegment is for a camera.
func (g *Gateway) serveSegment(w http.ResponseWriter, r *http.Request) {
	parts := g.cameraParts(r)
	if parts == nil {
		http.NotFound(w, r)
		return
	}
	_, _ = send(w, parts) // fails only if the player has gone
}

// cameraParts yields the segment that a request names as that grows, or the one part. It is nil unless the gateway may still pass that on.
func (g *Gateway) cameraParts(r *http.Request) iter.Seq2[placed, error] {
	g.mu.Lock()
	v := g.last // a player that was paused goes on with the segments that it knows of
	g.mu.Unlock()
	var s *segment
	piece, named := hls.ParsePiece(r.PathValue("segment"))
	if named && v != nil && v.feed == r.PathValue("feed") {
		if take, replay, running := v.state(); !replay && (running || g.find(r.Context(), take.String()) == nil) {
			s = v.segment(piece.Number)
		}
	}
	gone := func(take media.ID) bool { return !v.hears(take) && g.gone(r.Context(), v, take) }
	if s == nil || !piece.IsPart && slices.ContainsFunc(v.takesOf(s), gone) {
		return nil
	}
	if !piece.IsPart {
		return v.parts(r.Context(), s)
	}
	run := v.listedPart(r.Context(), s, piece.Index)
	if len(run) == 0 || gone(run[0].Ref.ID()) || gone(run[len(run)-1].Ref.ID()) { // after a blackout the next take fills the segment
		return nil
	}
	return func(yield func(placed, error) bool) {
		for _, part := range run {
			if !yield(part, nil) {
				return
			}
		}
	}
}

// gone tells whether an edge has called a camera's take withdrawn, while none had it. Only that answer is kept, since any other may change.
func (g *Gateway) gone(ctx context.Context, v *viewing, take media.ID) bool {
	if _, known := v.withdrawn.Load(take); known {
		return true
	}
	if !g.withdrawn(ctx, take) {
		return false
	}
	v.withdrawn.Store(take, true)
	return true
}

func (g *Gateway) withdrawn(ctx context.Context, take media.ID) bool {
	ctx, cancel := context.WithTimeout(ctx, plan.Slot)
	defer cancel()
	_, err := g.servers().Rendition(ctx, take.String(), 0, g.keys)
	return errors.Is(err, discovery.ErrWithdrawn)
}

func segmentOf(r *http.Request) (number int, ok bool) {
	piece, named := hls.ParsePiece(r.PathValue("segment"))
	return piece.Number, named && !piece.IsPart
}

// send passes on each of a segment's parts as it comes, and counts them.
func send(w http.ResponseWriter, parts iter.Seq2[placed, error]) (sent int, _ error) {
	w.Header().Set("Content-Type", "video/mp2t")
	w.Header().Set("Cache-Control", "no-store") // the next answer may be at another rung
	_ = http.NewResponseController(w).Flush()   // these fail only if the player has gone, which ends parts
	for part, err := range parts {
		if err != nil {
			return sent, err
		}
		_, _ = w.Write(part.stream)
		_ = http.NewResponseController(w).Flush()
		sent++
	}
	return sent, nil
}
