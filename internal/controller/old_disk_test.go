package controller_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-fabric/kestrel/internal/controller/store"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

// The whole venue loses power. One controller comes back on an old disk, one was behind, and the third, which has every
// plan, is only slow to boot. Links that have just started have seen no plan, and so must not count as vouching for a log.
// The hall holds the records against promise 3 when the test ends.
func TestAnOldDiskDoesNotVoteOnTheWordOfLinksThatHaveJustStarted(t *testing.T) {
	h := smallHall(t, 3).open()
	const good, behind, bad = "c1", "c2", "c0"
	restore := h.copyDisk(bad)
	h.kill(behind)
	for range 3 {
		h.awaitPlans()
	}
	h.kill(good, bad)
	restore()
	for i := range h.links {
		h.restartLink(i)
	}

	h.start(bad, behind)
	time.Sleep(5 * time.Second)
	h.start(good)
	h.awaitReady(h.names()...)
	h.awaitPlans()
}

const oldOne, awayOne, behindOne = "c0", "c1", "c2"

// loseOneDisk has plans and a drain of L1 acknowledged by c0 and c1, while c2 is down and two of the three links are
// cut off. Then c1 goes away with its disk intact, and c0 comes back on a copy from before. That is the only disk that is lost.
// It returns once c0 and c2 have gone on without c1, or have had ample time to.
func loseOneDisk(t *testing.T, goAway func(h *hall)) *hall {
	h := newHall(t, 3, 3, 30, withConsoles(t)).open()
	h.links[1].stop()
	h.links[2].stop()
	h.awaitPlans()
	h.kill(behindOne)
	restore := h.copyDisk(oldOne)
	confirmDrain(h, "L1", true)
	for range 4 {
		h.awaitPlans()
	}

	goAway(h)
	h.kill(oldOne)
	restore()
	h.restartLink(0)
	h.reconnect(h.links[1])
	h.reconnect(h.links[2])
	h.start(oldOne, behindOne)
	plansFlow(h, 8*time.Second)
	return h
}

// Promise 3. When the test ends, the hall also holds the records against it: every new leader must have found the newest plan.
func TestOneOldDiskLosesNothingWhileAnotherControllerIsAway(t *testing.T) {
	t.Parallel()
	h := loseOneDisk(t, func(h *hall) { h.kill(awayOne) })
	h.start(awayOne)
	h.awaitReady(h.names()...)
	h.awaitPlans()
	newConsoleAPI(h).wantDrains(h.names(), "L1")
	if t.Failed() {
		t.Logf("the controllers that say that something may have been lost: %v", h.lossAlerts())
	}
}

// The controller that was away was only paused. Once all three say that they are ready, any one of them can be spared.
func TestAControllerThatWakesIsReadyOnlyIfItHasTheOthersLog(t *testing.T) {
	t.Parallel()
	h := loseOneDisk(t, func(h *hall) { h.pause(awayOne) })
	h.signal(syscall.SIGCONT, awayOne)
	time.Sleep(1500 * time.Millisecond) // for it to hear of all that it has missed
	h.await("all are ready", func() bool {
		for _, name := range h.names() {
			if status, _ := h.get(name, "/readyz"); status != http.StatusOK {
				return false
			}
		}
		return true
	})
	h.awaitPlans()
	if gap := h.gapAfter(func() { h.kill(h.leader()) }); gap > 2*plan.GrantLife {
		t.Errorf("all three controllers said that they were ready, and the loss of one stopped plans for %v", gap.Round(100*time.Millisecond))
	}
	for _, name := range h.Running() {
		h.kill(name)
	}
	h.must(dropRecords(h)) // what was lost is the other test's subject
}

// The copy is from the controller's last life, and only a drain is missing from it. No plan, link or other log can show that.
func TestACopyThatIsOneDrainOldMakesNoMajority(t *testing.T) {
	t.Parallel()
	for _, machine := range []string{"stays up", "restarts", "has its volume rolled back"} {
		t.Run("its machine "+machine, func(t *testing.T) {
			t.Parallel()
			h := newHall(t, 3, 3, 30, withConsoles(t)).open()
			for _, l := range h.links {
				l.stop()
			}
			time.Sleep(2 * time.Second)
			h.kill(behindOne)
			restore := h.copyDisk(oldOne)
			if machine == "has its volume rolled back" {
				restore = h.copyVolume(oldOne)
			}
			confirmDrain(h, "L1", true)
			h.kill(oldOne, awayOne)
			if restore(); machine == "restarts" {
				h.reboot(oldOne)
			}
			for _, l := range h.links {
				h.reconnect(l)
			}
			h.start(oldOne, behindOne)
			h.wantNoPlans(4 * time.Second)
			h.awaitWaiting(behindOne, "only 1 of the 3 controllers can prove")
			h.start(awayOne)
			h.awaitPlans()
			newConsoleAPI(h).wantDrains(h.names(), "L1")
		})
	}
}

