package origin_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// These are withdrawals by an operator who reaches both origins, while those do not hear each other.

const firstGoal, secondGoal = "goal~000000000001", "goal~000000000002"

// startApart gives each origin one feed, if there are so many.
func startApart(t *testing.T, feeds ...ingest.Feed) *rig.Rig {
	t.Helper()
	r := rig.New(t, 0, nil)
	both := r.Venue.Origins
	for i, o := range both {
		r.Venue.Origins = both[i : i+1]
		if r.Start(o.Name, origin.Run); i < len(feeds) {
			rig.Must(t, r.Client(node.EncoderFolder).Put(t.Context(), feeds[i], 0, r.Rungs(0, 0)))
		}
	}
	r.Venue.Origins = both
	return r
}

// withdrawBesideALateOrigin reaches o1 only once the feed has left o0.
func withdrawBesideALateOrigin(t *testing.T, r *rig.Rig, name string) (w ingest.Withdrawal) {
	t.Helper()
	operator, gone, done := r.Client(node.OperatorFolder), make(chan struct{}), make(chan error, 1)
	operator.DialWith(func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == r.Venue.Origins[1].Address {
			select {
			case <-gone:
			case <-ctx.Done():
			}
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	})
	go func() {
		var err error
		w, err = operator.Withdraw(t.Context(), name)
		done <- err
	}()
	waitForSeqs(t, r, "o0", name)
	close(gone)
	rig.Must(t, <-done)
	return w
}

func wantReplays(t *testing.T, r *rig.Rig, want ...string) {
	t.Helper()
	replays, err := r.Client(node.OperatorFolder).Replays(t.Context())
	var names []string
	for _, replay := range replays {
		names = append(names, replay.FullName)
	}
	if slices.Sort(names); err != nil || !slices.Equal(names, want) {
		t.Errorf("the origins keep %v, want %v: %v", names, want, err)
	}
}

func TestALateOriginKeepsItsOwnReplayOfAWithdrawnName(t *testing.T) {
	t.Parallel()
	r := startApart(t, ingest.Feed{Name: firstGoal, Length: 1}, ingest.Feed{Name: secondGoal, Length: 1})
	if w := withdrawBesideALateOrigin(t, r, "goal"); !slices.Equal(w.FullNames, []string{firstGoal}) || !strings.Contains(w.Doubt, secondGoal) {
		t.Errorf("withdrawn as %+v", w)
	}
	wantReplays(t, r, secondGoal)
}

func TestARepeatedWithdrawalDoesNotMoveOnToAnotherReplay(t *testing.T) {
	t.Parallel()
	r := startApart(t, ingest.Feed{Name: firstGoal, Length: 1}, ingest.Feed{Name: secondGoal, Length: 1})
	withdraw(t, r.Client(node.OperatorFolder, "o0"), "goal")
	_, err := r.Client(node.OperatorFolder).Withdraw(t.Context(), "goal")
	wantRefusal(t, err, http.StatusConflict, secondGoal)
	wantReplays(t, r, secondGoal)
}

func TestACamerasWithdrawalLeavesALateOriginsReplayOfThatName(t *testing.T) {
	t.Parallel()
	r := startApart(t, ingest.Feed{Name: firstGoal}, ingest.Feed{Name: secondGoal, Length: 1})
	withdrawBesideALateOrigin(t, r, "goal")
	wantReplays(t, r, secondGoal)
}

func TestARepeatedWithdrawalReachesTheOriginThatMissedIt(t *testing.T) {
	t.Parallel()
	r := startApart(t, ingest.Feed{Name: firstGoal, Length: 1}, ingest.Feed{Name: firstGoal, Length: 1})
	withdraw(t, r.Client(node.OperatorFolder, "o0"), "goal")
	for range 2 {
		w, err := r.Client(node.OperatorFolder).WithdrawReplay(t.Context(), "goal")
		if err != nil || !slices.Equal(w.FullNames, []string{firstGoal}) || len(w.SavedOn) != 2 || w.Doubt != "" {
			t.Errorf("withdrawn as %+v: %v", w, err)
		}
		wantReplays(t, r)
	}
}

func TestALateOriginWithdrawsItsTakeOfTheSameCut(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 0, nil)
	deaf := httptest.NewServer(http.NotFoundHandler()) // where each origin looks for the other
	defer deaf.Close()
	both := r.Venue.Origins
	for i, o := range both {
		r.Venue.Origins = slices.Clone(both)
		r.Venue.Origins[1-i].Address = deaf.Listener.Addr().String()
		r.Start(o.Name, origin.Run)
		cutAlone(t, r, o.Name, i)
	}
	r.Venue.Origins = both
	if w := withdrawBesideALateOrigin(t, r, "goal"); len(w.FullNames) != 2 || w.Doubt != "" {
		t.Errorf("withdrawn as %+v", w)
	}
	wantReplays(t, r)
	_, err := r.Client(node.OperatorFolder).Withdraw(t.Context(), "goal") // twins never settle their name
	wantRefusal(t, err, http.StatusNotFound, "nothing was withdrawn")
}

func TestANameOfTwoReplaysIsNeitherListedNorEdited(t *testing.T) {
	t.Parallel()
	operator := startApart(t, ingest.Feed{Name: firstGoal, Length: 1}, ingest.Feed{Name: secondGoal, Length: 1}).Client(node.OperatorFolder)
	replays, err := operator.Replays(t.Context())
	if len(replays) != 2 || replays[0].Name == "goal" || replays[1].Name == "goal" {
		t.Errorf("listed as %+v: %v", replays, err)
	}
	_, err = operator.Relist(t.Context(), "goal")
	wantRefusal(t, err, http.StatusConflict, "stands for both")
}
