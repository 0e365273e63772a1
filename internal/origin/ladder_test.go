package origin_test

import (
	"net/http"
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/cmaf/cmaftest"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestBugAnEmptyDiskLearnsTheNamesOfAnEarlierLadderWhoseReplaysReturnWithIt(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, nil)
	upload := func(to ...string) error {
		rungs := len(r.Venue.Ladder)
		feed := ingest.Feed{Name: "goal", Length: 1, Inits: slices.Repeat([][]byte{cmaftest.Header()}, rungs)}
		encoder := r.Client(node.EncoderFolder, to...)
		defer encoder.Close()
		return encoder.Put(t.Context(), feed, 0, slices.Repeat([][]byte{cmaftest.Segment{}.Bytes()}, rungs))
	}
	stop := func() { r.Stop("o0"); r.Stop("o1") }
	r.StartOrigins()
	rig.Must(t, upload())
	waitForSaved(t, r, "o0", "goal")
	stop()
	r.Wipe("o1")

	ladder := r.Venue.Ladder
	r.Venue.Ladder = ladder[:2]
	r.StartOrigins()
	wantRefusal(t, upload("o1"), http.StatusConflict, "is taken")
	stop()

	r.Venue.Ladder = ladder
	r.StartOrigins()
	waitForSaved(t, r, "o1", "goal")
}
