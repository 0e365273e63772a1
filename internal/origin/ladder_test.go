package origin_test

import (
	"errors"
	"net/http"
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/cmaf/cmaftest"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestAnEmptyDiskLearnsTheNamesOfAnEarlierLadderWhoseReplaysReturnWithIt(t *testing.T) {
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

func TestAReplayOfAnotherLadderOutlastsBothDisks(t *testing.T) {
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

func TestNodesWithDifferentLaddersRefuseEachOtherAndSayWhy(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, nil)
	o0, _ := r.StartOrigins()
	r.Stop("o1")
	r.Venue.Ladder = plan.Ladder{40, 160, 400}
	o1, l := r.Launch("o1", origin.Run), r.StartLink(0, nil)
	waitFor(t, "both origins tell of it", func() bool {
		return errors.Is(o0.Ready(), plan.ErrOtherLadder) && errors.Is(o1.Ready(), plan.ErrOtherLadder)
	})
	r.Stop("o1")
	waitFor(t, "the link tells of it", func() bool { return errors.Is(l.Mismatch(), plan.ErrOtherLadder) })
	rig.Eventually(t, o0.Ready)
	encoder := ingest.New(r.Venue, r.Keys(node.EncoderFolder).ClientTLS(trust.Origin))
	defer encoder.Close()
	wantRefusal(t, encoder.Put(t.Context(), ingest.Feed{Name: "main"}, 0, r.Rungs(0, 0)), http.StatusConflict, "[40 160 400], and the node that it called has [40 80 400]")
}