// The disk is backed up, and the controller then runs once where it cannot see its proof: as another user, or in a container
// with a /dev/shm of its own. That leaves a proof that fits the backup, which lacks a drain.
func TestAProofFromBeforeARunWithoutItProvesNoBackup(t *testing.T) {
	t.Parallel()
	putBackAfterARunWithoutProof(t, func(_ *hall, proof []byte) []byte { return proof })
}

// A snapshot of a volume keeps its folders' times too. A test cannot set those, and so changes the proof to match.
func TestAProofFromBeforeARunWithoutItProvesNoSnapshotOfTheVolume(t *testing.T) {
	t.Parallel()
	putBackAfterARunWithoutProof(t, func(h *hall, proof []byte) []byte {
		var folder syscall.Stat_t
		h.must(syscall.Stat(filepath.Join(h.dataDir(oldOne), "etcd"), &folder))
		return withNumber(proof, "Stamp", folder.Ctim.Nano())
	})
}

// A controller that is killed while it replaces its folder leaves a proof that has no time, and so fits a copy of the files too.
func TestAProofFromAStartThatWasCutShortProvesNoBackup(t *testing.T) {
	t.Parallel()
	putBackAfterARunWithoutProof(t, func(_ *hall, proof []byte) []byte { return withNumber(proof, "Stamp", 0) })
}

func withNumber(proof []byte, key string, value int64) []byte {
	return regexp.MustCompile(`"`+key+`":-?\d+`).ReplaceAll(proof, fmt.Appendf(nil, `%q:%d`, key, value))
}

// copyMachine copies the volume and the proof of a controller that is down. The proof is put back with no time of the folder,
// since a snapshot would have kept that.
func (h *hall) copyMachine(name string) (restore func()) {
	restoreDisk, proofs := h.copyDisk(name), h.Proofs(name)
	return func() {
		restoreDisk()
		for path, text := range proofs {
			h.must(os.WriteFile(path, withNumber(text, "Stamp", 0), 0o600))
		}
	}
}

// No operator has a hand in this one. The third controller runs throughout, and answers, but reaches nobody. So the run without the
// proof leaves no trace on its disk. It is then restarted too.
func TestAControllerRemembersThatAnotherHasRunWithoutItsProof(t *testing.T) {
	t.Parallel()
	h := newHall(t, 3, 3, 30, withConsoles(t)).open()
	for _, l := range h.links {
		l.stop()
	}
	time.Sleep(2 * time.Second)
	h.kill(h.names()...)
	restore, file, alone := h.copyMachine(oldOne), filepath.Join(h.dir, behindOne, node.VenueFile), *h.venue
	alone.Controllers = slices.Clone(alone.Controllers)
	alone.Controllers[0].Peer, alone.Controllers[1].Peer = freeport.Address(t), freeport.Address(t)
	h.must(alone.Save(file))
	h.reboot(oldOne)
	h.start(h.names()...)
	confirmDrain(h, "L1", true)

	h.kill(h.names()...)
	restore()
	h.must(h.venue.Save(file))
	for _, l := range h.links {
		h.reconnect(l)
	}
	h.start(oldOne, behindOne)
	h.wantNoPlans(4 * time.Second)
	h.awaitWaiting(behindOne, "only 1 of the 3 controllers can prove")
	h.start(awayOne)
	h.awaitPlans()
	newConsoleAPI(h).wantDrains(h.names(), "L1")
}

// putBackWholeMachine has a drain stored while the third controller is down. Then the first comes back as a snapshot of its machine has it,
// memory and all, beside the third. setClocks edits their proofs, since a test cannot set a machine's clocks.
func putBackWholeMachine(t *testing.T, setClocks func(name string, proof []byte) []byte) *hall {
	h := newHall(t, 3, 3, 30, withConsoles(t)).open()
	return putBack(h, func() { confirmDrain(h, "L1", true) }, setClocks)
}

func sameClocks(_ string, proof []byte) []byte { return proof }

