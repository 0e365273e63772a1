package edge

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/topology"
	"github.com/kestrel-fabric/kestrel/internal/edge/hlsserver"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/walk"
)

// The edge's part in the walk test (package walk).

// A radio that is new is told within heardCheck, and all of them every heardRepeat.
const heardCheck, heardRepeat = 2 * time.Second, time.Minute

func (e *edge) atOrigins(call func(*ingest.Client) error) error {
	origins := ingest.New(e.node.Venue(), e.node.Keys.ClientTLS(trust.Origin))
	defer origins.Close()
	return call(origins)
}

// tellHeard tells the origins which radios the Wi-Fi has named, until ctx ends.
func (e *edge) tellHeard(ctx context.Context) {
	for told, toldAt := 0, time.Now(); sleep.For(ctx, heardCheck); {
		heard := e.locations.Heard.All()
		due := len(heard) > told || len(heard) > 0 && time.Since(toldAt) > heardRepeat
		if due && e.atOrigins(func(origins *ingest.Client) error { return origins.TellHeard(ctx, heard) }) == nil {
			told, toldAt = len(heard), time.Now()
		}
	}
}

// linkNamed answers the request itself if the venue has no link with the id in its path.
func (l *link) linkNamed(w http.ResponseWriter, r *http.Request) (name string) {
	if id, err := strconv.ParseUint(r.PathValue("link"), 10, 16); err == nil {
		name = l.node.Venue().LinkName(l.node.Topology().Whole(plan.LinkID(id)))
	}
	if w.Header().Set("Cache-Control", "no-store"); name == "" {
		http.Error(w, "the venue has no such link", http.StatusNotFound)
	}
	return name
}

type walkAnswer struct {
	Link  string `json:"link"`
	Fault string `json:"fault,omitempty"`
	// Saved says that the console has the result.
	Saved bool `json:"saved,omitempty"`
}

func (a walkAnswer) write(w http.ResponseWriter) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(a) // fails only if the phone has gone
}

func (l *link) serveLinkName(w http.ResponseWriter, r *http.Request) {
	if name := l.linkNamed(w, r); name != "" {
		walkAnswer{Link: name}.write(w)
	}
}

// serveWalkTest judges anybody's result, and saves a walker's.
func (l *link) serveWalkTest(w http.ResponseWriter, r *http.Request) {
	var result struct {
		Edge string `json:"edge"`
		walk.Figures
	}
	err := json.NewDecoder(http.MaxBytesReader(w, r.Body, 1<<10)).Decode(&result)
	if _, listed := l.node.Venue().Edge(result.Edge); err != nil || !listed || min(int(result.Kbps), result.StartMs, result.StalledMs, result.BehindMs) < 0 {
		http.Error(w, "want the name of an edge, and figures that are not negative", http.StatusBadRequest)
		return
	}
	answer := walkAnswer{Link: l.linkNamed(w, r), Fault: result.Fault()}
	if answer.Link == "" {
		return
	}
	pass, err := l.verify(r.Context(), r.URL.Query().Get("ticket"))
	switch {
	case errors.Is(err, hlsserver.ErrNoVerdict):
	case err != nil:
		http.Error(w, err.Error(), http.StatusForbidden)
		return
	case answer.Link == topology.UnlocatedName && l.node.Topology().HasRadios():
		answer.Fault = "the locator has not said which radio this phone is on"
	case pass.Walker != "":
		test := walk.Test{At: media.InstantOf(time.Now()), Link: answer.Link, Edge: result.Edge, Who: pass.Walker, Figures: result.Figures}
		err = l.atOrigins(func(origins *ingest.Client) error { return origins.LogTest(r.Context(), test) })
		answer.Saved = true
	}
	if err != nil {
		w.Header().Set("Retry-After", retrySeconds)
		http.Error(w, fmt.Sprint("this edge cannot save it just now: ", err), http.StatusServiceUnavailable)
		return
	}
	answer.write(w)
}
