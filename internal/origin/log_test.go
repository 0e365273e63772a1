package origin_test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/controller/logkeeper"
	"github.com/kestrel-fabric/kestrel/internal/core/catalog"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

// threeServers has goal and injury on both origins.
func threeServers(t *testing.T) *rig.Rig {
	r := rig.New(t, 1, func(v *venue.Venue) {
		for _, name := range []string{"c1", "c2"} {
			v.Controllers = append(v.Controllers, venue.Controller{Name: name, Address: freeport.Address(t)})
		}
	})
	r.StartOrigins()
	film(t, r, "main", 0, 0)
	for _, name := range []string{"injury", "goal"} {
		cut(t, r, name, "main")
		waitForSaved(t, r, "o0", name)
		waitForSaved(t, r, "o1", name)
	}
	return r
}

func stopAll(r *rig.Rig, names ...string) {
	for _, name := range names {
		r.Stop(name)
	}
}

func wantWithdrawal(t *testing.T, c *ingest.Client, name string, confirmed bool) ingest.Withdrawal {
	t.Helper()
	w, err := c.Withdraw(t.Context(), name)
	if err != nil || w.Confirmed != confirmed || len(w.FullNames) != 1 {
		t.Fatalf("%s is withdrawn as %+v: %v", name, w, err)
	}
	return w
}

// No edge has heard of the withdrawal. The power then fails, and the server that took it stays off.
func TestAConfirmedWithdrawalHoldsAtAnOriginThatMissedIt(t *testing.T) {
	t.Parallel()
	r := threeServers(t)
	stopAll(r, "o1", "c1")
	wantWithdrawal(t, r.Client(node.OperatorFolder, "o0"), "injury", true)
	stopAll(r, "o0", "c0", "c2")

	r.Launch("c1", rig.KeepLog)
	o1, l := r.Launch("o1", origin.Run), r.StartLink(0, nil)
	waitFor(t, "o1 says why it waits", func() bool { return errors.Is(o1.Ready(), catalog.ErrNotCurrent) })
	film(t, r, "main", 2, 0, "o1")
	wantServed(t, l, "main", 2, r.Rungs(2, 0))
	cut(t, r, "save", "main", "o1")
	wantServed(t, l, "save", 0, r.Rungs(2, 0))
	if l.Listing("injury").Kind != 0 || !l.Partial() {
		t.Fatal("with no majority the edge is offered the replay, or takes its list for whole")
	}

	r.Launch("c2", rig.KeepLog)
	wantServed(t, l, "goal", 0, r.Rungs(0, 0))
	if l.Listing("injury").Kind != 0 {
		t.Error("the edge has the replay again")
	}
	waitForSeqs(t, r, "o1", "injury")
}

func TestAWithdrawalWithNoMajorityActsAtOnceAndIsConfirmedLater(t *testing.T) {
	t.Parallel()
	r := threeServers(t)
	l := r.StartLink(0, nil)
	wantServed(t, l, "injury", 0, r.Rungs(0, 0))
	stopAll(r, "c1", "c2")
	operator := r.Client(node.OperatorFolder)
	name := wantWithdrawal(t, operator, "injury", false).FullNames[0]
	waitFor(t, "the edge has dropped it", func() bool { return l.Listing(name).Kind == 0 })
	r.Launch("c2", rig.KeepLog)
	waitFor(t, "a repeat is confirmed", func() bool { w, _ := operator.Withdraw(t.Context(), name); return w.Confirmed })
}

func TestAControllerWhoseLogIsDamagedOrUnreadableConfirmsNothing(t *testing.T) {
	t.Parallel()
	r := threeServers(t)
	operator, file := r.Client(node.OperatorFolder), filepath.Join(r.Dir("c1"), node.DataFolder, logkeeper.File)
	stopAll(r, "c1", "c2")
	rig.Must(t, errors.Join(os.RemoveAll(file), os.MkdirAll(filepath.Join(file, "in the way"), 0o700)))
	r.Launch("c1", rig.KeepLog)
	name := wantWithdrawal(t, operator, "injury", false).FullNames[0]
	r.Stop("c1")
	rig.Must(t, errors.Join(os.RemoveAll(file), os.WriteFile(file, []byte("damaged"), 0o600)))
	r.Launch("c1", rig.KeepLog)
	waitFor(t, "c1 has been filled again", func() bool { w, _ := operator.Withdraw(t.Context(), name); return w.Confirmed })
}

// recopy gives a node the data folder that kestrel init made.
func recopy(t *testing.T, r *rig.Rig, name, mark string) (path string) {
	r.Wipe(name)
	path = filepath.Join(r.Dir(name), node.DataFolder, mark)
	rig.Must(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, nil, 0o600)))
	return path
}

func TestAnOriginsFirstDataFolderThatIsCopiedAgainCountsAsLost(t *testing.T) {
	t.Parallel()
	r := threeServers(t)
	stopAll(r, "o0", "o1", "c0")
	recopy(t, r, "o1", node.CompleteMark)
	o1 := r.Launch("o1", origin.Run)
	operator := r.Client(node.OperatorFolder, "o1")
	for began := time.Now(); time.Since(began) < 2*time.Second; time.Sleep(100 * time.Millisecond) {
		_, err := operator.Replays(t.Context())
		if wantRefusal(t, err, http.StatusServiceUnavailable, "is new"); o1.Ready() == nil || t.Failed() {
			t.Fatal("it passes for the venue's first disk")
		}
	}
	r.Launch("o0", origin.Run)
	rig.Eventually(t, o1.Ready)
	waitForSaved(t, r, "o1", "goal")
}

func TestAControllersFirstDataFolderThatIsCopiedAgainLosesItsMark(t *testing.T) {
	t.Parallel()
	r := threeServers(t)
	first := filepath.Join(r.Dir("c0"), node.DataFolder, node.FoundingMark)
	waitFor(t, "o0 remembers c0", func() bool {
		_, err := os.Stat(filepath.Join(r.Dir("o0"), node.DataFolder, "c0.founded"))
		return err == nil
	})
	if _, err := os.Stat(first); err != nil {
		t.Fatalf("the first disk has lost its mark: %v", err)
	}
	stopAll(r, "c0", "c1", "c2", "o0", "o1")
	r.Launch("o0", origin.Run)
	waitForSeqs(t, r, "o0", "goal", 0, 1)
	mark := recopy(t, r, "c0", node.FoundingMark)
	r.Launch("c0", rig.KeepLog)
	waitFor(t, "the mark is gone", func() bool { _, err := os.Stat(mark); return errors.Is(err, os.ErrNotExist) })
}
