package console

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

func TestBugACameraThatHasLeftTheVenueFileIsNotListed(t *testing.T) {
	if knownbug.Fails(t, "T27-3") {
		return
	}
	v := &venue.Venue{Feeds: []venue.Feed{{Name: "main"}}}
	held := []ingest.Status{{Name: "main", OnAir: true}, {Name: "net", SilentMs: (24 * time.Hour).Milliseconds()}}
	if cameras := camerasOf(v, [][]ingest.Status{held}); len(cameras) != 1 {
		t.Errorf("the status lists %+v", cameras)
	}
}
