// Package hlsserver serves standard HLS to players that know nothing of Kestrel. A live feed's playlists are low-latency
// ones (LL-HLS), and a player that does not know their tags plays whole segments. Each part has the first sound track's too, after the picture, unless
// there is a choice of sounds (sides.go).
//
// A playlist cannot carry a header, so the ticket is in the address: /hls/TICKET/FEED/index.m3u8. FEED is a short name,
// which stands for the feed's current take, or a full one.
//
// No player's own choice of rung suits a full link: some take the top one and never change, and the others take a burst for the
// speed of the path. So that playlist offers no choice. It has one variant, and the link sends each of its segments at the rung
// that the player is granted. That needs a take whose key frames describe themselves (cmaf.Switchable). For any other, and at
// ladder.m3u8, there is a variant for each rung.
package hlsserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/cmaf"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/stock"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/hls"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

const longestHold = hls.LongestHold

// granted is the variant whose rung the link chooses. The others are called by their rungs.
const granted = "granted"

// folderOf is where one player has a variant. Two players may share a ticket, and each must get the rest of a segment at the rung and of the
// content with which that one began it. So a top playlist gives each a name, which all its later addresses then have.
func folderOf(variant string, player stock.Player) string {
	if player == 0 {
		return variant
	}
	return fmt.Sprintf("%s_%08x", variant, player)
}

// parseFolder is the reverse of folderOf.
func parseFolder(folder string) (variant string, player stock.Player) {
	variant, name, _ := strings.Cut(folder, "_")
	player = parsePlayer(name)
	if folder != folderOf(variant, player) {
		return folder, 0
	}
	return variant, player
}

// parsePlayer returns zero for what is no name.
func parsePlayer(name string) stock.Player {
	number, err := strconv.ParseUint(name, 16, 64)
	if err != nil {
		return 0
	}
	return stock.Player(number)
}

// renamed is the key in a query of the name that a redirect has given a player, which overrules its folder's. A playlist has it in the query
// of each segment and part, which is the one place that suits both of these:
//   - hls.js gives up a link if a segment's address, but for its query, changes between two reloads.
//   - Shaka tries a part that has failed at the link from which its playlist was redirected, where it must not pass under its old name.
const renamed = "as"

// named is the query that gives the call's player a name.
func (c call) named(name stock.Player) url.Values {
	if _, own := parseFolder(c.PathValue("rung")); name == own {
		return url.Values{}
	}
	return url.Values{renamed: {fmt.Sprintf("%08x", name)}}
}

// A name's number begins with the second at which the player loaded its top playlist, as far as that fits. So any edge can tell a
// new view from one that has been handed over.
const randomBits, startsWithinSeconds = 20, 3

func newPlayer(of stock.Home) stock.Player {
	return renew(stock.Player(time.Now().Unix()<<randomBits), of)
}

// renew gives a player a new name, of the same age.
func renew(p stock.Player, at stock.Home) stock.Player {
	return stock.NewPlayer(at, uint32(p)>>randomBits<<randomBits|rand.Uint32N(1<<randomBits))
}

func goesOn(p stock.Player) bool {
	age := (int32(time.Now().Unix()<<randomBits) - int32(p)) >> randomBits
	return p != 0 && max(age, -age) > startsWithinSeconds
}

// ErrNoVerdict is why Link.Admit fails for a ticket that may yet be found good.
var ErrNoVerdict = errors.New("the edge cannot judge tickets yet")

// ErrClosed is why it fails for a good ticket that does not open what is asked for.
var ErrClosed = errors.New("the ticket does not open")