// putBack is that in any hall, with anything done between the snapshot and its restore.
func putBack(h *hall, meanwhile func(), setClocks func(name string, proof []byte) []byte) *hall {
	for _, l := range h.links {
		l.stop()
	}
	time.Sleep(2 * time.Second)
	h.kill(behindOne, oldOne)
	restore := h.copyMachine(oldOne)
	h.start(oldOne)
	meanwhile()
	h.kill(oldOne, awayOne)
	restore()
	var uptime unix.Timespec
	h.must(unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime))
	date := time.Now()
	for _, name := range []string{oldOne, behindOne} {
		for path, text := range h.Proofs(name) {
			justStopped := withNumber(withNumber(text, "Running", uptime.Nano()), "RunningDate", date.UnixNano())
			h.must(os.WriteFile(path, setClocks(name, justStopped), 0o600))
		}
	}
	for _, l := range h.links {
		h.reconnect(l)
	}
	h.start(oldOne, behindOne)
	return h
}

// stoppedFor moves both of a proof's times back.
func stoppedFor(stop time.Duration, proof []byte) []byte {
	var noted struct{ Running, RunningDate int64 }
	_ = json.NewDecoder(bytes.NewReader(proof)).Decode(&noted) // with no times, the stop is longer still
	return withNumber(withNumber(proof, "Running", noted.Running-int64(stop)), "RunningDate", noted.RunningDate-int64(stop))
}

// The snapshot is a minute old. The machine's time since its boot goes on from there, and its wall clock is set right. The third
// controller has had no long stop, as if it had only been cut off.
func TestASnapshotOfAWholeMachineShowsInItsWallClock(t *testing.T) {
	t.Parallel()
	wantTheDrainWaitedFor(putBackWholeMachine(t, func(name string, proof []byte) []byte {
		if name != oldOne {
			return proof
		}
		return withNumber(proof, "RunningDate", time.Now().Add(-time.Minute).UnixNano())
	}), "only 1 of the 3 controllers can prove")
}

// Here both of the machine's clocks are set right, and the third controller has been down for as long.
func TestASnapshotOfAWholeMachineShowsAsALongStop(t *testing.T) {
	t.Parallel()
	wantTheDrainWaitedFor(putBackWholeMachine(t, func(_ string, proof []byte) []byte { return stoppedFor(time.Minute, proof) }), longStopLine)
}

// No clock shows it, but the hypervisor's counter is no longer the one in the proof.
func TestASnapshotOfAWholeMachineShowsInItsGeneration(t *testing.T) {
	t.Parallel()
	wantTheDrainWaitedFor(putBackWholeMachine(t, func(name string, proof []byte) []byte {
		if name != oldOne {
			return proof
		}
		return withNumber(proof, "Generation", 1<<40)
	}), "only 1 of the 3 controllers can prove")
}

func wantTheDrainWaitedFor(h *hall, why string) {
	h.wantNoPlans(4 * time.Second)
	h.awaitWaiting(behindOne, why)
	h.start(awayOne)
	h.awaitPlans()
	newConsoleAPI(h).wantDrains(h.names(), "L1")
}

// Here no clock shows it, and no hypervisor counts restores.
func TestASnapshotOfAWholeMachineLosesNoDrain(t *testing.T) {
	t.Parallel()
	h := ownMachines.hall(t, 3, 30).open()
	putBack(h, func() { confirmDrain(h, "L1", true) }, sameClocks)
	plansFlow(h, stuckAfter)
	h.start(awayOne)
	h.awaitPlans()
	newConsoleAPI(h).wantDrains(h.names(), "L1")
}

// Here plans are made after the snapshot, and the one link that had them loses its disk. The hall holds the records against promise 3.
func TestASnapshotOfAWholeMachineLosesNoPlan(t *testing.T) {
	t.Parallel()
	putBackBeforeSomePlans(ownMachines.hall(t, 3, 30).open(), func() {})
}

// Nor does any witness that answers know of those plans.
func TestASnapshotOfAWholeMachineLosesNoPlanWhileTheOtherWitnessesAreDown(t *testing.T) {
	t.Parallel()
	h := ownMachines.hall(t, 3, 30).open()
	putBackBeforeSomePlans(h, func() { h.switchOff("o0", "o1") })
}

