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

func TestBugAReplayOfAnotherLadderOutlastsBothDisks(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, nil)
	ladder := r.Venue.Ladder
	feed := ingest.Feed{Name: "goal", Length: 1, Inits: slices.Repeat([][]byte{cmaftest.Header()}, len(ladder))}
	r.StartOrigins()
	rig.Must(t, r.Client(node.EncoderFolder).Put(t.Context(), feed, 0, slices.Repeat([][]byte{cmaftest.Segment{}.Bytes()}, len(ladder))))
	waitForSaved(t, r, "o0", "goal")
	for _, step := range []struct {
		wiped string
		rungs int
	}{{"o1", 2}, {"o0", 2}, {"o1", len(ladder)}} {
		r.Stop("o0")
		r.Stop("o1")
		r.Wipe(step.wiped)
		r.Venue.Ladder = ladder[:step.rungs]
		r.StartOrigins()
		waitForSaved(t, r, step.wiped, "goal")
	}
	waitForSeqs(t, r, "o1", "goal", 0)
}
