package origin_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// cutAlone has one origin cut goalByMarks, from footage that starts at a seq.
func cutAlone(t *testing.T, r *rig.Rig, o string, first int) (name string) {
	t.Helper()
	c := r.Client(node.EncoderFolder, o)
	for seq := first; seq < 3; seq++ {
		rig.Must(t, c.Put(t.Context(), ingest.Feed{Name: live.Name, Dates: media.Dates{{Seq: 0, Filmed: kickOff}}}, seq, r.Rungs(seq, 0)))
	}
	replay, err := c.Cut(t.Context(), goalByMarks)
	rig.Must(t, err)
	return replay.Name
}

func TestAWithdrawalReachesATakeOfTheSameCutThatIsHeardOfLater(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 0, nil)
	r.Start("o0", origin.Run)
	unheard := cutAlone(t, r, "o0", 0)
	r.Stop("o0")
	r.Start("o1", origin.Run)
	withdraw(t, r.Client(node.OperatorFolder, "o1"), cutAlone(t, r, "o1", 1))
	r.Stop("o1")
	r.StartOrigins()
	waitForSeqs(t, r, "o0", "goal")
	waitForSeqs(t, r, "o0", unheard)
	wantReplays(t, r)
}

func TestOperatorsAreListedTheTakesOfOneCutAsOneReplay(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 0, nil)
	r.Start("o0", origin.Run)
	longer := cutAlone(t, r, "o0", 0)
	r.Stop("o0")
	r.Start("o1", origin.Run)
	shorter := cutAlone(t, r, "o1", 1)
	r.Start("o0", origin.Run)
	waitForSaved(t, r, "o1", longer)
	waitForSaved(t, r, "o0", longer)
	replays, err := r.Client(node.OperatorFolder).Replays(t.Context())
	if len(replays) != 1 || replays[0].FullName != longer || !slices.Equal(replays[0].Twins, []string{shorter}) {
		t.Errorf("listed as %+v: %v", replays, err)
	}
}

// pressAlone has one origin cut a button's request from one seq.
func pressAlone(t *testing.T, r *rig.Rig, o string, seq int) (name string) {
	t.Helper()
	c := r.Client(node.EncoderFolder, o)
	rig.Must(t, c.Put(t.Context(), ingest.Feed{Name: live.Name, Dates: media.Dates{{Seq: 0, Filmed: kickOff}}}, seq, r.Rungs(seq, 0)))
	replay, err := c.Cut(t.Context(), ingest.Cut{Name: "goal", Feed: "main", Seconds: 2, Key: "press-1"})
	rig.Must(t, err)
	return replay.Name
}

func TestAWithdrawalReachesAFirstTryWhoseFootageTheRepeatLacks(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 0, nil)
	r.Start("o0", origin.Run)
	unheard := pressAlone(t, r, "o0", 0)
	r.Stop("o0")
	r.Start("o1", origin.Run)
	time.Sleep(3 * time.Second) // so that it has been running since before seq 1 began
	withdraw(t, r.Client(node.OperatorFolder, "o1"), pressAlone(t, r, "o1", 1))
	r.Stop("o1")
	r.StartOrigins()
	waitUntilHeld(t, r, unheard)
	wantReplays(t, r)
}

// waitUntilHeld waits for both origins to have a replay on their disks, and to keep it from fans.
func waitUntilHeld(t *testing.T, r *rig.Rig, name string) {
	t.Helper()
	for _, o := range r.Venue.Origins {
		c := r.Client(node.OperatorFolder, o.Name)
		waitFor(t, o.Name+" holds "+name, func() bool {
			all, _ := c.Feeds(t.Context())
			return slices.ContainsFunc(all, func(s ingest.Status) bool { return s.FullName == name && s.Held && s.Saved })
		})
	}
}

func TestAnOldDisksWithdrawalLeavesAnotherPlayOfTheSameRequest(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 0, nil)
	r.Stop("c0") // or o1 would know that the name is taken
	r.Launch("o0", origin.Run)
	old := pressAlone(t, r, "o0", 0)
	withdraw(t, r.Client(node.OperatorFolder, "o0"), old)
	r.Stop("o0")
	r.Launch("o1", origin.Run)
	tonight := pressAlone(t, r, "o1", 10)
	r.Start("o0", origin.Run)
	waitUntilHeld(t, r, tonight)
	_, err := r.Client(node.OperatorFolder).Relist(t.Context(), tonight)
	rig.Must(t, err)
	wantReplays(t, r, tonight)
}

func TestUnsettledReplaysOfOneRequestAndTwoPlaysAreWithdrawnApart(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 0, nil)
	r.Start("o0", origin.Run)
	old := pressAlone(t, r, "o0", 0)
	r.Stop("o0")
	r.Start("o1", origin.Run)
	tonight := pressAlone(t, r, "o1", 10)
	r.Start("o0", origin.Run)
	waitForSaved(t, r, "o0", tonight)
	waitForSaved(t, r, "o1", old)
	wantReplays(t, r, tonight)
	withdraw(t, r.Client(node.OperatorFolder), old)
	waitUntilHeld(t, r, tonight)
	_, err := r.Client(node.OperatorFolder).Relist(t.Context(), tonight)
	rig.Must(t, err)
	wantReplays(t, r, tonight)
}

// Both were settled, as they are if a button sends the same request before and after every disk is lost.
func TestSettledReplaysOfOneRequestAreNotOneCut(t *testing.T) {
	t.Parallel()
	r := startApart(t)
	old, tonight := cutAlone(t, r, "o0", 0), cutAlone(t, r, "o1", 1)
	for o, name := range map[string]*string{"o0": &old, "o1": &tonight} {
		found, err := r.Client(node.OperatorFolder, o).Find(t.Context(), *name)
		rig.Must(t, err)
		*name = found.FullName
		r.Stop(o)
	}
	r.StartOrigins()
	waitForSaved(t, r, "o0", old) // by its full name, so it has heard of the other
	waitForSaved(t, r, "o1", old)
	_, err := r.Client(node.OperatorFolder).Withdraw(t.Context(), "goal")
	wantRefusal(t, err, http.StatusConflict, "stands for both")
	withdraw(t, r.Client(node.OperatorFolder), old)
	wantReplays(t, r, tonight)
}

func TestACutIsNotRefusedForGoodWhileAnOriginThatMayHaveItIsAway(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 0, nil)
	r.Start("o0", origin.Run)
	cutAlone(t, r, "o0", 0)
	r.Stop("o0")
	r.Start("o1", origin.Run)
	_, err := r.Client(node.OperatorFolder).Cut(t.Context(), goalByMarks)
	wantRefusal(t, err, http.StatusServiceUnavailable, "o0 has not answered")
}

func TestACutThatHasLostItsShortNameIsConfirmedByItsFullName(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 0, nil)
	r.Start("o0", origin.Run)
	name := cutAlone(t, r, "o0", 0)
	r.Stop("o0")
	r.Start("o1", origin.Run)
	rig.Must(t, r.Client(node.EncoderFolder, "o1").Put(t.Context(), ingest.Feed{Name: firstGoal, Length: 1}, 0, r.Rungs(0, 0)))
	r.Start("o0", origin.Run)
	waitForSaved(t, r, "o0", firstGoal)
	waitForSaved(t, r, "o1", name)
	if again, err := r.Client(node.OperatorFolder).Cut(t.Context(), goalByMarks); err != nil || again.Name != name {
		t.Errorf("a repeat is answered with %q: %v", again.Name, err)
	}
}
