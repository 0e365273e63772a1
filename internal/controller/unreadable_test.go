package controller_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func (h *hall) makeUnreadable(name, file string) (mend func()) {
	return rig.MakeUnreadable(h.t, filepath.Join(h.dataDir(name), file))
}

const databaseFile = "etcd/member/snap/db"

func TestPlansResumeOnceAReadErrorHasPassed(t *testing.T) {
	h := smallHall(t, 3).open()
	h.kill("c2")
	for _, file := range []string{databaseFile, "records.json.gz"} {
		h.kill("c0")
		mend := h.makeUnreadable("c0", file)
		h.start("c0")
		time.Sleep(2 * time.Second)
		mend()
		h.awaitReady("c0")
		h.awaitPlans()
	}
}

// Only the two that cannot be read have the drain.
func TestDisksThatCannotBeReadDoNotCountAsLost(t *testing.T) {
	t.Parallel()
	h := newHall(t, 3, 3, 30, withConsoles(t)).open()
	h.kill("c2")
	confirmDrain(h, "L1", true)
	h.kill("c0", "c1")
	mends := []func(){h.makeUnreadable("c0", databaseFile), h.makeUnreadable("c1", databaseFile)}
	h.start(h.names()...)
	h.wantNoPlans(6 * time.Second)
	for _, mend := range mends {
		mend()
	}
	h.awaitReady(h.names()...)
	if newConsoleAPI(h).wantDrains(h.names(), "L1"); h.logged(lossLine) > 0 {
		t.Error("a loss was reported")
	}
}

func TestAFileThatStaysUnreadableIsReplacedBesideALeader(t *testing.T) {
	h := smallHall(t, 3).open()
	h.kill("c0")
	h.makeUnreadable("c0", databaseFile)
	h.start("c0")
	h.awaitReady("c0")
}
