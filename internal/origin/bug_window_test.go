package origin_test

import (
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// A camera joins between the two calls that make a cut, and window_mb halves the other's window.
func TestBugACutFromTheEdgeOfTheWindowIsMadeThoughACameraJoins(t *testing.T) {
	if knownbug.Fails(t, "D16") {
		return
	}
	t.Parallel()
	r := rig.New(t, 1, func(v *venue.Venue) { oneOrigin(v); v.WindowMB = 1 })
	r.Start("o0", origin.Run)
	encoder := r.Client(node.EncoderFolder)
	for seq := range 8 {
		rig.Must(t, encoder.Put(t.Context(), ingest.Feed{Name: "main"}, seq, r.Rungs(seq, 0)))
	}
	waitForSeqs(t, r, "o0", "main", 0, 1, 2, 3, 4, 5, 6, 7)
	settled := ingest.Cut{Name: "goal", Feed: "main", FirstSeq: new(0), Parts: 2 * media.Parts}
	rig.Must(t, encoder.Declare(t.Context(), ingest.Feed{Name: "side"}))
	waitForSeqs(t, r, "o0", "main", 4, 5, 6, 7)
	if _, err := r.Client(node.OperatorFolder).Cut(t.Context(), settled); err != nil {
		t.Error(err)
	}
}