// Link is the link that serves the players.
type Link interface {
	Venue() discovery.Venue
	// Admit checks the ticket that a request has shown.
	Admit(r *http.Request, ticket string) (plan.ViewerID, error)
	// Vouch returns a ticket with which a player is this link's guest at another.
	Vouch(jwt string, at plan.EdgeID) (string, error)
	Standing(plan.ViewerID) stock.Standing
	HandOver(plan.ViewerID, stock.Handover) stock.Player
	SenderChange() SenderChange
	// LiveDelay is how far behind a camera screens should be, for a take of some cadence.
	LiveDelay(camera string, c media.Cadence) time.Duration
	// SideParts fetches a segment of a side track, and returns what there is of it. It tells whether more may come.
	SideParts(media.Ref) (_ []*media.Part, expected bool)
	// AwaitSides waits until a viewer's allowance for side tracks, which suits one of some rate, has covered the answer to a request.
	AwaitSides(r *http.Request, viewer plan.ViewerID, rate plan.Kbps, bytes int) error
	// Serve sends video as the response, in its turn. After one of package link's refusals it has written nothing.
	Serve(w http.ResponseWriter, r *http.Request, viewer plan.ViewerID, d stock.Download) error
}

// Catalogue is what the link knows of the feeds.
type Catalogue interface {
	Listing(feed string) media.Listing
	Describe(feed string) (media.Description, bool)
	Withdrawals() []media.Description
	BlackedOut(camera string) bool
	// Unsure tells whether a feed that is not known may exist all the same, as just after a start.
	Unsure(feed string) bool
	// Deaf tells whether it hears no origin, so that all it knows may be out of date.
	Deaf() bool
}

// Server serves one link's stock players.
type Server struct {
	link      Link
	catalogue Catalogue
	id        stock.Home
	shared    bool // other edges may send on the link
	ladder    plan.Ladder

	*feeds
}

// feeds is what the servers of an edge's links share.
type feeds struct {
	joins   joins
	ffmpegs ffmpegs

	mu        sync.Mutex               // guards the rest
	timelines map[string]timeline      // of live feeds, by short name
	awaited   map[string]chan struct{} // the same, for those whose next change a request has waited for
	listed    map[media.ID]listedTake
}

// call is a request with a good ticket, for a feed and rung that exist.
type call struct {
	*http.Request
	viewer plan.ViewerID
	feed   media.Description
	rung   plan.Rung // 0 if the address has none, or leaves it to the link
	led    bool
	side   media.Track  // 0 unless the address is of a rendition
	player stock.Player // 0 if the address has no name
}

// New returns a server, which must then hear of all that is Published.
func New(link Link, catalogue Catalogue, ladder plan.Ladder) *Server {
	s := &Server{catalogue: catalogue, ladder: ladder, feeds: &feeds{timelines: map[string]timeline{}, awaited: map[string]chan struct{}{}}}
	s.joins.players, s.listed = map[joiner]*join{}, map[media.ID]listedTake{}
	return s.For(link)
}

// For returns the server of another link of the same edge, which hears all that this one does.
func (s *Server) For(link Link) *Server {
	other, venue := *s, link.Venue()
	other.link, other.id, other.shared = link, stock.HomeOf(venue.Edge, venue.Link), len(venue.Links) > 0 && venue.Links[0].Shared
	return &other
}

const mediaRoute, initRoute, steeringRoute = "{rung}/index.m3u8", "{rung}/init.mp4", "steering.json"

// Mount adds the routes under /hls/ to mux.
func (s *Server) Mount(mux *http.ServeMux) {
	for route, serve := range map[string]func(http.ResponseWriter, call){
		"index.m3u8":       s.serveIndex,
		"ladder.m3u8":      s.serveLadder,
		steeringRoute:      s.serveSteering,
		mediaRoute:         s.serveMedia,
		initRoute:          s.serveInit,
		"{rung}/{segment}": s.serveSegment,
	} {
		mux.HandleFunc("GET /hls/{ticket}/{feed}/"+route, s.admit(serve))
	}
	mux.HandleFunc("OPTIONS /hls/", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("Access-Control-Allow-Headers", strings.Join(hls.CMCDHeaders, ", "))
		w.Header().Set("Access-Control-Max-Age", "7200")
	})
}

