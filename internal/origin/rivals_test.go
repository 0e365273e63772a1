package origin_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// The operator means the replay of the origin that is away.
func TestAShortNameDeletesNothingWhileItMayMeanAnAbsentOriginsReplay(t *testing.T) {
	t.Parallel()
	const meant, other = "goal~000000000001", "goal~000000000002"
	r := rig.New(t, 1, nil)
	l := r.StartLink(0, nil)
	upload := func(o, name string) {
		r.Start(o, origin.Run)
		rig.Must(t, r.Client(node.EncoderFolder, o).Put(t.Context(), ingest.Feed{Name: name, Length: 1}, 0, r.Rungs(0, 0)))
		wantServed(t, l, name, 0, r.Rungs(0, 0)) // the link's fetch follows its word of the rival
	}
	upload("o0", meant)
	r.Stop("o0")
	upload("o1", other)
	operator := r.Client(node.OperatorFolder)
	_, err := operator.Withdraw(t.Context(), "goal")
	wantRefusal(t, err, http.StatusConflict, meant)
	withdraw(t, operator, meant)
	r.Start("o0", origin.Run)
	waitForSaved(t, r, "o0", other)
	wantReplays(t, r, other)
}

// No edge runs, so only the controllers have heard both origins.
func TestAShortNameDeletesNothingWhileOnlyTheControllersKnowItsOtherReplay(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 0, nil)
	names := cutApart(t, r, "injury")
	r.Start("o1", origin.Run)
	operator := r.Client(node.OperatorFolder)
	_, err := operator.Withdraw(t.Context(), "injury")
	wantRefusal(t, err, http.StatusConflict, names[0])
	withdraw(t, operator, names[0])
	r.Start("o0", origin.Run)
	waitForSaved(t, r, "o0", names[1])
	wantReplays(t, r, names[1])
}

func TestAShortNameOnlyHoldsItsReplayWhileNoRunningNodeCanKnowOfAnother(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, nil)
	names := cutApart(t, r, "injury")
	r.Start("o1", origin.Run)
	l := r.StartLink(0, nil)
	wantServed(t, l, names[1], 0, r.Rungs(0, 1))
	r.Stop("o1")
	r.Stop("c0")
	r.Launch("o1", origin.Run)
	operator := r.Client(node.OperatorFolder)
	if w, err := operator.Withdraw(t.Context(), "injury"); err != nil || w.Confirmed || len(w.FullNames) > 0 || !slices.Equal(w.Held, names[1:]) {
		t.Fatalf("withdrawn as %+v: %v", w, err)
	}
	r.Launch("c0", rig.KeepLog)
	r.Start("o0", origin.Run)
	waitUntilHeld(t, r, names[1])
	waitFor(t, "the edge has dropped it", func() bool { return l.Listing(names[1]).Kind == 0 })
	withdraw(t, operator, names[0])
	_, err := operator.Relist(t.Context(), names[1])
	rig.Must(t, err)
	wantServed(t, l, names[1], 0, r.Rungs(0, 1))
}

// Only the origin that is away knows of the first replay, as if it had been cut off from the other servers.
func TestAShortNameWarnsOfAndSparesAnotherReplayThatWasCutWithNoMajority(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 0, nil)
	r.Stop("c0")
	r.Launch("o0", origin.Run)
	film(t, r, "main", 0, 0, "o0")
	unknown := cut(t, r, "injury", "main", "o0").Name
	r.Stop("o0")
	r.Launch("c0", rig.KeepLog)
	r.Start("o1", origin.Run)
	film(t, r, "main", 0, 1, "o1")
	listed := cut(t, r, "injury", "main", "o1").Name
	w, err := r.Client(node.OperatorFolder).Withdraw(t.Context(), "injury")
	if err != nil || !slices.Equal(w.FullNames, []string{listed}) || !w.Confirmed || !strings.Contains(w.Doubt, "give its full name") {
		t.Fatalf("withdrawn as %+v: %v", w, err)
	}
	r.Start("o0", origin.Run)
	waitUntilHeld(t, r, unknown)
	waitForSaved(t, r, "o1", unknown)
}
