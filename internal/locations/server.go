package locations

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/edge/locator"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/walk"
)

// Server is one edge's table of locations. It is safe for concurrent use.
type Server struct {
	node  *node.Node
	life  string // tells this table's versions from an earlier one's
	rated func() []plan.LinkID

	// Heard has the radios that any news has named.
	Heard walk.Ear

	catchingUp sync.Mutex // is held while it asks another edge for one answer after another

	mu    sync.RWMutex // guards the rest
	table *locator.Table
	// These are by the other edges' addresses. It is behind one whose last answer could not have all.
	cursors map[string]cursor
	behind  map[string]bool
}

// NewServer knows nothing. rated gives each Answer's.
func NewServer(n *node.Node, rated func() []plan.LinkID) *Server {
	return &Server{node: n, rated: rated, life: rand.Text(), table: locator.New(), cursors: map[string]cursor{}, behind: map[string]bool{}}
}

// Find tells where an address is.
func (s *Server) Find(address netip.Addr) locator.Place {
	s.mu.RLock()
	at := s.table.Find(address)
	s.mu.RUnlock()
	if at.Name != "" {
		at.Radio, at.Known = s.node.Addresses().Radios[at.Name]
	}
	return at
}

// tell takes the lock for one piece of news at a time, since workers wait for it.
func (s *Server) tell(now time.Time, news locator.News) error {
	if news.Place != nil && news.Place.Name != "" {
		s.Heard.Hear(news.Place.Name, max(media.InstantOf(news.Since), media.InstantOf(news.Seen)), s.node.Addresses().Radios)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.table.Tell(now, news)
}

// Mount serves the locator and the other edges.
func (s *Server) Mount(mux *http.ServeMux) {
	mux.Handle("POST "+URL, trust.Only(http.HandlerFunc(s.serveNews), trust.Locator))
	mux.Handle("GET "+URL, trust.Only(http.HandlerFunc(s.serveChanges), trust.Link))
}

func (s *Server) serveNews(w http.ResponseWriter, r *http.Request) {
	const mostReasons = 5
	var request Request
	body := json.NewDecoder(http.MaxBytesReader(w, r.Body, MaxRequestBytes))
	body.DisallowUnknownFields()
	if err := body.Decode(&request); err != nil {
		http.Error(w, fmt.Sprintf(`want {"stations": [...]} in at most %d MiB: %v`, MaxRequestBytes>>20, err), http.StatusBadRequest)
		return
	}
	answer := Answer{Life: s.life, Rated: s.rated()}
	now, radios := time.Now(), s.node.Addresses().Radios
	for i, station := range request.Stations {
		// Of two that are undated, the later in the list stands.
		if err := station.TellTo(s.tell, now.Add(time.Duration(i)), radios); err == nil {
			answer.Taken++
		} else if answer.Refused++; answer.Refused <= mostReasons {
			answer.Reasons = append(answer.Reasons, fmt.Sprintf("stations[%d]: %v", i, err))
		}
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(answer)
}
