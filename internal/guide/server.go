package guide

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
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
)

// Catalogue is what a link knows of the feeds.
type Catalogue interface {
	Feeds() []segment.Listing
	Describe(feed string) (segment.Description, bool)
}

type server struct {
	catalogue Catalogue

	mu   sync.Mutex // guards the fields below
	last Programme
	read time.Time
}

// Mount adds the guide's routes to mux.
func Mount(mux *http.ServeMux, venue func() Venue, catalogue Catalogue) {
	s := &server{catalogue: catalogue}
	mux.HandleFunc("GET /v1/venue", func(w http.ResponseWriter, _ *http.Request) { answer(w, venue()) })
	mux.HandleFunc("GET /v1/feeds", s.serveProgramme)
	mux.HandleFunc("GET /v1/feeds/{feed}/{rung}", s.serveRendition)
}

func answer(w http.ResponseWriter, document any) {
	w.Header().Set("Access-Control-Allow-Origin", "*") // the page came from another link
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(document) // fails only if the phone has gone
}

func (s *server) serveProgramme(w http.ResponseWriter, r *http.Request) {
	known, until := r.URL.Query().Get("after"), time.Now().Add(longestHold)
	for s.programme().Version == known && time.Now().Before(until) && r.Context().Err() == nil {
		time.Sleep(glance)
	}
	answer(w, s.programme())
}

func (s *server) programme() Programme {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.read) >= glance {
		s.last, s.read = programmeOf(s.catalogue), time.Now()
	}
	return s.last
}

func programmeOf(catalogue Catalogue) Programme {
	feeds := []Feed{}
	for _, listing := range catalogue.Feeds() {
		if d, ok := catalogue.Describe(listing.Feed); ok && len(d.Renditions) > 0 {
			feeds = append(feeds, Feed{Name: d.Feed, Title: cmp.Or(d.Title, d.Feed), Length: d.Length, Created: d.Created})
		}
	}
	slices.SortFunc(feeds, func(a, b Feed) int { return cmp.Compare(a.Name, b.Name) })
	version := sha256.New()
	for _, f := range feeds {
		fmt.Fprintln(version, f.Name, f.Title, f.Length, f.Created.UnixMilli())
	}
	return Programme{Version: hex.EncodeToString(version.Sum(nil)[:8]), Feeds: feeds}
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