func (s *Server) admit(serve func(http.ResponseWriter, call)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("Access-Control-Expose-Headers", hls.CMSDHeader+", "+hls.BitrateHeader)
		w.Header().Set("Cache-Control", "no-store")
		viewer, err := s.link.Admit(r, r.PathValue("ticket"))
		if errors.Is(err, ErrNoVerdict) {
			tryLater(w, err.Error())
			return
		} else if errors.Is(err, ErrClosed) {
			http.Error(w, err.Error(), http.StatusForbidden)
			return
		} else if errors.Is(err, stock.ErrNoSegment) {
			s.noSegment(w, r)
			return
		} else if err != nil {
			http.Error(w, err.Error(), http.StatusUnauthorized)
			return
		}
		feed, known := s.catalogue.Describe(r.PathValue("feed"))
		blackedOut := feed.Renditions == nil && s.blackedOut(r.PathValue("feed"))
		if !known && strings.HasSuffix(r.Pattern, mediaRoute) {
			feed = s.standIn(r.PathValue("feed"))
		} else if !known && strings.HasSuffix(r.Pattern, initRoute) {
			feed = s.lastListed(media.ParseID(r.PathValue("feed")))
		}
		variant, player := parseFolder(r.PathValue("rung"))
		player = cmp.Or(parsePlayer(r.URL.Query().Get(renamed)), player)
		if s.deferToSender(w, call{Request: r, viewer: viewer, feed: feed, player: player}) {
			return
		}
		if feed.Take == 0 && s.catalogue.Unsure(r.PathValue("feed")) {
			discovery.NotKnownYet(w)
			return
		}
		if feed.Renditions == nil && strings.HasSuffix(r.Pattern, ".m3u8") {
			if blackedOut {
				tryLater(w, "the camera is blacked out")
				return
			}
			feed = s.awaitReturn(r.Context(), r.PathValue("feed"))
		}
		variant = strings.TrimSuffix(variant, silent)
		rung, err := strconv.Atoi(cmp.Or(variant, "0"))
		led := variant == granted && switchable(feed)
		side := sideOf(variant, feed)
		if err != nil && !led && side == 0 || rung < 0 || !s.rungsOf(feed).Has(media.Track(rung)) {
			s.noSegment(w, r)
			return
		}
		if r.PathValue("rung") != "" && !led && side == 0 {
			s.advise(w, viewer)
		}
		serve(w, call{r, viewer, feed, plan.Rung(rung), led, side, player})
	}
}

// advise tells its grant to a player that picks its own rung. Shaka fails if that is less than its only variant.
func (s *Server) advise(w http.ResponseWriter, viewer plan.ViewerID) {
	standing := s.link.Standing(viewer)
	if standing.Sender != nil { // that edge knows the grant
		return
	}
	duress := !standing.Planned || standing.Draining || standing.Grant.Waiting
	w.Header().Set(hls.CMSDHeader, hls.CMSD(pathway(s.id), s.ladder[min(standing.Grant.Rung, s.ladder.Top())], duress))
}

func pathway(home stock.Home) string { return fmt.Sprint("link-", home.Edge()) }

// rungsOf is those of the ladder that a feed has. Opaque bytes have none that a player could play.
func (s *Server) rungsOf(feed media.Description) media.Tracks {
	return feed.Tracks(nil) & media.RungsOf(s.ladder)
}

func switchable(feed media.Description) bool {
	rungs := feed.Renditions[:min(len(feed.Renditions), plan.MaxRungs)]
	return !slices.ContainsFunc(rungs, func(r media.Rendition) bool { return r.Exists() && !cmaf.Switchable(r.Init) })
}

// variants has one for each rung.
func (s *Server) variants(feed media.Description, suffix string, player stock.Player) (all []hls.Variant) {
	for rung := range s.rungsOf(feed).All() {
		r, _ := cmaf.ForPlayers(feed, rung) // an origin has done the same
		name := rung.String()
		all = append(all, hls.Variant{ID: name, Folder: folderOf(name+suffix, player), Kbps: s.ladder[rung], Codecs: r.Codecs, Width: r.Width, Height: r.Height})
	}
	return all
}

