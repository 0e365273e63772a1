package guide

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/segment"
)

const (
	// longestHold is how long a request for a new programme waits before it gets the old one.
	longestHold = 10 * time.Second
	// glance is how often the catalogue is read, however many phones are waiting.
	glance = 100 * time.Millisecond
	// remembered is how many programmes a change can be told from. A page that asks without pause is one or two behind.
	remembered = 16
)

// Catalogue is what a link knows of the feeds.
type Catalogue interface {
	// Feeds is in the order to show: the cameras, then the replays, the newest first.
	Feeds() []segment.Listing
	Describe(feed string) (segment.Description, bool)
}

type server struct {
	catalogue Catalogue

	mu    sync.Mutex // guards the fields below
	read  time.Time
	feeds []Feed // all of them, as last read
	last  edition
	past  []Programme // the oldest first, and up to the last
}

// edition is the answers to give while the catalogue stays the same.
type edition struct {
	Programme
	// all may run to megabytes, which slow readers hold for long, so they share one copy.
	all func() []byte
}

// Mount adds the guide's routes to mux.
func Mount(mux *http.ServeMux, venue func() Venue, catalogue Catalogue) {
	s := &server{catalogue: catalogue}
	mux.HandleFunc("GET /v1/venue", func(w http.ResponseWriter, _ *http.Request) { answer(w, venue()) })
	mux.HandleFunc("GET /v1/feeds", s.serveProgramme)
	mux.HandleFunc("GET /v1/feeds/{feed}/{rung}", s.serveRendition)
}

func encode(document any) []byte {
	text, _ := json.Marshal(document) // the guide's types always encode
	return text
}

func answer(w http.ResponseWriter, document any) { answerWith(w, encode(document)) }

func answerWith(w http.ResponseWriter, text []byte) {
	w.Header().Set("Access-Control-Allow-Origin", "*") // the page came from another link
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(len(text)))
	_, _ = w.Write(text) // fails only if the phone has gone
}

func (s *server) serveProgramme(w http.ResponseWriter, r *http.Request) {
	query, until := r.URL.Query(), time.Now().Add(longestHold)
	known := query.Get("after")
	current := s.current()
	for current.Version == known && time.Now().Before(until) && r.Context().Err() == nil {
		time.Sleep(glance)
		current = s.current()
	}
	if query.Has("all") {
		answerWith(w, current.all())
	} else if old, ok := s.recall(known); ok {
		answer(w, Change{Version: current.Version, Parts: partsOf(current.Feeds, old.Feeds)})
	} else {
		answer(w, current.Programme)
	}
}

func (s *server) current() edition {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.read) < glance {
		return s.last
	}
	s.read = time.Now()
	if feeds := feedsOf(s.catalogue); s.past == nil || !slices.Equal(feeds, s.feeds) {
		p := programmeOf(feeds)
		if p.Version != s.last.Version {
			s.past = append(s.past[max(0, len(s.past)+1-remembered):], p)
		}
		s.feeds, s.last = feeds, edition{p, sync.OnceValue(func() []byte { return encode(Programme{p.Version, feeds}) })}
	}
	return s.last
}

func (s *server) recall(version string) (Programme, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.IndexFunc(s.past, func(p Programme) bool { return p.Version == version }); i >= 0 {
		return s.past[i], true
	}
	return Programme{}, false
}

func feedsOf(catalogue Catalogue) []Feed {
	listings := catalogue.Feeds()
	feeds := make([]Feed, 0, len(listings))
	for _, listing := range listings {
		if d, ok := catalogue.Describe(listing.Feed); ok && len(d.Renditions) > 0 {
			feeds = append(feeds, Feed{Name: listing.Feed, Take: d.Take, Title: cmp.Or(d.Title, d.Feed), Length: d.Length, Created: d.Created.UTC()})
		}
	}
	return feeds
}

func programmeOf(feeds []Feed) Programme {
	if cameras := slices.IndexFunc(feeds, func(f Feed) bool { return f.Length > 0 }); cameras >= 0 {
		feeds = slices.Clone(feeds[:min(len(feeds), cameras+NewestReplays)]) // so that the rest can be freed
	}
	version := sha256.Sum256(encode(feeds))
	return Programme{Version: hex.EncodeToString(version[:8]), Feeds: feeds}
}

// partsOf spells out feeds, with runs of the old ones wherever it can.
func partsOf(feeds, old []Feed) []Part {
	parts := []Part{}
	for _, f := range feeds {
		switch i, last := slices.Index(old, f), len(parts)-1; {
		case i < 0:
			parts = append(parts, Part{Feed: &f})
		case last >= 0 && parts[last].Feed == nil && parts[last].From+parts[last].Count == i:
			parts[last].Count++
		default:
			parts = append(parts, Part{From: i, Count: 1})
		}
	}
	return parts
}

func (s *server) serveRendition(w http.ResponseWriter, r *http.Request) {
	d, _ := s.catalogue.Describe(r.PathValue("feed"))
	rung, err := strconv.Atoi(r.PathValue("rung"))
	if err != nil || rung < 0 || rung >= len(d.Renditions) {
		http.Error(w, "no such feed or rung", http.StatusNotFound)
		return
	}
	answer(w, Rendition{Init: d.Renditions[rung].Init, Signed: d.Renditions[rung].Signed})
}
