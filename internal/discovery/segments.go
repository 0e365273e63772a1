package discovery

import (
	"net/http"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// Replays is what a link knows of them.
type Replays interface {
	Describe(feed string) (media.Description, bool)
	Listing(feed string) media.Listing
	// Unsure tells whether an origin that has yet to be heard may have the feed.
	Unsure(feed string) bool
	Deaf() bool
}

// MountSegments adds the route that answers with Segments.
func MountSegments(mux *http.ServeMux, replays Replays) {
	mux.HandleFunc("GET /v1/feeds/{feed}/segments", func(w http.ResponseWriter, r *http.Request) {
		informed := !replays.Unsure(r.PathValue("feed"))
		switch d, _ := replays.Describe(r.PathValue("feed")); {
		case d.Length > 0 && len(d.Renditions) > 0:
			told := Segments{Parts: slices.Repeat([]int{d.Cadence.Parts()}, d.Length), ShortfallMs: int(d.LastPartShortfall().Milliseconds()), PerSegment: d.Cadence}
			for _, e := range replays.Listing(d.ID().String()).Entries {
				if e.Seq < d.Length && !e.Open {
					told.Parts[e.Seq] = e.Parts
				}
			}
			told.Stale = replays.Deaf()
			answer(w, told)
		case informed:
			http.Error(w, ErrUnknown.Error(), http.StatusGone)
		default:
			http.Error(w, "an origin has yet to be heard", http.StatusServiceUnavailable)
		}
	})
}