func (s *Server) serveIndex(w http.ResponseWriter, c call) {
	if c.URL.Query().Has("rung") {
		s.serveRung(w, c)
		return
	}
	player := newPlayer(s.id)
	variants := s.variants(c.feed, suffixOf(c.feed), player)
	if switchable(c.feed) {
		top := variants[len(variants)-1] // a variant is described by the most that it may need
		top.ID, top.Folder, top.Codecs = granted, folderOf(granted+suffixOf(c.feed), player), cmaf.CodecsForAnyRung(top.Codecs)
		variants = []hls.Variant{top}
	}
	s.serveVariants(w, c, variants)
}

func (s *Server) serveLadder(w http.ResponseWriter, c call) {
	s.advise(w, c.viewer)
	s.serveVariants(w, c, s.variants(c.feed, suffixOf(c.feed), newPlayer(s.id)))
}

// serveRung gives one rung as a top playlist, since only that can name a steering manifest.
func (s *Server) serveRung(w http.ResponseWriter, c call) {
	variants := s.variants(c.feed, suffixOf(c.feed), newPlayer(s.id))
	variants = slices.DeleteFunc(variants, func(v hls.Variant) bool { return v.ID != c.URL.Query().Get("rung") })
	if len(variants) == 0 {
		http.Error(w, "no such rung", http.StatusNotFound)
		return
	}
	s.serveVariants(w, c, variants)
}

func (s *Server) serveVariants(w http.ResponseWriter, c call, variants []hls.Variant) {
	_, player := parseFolder(variants[0].Folder)
	w.Header().Set("Content-Type", hls.ContentType)
	fmt.Fprint(w, hls.Multivariant{
		Variants: variants, Renditions: s.renditions(c.feed, player), Pathway: pathway(s.id), SteeringURI: "steering.json?folder=" + variants[0].Folder,
	})
}