// Those witnesses answer, but were down while the plans were made. The two controllers that then meet cannot tell that from a restart of
// their processes, so they go on. Those plans were shown as not yet confirmed, and the third reports their loss.
func TestPlansThatHadTooFewWitnessesAreUnconfirmedAndTheirLossIsReported(t *testing.T) {
	t.Parallel()
	h := ownMachines.hall(t, 3, 30).open()
	h.awaitConfirmed()
	for _, name := range []string{"c0", "c2", "o0", "o1"} { // one that has no plan at all does not count
		h.await(name+" has witnessed two plans", func() bool { return exists(filepath.Join(h.dataDir(name), "witnessed.0")) })
	}
	h.switchOff("o0", "o1")
	since := record.Seconds(time.Now())
	putBackBeforeSomePlans(h, func() {
		h.awaitStatus("Plans are sent, but not yet confirmed")
		h.pause(oldOne, awayOne) // or their next plan might have witnesses
		h.switchOn("o0", "o1")
	})
	h.awaitReady(h.names()...)
	h.awaitConfirmed()
	h.kill(h.names()...)
	plans, takeovers := records[record.Plan](h), records[record.Takeover](h)
	h.must(dropRecords(h))
	for _, takeover := range takeovers {
		for _, p := range plans {
			id, found := plan.ID{Epoch: p.Epoch, Slot: p.Slot}, plan.ID{Epoch: takeover.FromEpoch, Slot: takeover.FromSlot}
			if p.T < takeover.T && id.Epoch <= takeover.Epoch && found.Before(id) && (p.T < since || h.logged(lossLine) == 0) {
				t.Errorf("epoch %d found plan %v, and so lost %v, which had witnesses or is not reported", takeover.Epoch, found, id)
			}
		}
	}
}

func putBackBeforeSomePlans(h *hall, afterThem func()) {
	putBack(h, func() {
		unaware := h.links[0]
		h.restartLink(0)
		h.awaitPlans()
		afterThem()
		h.links[0].stop()
		h.wipe("L0")
		h.links[0] = unaware
	}, sameClocks)
	plansFlow(h, stuckAfter)
	h.start(awayOne)
	h.awaitPlans()
}

// A controller that has run throughout would have been told of any other run, so it takes a proof however old that is.
func TestAProofOutlastsALongStopBesideAControllerThatHasRun(t *testing.T) {
	h := smallHall(t, 3).open()
	h.kill(oldOne, awayOne)
	for path, text := range h.Proofs(oldOne) {
		h.must(os.WriteFile(path, stoppedFor(time.Hour, text), 0o600))
	}
	h.start(oldOne)
	h.awaitPlans()
}

func putBackAfterARunWithoutProof(t *testing.T, asFound func(h *hall, proof []byte) []byte) {
	h := newHall(t, 3, 3, 30, withConsoles(t)).open()
	for _, l := range h.links {
		l.stop()
	}
	time.Sleep(2 * time.Second)
	h.kill(behindOne, oldOne)
	restore, proofs := h.copyDisk(oldOne), h.Proofs(oldOne)
	h.reboot(oldOne)
	h.start(oldOne)
	h.awaitWaiting(oldOne, "kestrel resume")
	h.must(store.Overrule(h.dataDir(oldOne)))
	confirmDrain(h, "L1", true)
	h.kill(oldOne, awayOne)
	restore()
	for path, text := range proofs {
		h.must(os.WriteFile(path, asFound(h, text), 0o600))
	}
	for _, l := range h.links {
		h.reconnect(l)
	}
	h.start(oldOne, behindOne)
	h.wantNoPlans(4 * time.Second)
	h.awaitWaiting(behindOne, "only 1 of the 3 controllers can prove")
	h.start(awayOne)
	h.awaitPlans()
	newConsoleAPI(h).wantDrains(h.names(), "L1")
}

// A step cannot be told from a snapshot until the replica has committed, even if the others planned at the time.
func TestAStepOfAStoppedControllersClockEndsItsProof(t *testing.T) {
	h := smallHall(t, 3).open()
	h.kill(oldOne)
	for path, text := range h.Proofs(oldOne) {
		h.must(os.WriteFile(path, withNumber(text, "RunningDate", time.Now().Add(-time.Minute).UnixNano()), 0o600))
	}
	h.awaitPlans()
	h.kill(awayOne)
	h.start(oldOne)
	h.awaitWaiting(oldOne, "only 1 of the 3 controllers can prove")
	h.wantNoPlans(4 * time.Second)
	h.start(awayOne)
	h.awaitPlans()
}