// serveMedia holds a request for a playlist until that has the part or the segment that the player has named, or else any segment.
// While the camera is off, one that waits for a part gets the playlist that there is. Only an edge that is cut off fails the request, which moves the player on.
func (s *Server) serveMedia(w http.ResponseWriter, c call) {
	reload, err := hls.ParseReload(c.URL.Query())
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	if s.movePlaylist(w, c) {
		return
	}
	held, cancel := context.WithTimeout(c.Context(), longestHold)
	defer cancel()
	for overdue, still := time.After(hls.ReloadWithin), false; ; {
		changed, playlist := s.nextChange(c.feed.Feed), s.media(c)
		switch answered, err := reload.AnsweredBy(playlist); {
		case answered, still && playlist.Count > 0 && !s.cutOff(c):
			w.Header().Set("Content-Type", hls.ContentType)
			s.write(w, c, []byte(playlist.String()))
			s.hold(c)
			return
		case held.Err() != nil:
			tryLater(w, "the feed has no new pictures")
			return
		case err != nil:
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		select {
		case <-changed:
		case <-overdue:
			still = c.URL.Query().Has("_HLS_part")
		case <-held.Done():
		}
	}
}

// cutOff tells whether the edge hears neither an origin nor a controller.
func (s *Server) cutOff(c call) bool { return s.catalogue.Deaf() && !s.link.Standing(c.viewer).Planned }

// longestWait is less than the two minutes that hls.js waits for a part's body.
const longestWait = 100 * time.Second

// noSegment answers a request for video that there is none of.
//
// A part may have been withdrawn just after it was listed. hls.js quits at an error, and asks again without a pause for an empty part that is
// still listed. So the answer begins, and ends with no bytes once playlists have ceased to name its take.
func (s *Server) noSegment(w http.ResponseWriter, r *http.Request) {
	piece, _ := hls.ParsePiece(r.PathValue("segment"))
	id := media.ParseID(r.PathValue("feed"))
	if !piece.IsPart || r.URL.Query().Has(hls.SignedQuery) || !s.goneWithin(id, shownFor) {
		http.Error(w, "no such feed, rung or segment", http.StatusNotFound)
		return
	}
	_ = http.NewResponseController(w).Flush() // a failure ends the request's context
	ctx, cancel := context.WithTimeout(r.Context(), longestWait)
	defer cancel()
	for sleep.For(ctx, media.PartTime) && s.goneWithin(id, 2*hls.ReloadWithin) {
	}
}

func (s *Server) serveInit(w http.ResponseWriter, c call) {
	w.Header().Set("Content-Type", "video/mp4")
	if c.side != 0 {
		_, _ = w.Write(c.feed.Renditions[c.side].Init) // fails only if the player has gone
		return
	}
	rung := c.rung
	if c.led {
		rung = (^s.rungsOf(c.feed)).Below(s.ladder.Top())
	}
	r, _ := cmaf.ForPlayers(c.feed, media.Track(rung)) // an origin has done the same
	if suffixIn(c.PathValue("rung")) == silent {
		r = c.feed.Renditions[rung]
	}
	if c.led {
		r.Init = cmaf.ForAnyRung(r.Init)
	}
	_, _ = w.Write(s.ffmpegs.serve(c, r.Init)) // fails only if the player has gone
}

// serveSegment serves SEQ.m4s, or one listed part of it as SEQ.INDEX.m4s (hls.Media.Joined).
func (s *Server) serveSegment(w http.ResponseWriter, c call) {
	piece, named := hls.ParsePiece(c.PathValue("segment"))
	seq, index, isPart := piece.Number, piece.Index, piece.IsPart
	if !named || index >= c.feed.Cadence.Parts() {
		http.NotFound(w, c.Request)
		return
	}
	count := c.feed.Cadence.Parts()
	if c.URL.Query().Has(hls.SignedQuery) && isPart {
		count = 1
	} else if isPart {
		count = min(c.feed.Cadence.PerPosition(), count-index)
	}
	if c.side != 0 {
		s.serveSide(w, c, seq, index, count)
		return
	}
	spare := s.spare(c, s.link.Standing(c.viewer), !isPart)
	sinceHandover := time.Since(s.link.SenderChange().Made)
	download := stock.Download{
		Ref: c.feed.ID().Ref(seq, c.rung), Led: c.led, Player: c.player, Movable: spare != nil, Silent: suffixIn(c.PathValue("rung")) == silent,
		GoesOn:  goesOn(c.player) || c.player == 0 && sinceHandover < longestHold, // only a name tells a player's age
		Cadence: c.feed.Cadence, First: index, Count: count, Said: stock.Hints(cmcdOf(c.Request)), HandedOver: sinceHandover < plan.GrantLife,
	}
	// After a 404 other players change down, but ffmpeg leaves the segment out. It heeds each key frame under any init segment.
	download.TakesLower = hls.ByFfmpeg(c.UserAgent()) && switchable(c.feed)
	w.Header().Set("Content-Type", "video/mp4")
	if c.Method == http.MethodHead {
		return
	}
	switch err := s.serve(w, c, download); {
	case err == nil:
		s.hold(c)
	case errors.Is(err, stock.ErrElsewhere) && isPart:
		s.sendOn(w, c, spare, s.handOver(c, spare, false))
	case errors.Is(err, stock.ErrElsewhere):
		s.sendOn(w, c, spare, c.player)
	case errors.Is(err, stock.ErrWaiting):
		tryLater(w, err.Error())
	case errors.Is(err, stock.ErrNoPlan): // players retry after a 5xx, but change down after a 4xx
		http.Error(w, err.Error(), http.StatusForbidden)
	case errors.Is(err, stock.ErrNoSegment):
		s.noSegment(w, c.Request)
	default:
		panic(http.ErrAbortHandler) // so that the player cannot take half a segment for a whole one
	}
}

func cmcdOf(r *http.Request) hls.CMCD {
	parts := []string{r.URL.Query().Get("CMCD")}
	for _, name := range hls.CMCDHeaders {
		parts = append(parts, r.Header.Get(name))
	}
	return hls.ParseCMCD(strings.Join(parts, ","))
}

func tryLater(w http.ResponseWriter, why string) {
	w.Header().Set("Retry-After", "1")
	http.Error(w, why, http.StatusServiceUnavailable)
}
