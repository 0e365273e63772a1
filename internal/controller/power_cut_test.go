package controller_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// These halls have three servers and an encoder. When a test ends, its hall holds the records against promise 3.

const (
	// returnsWithin is how soon after two servers start there must be plans.
	returnsWithin = 30 * time.Second
	// neverResumes is well past the time at which disks that are vouched for go on.
	neverResumes = 20 * time.Second
)

// powerOff ends every node that runs. The links lose their disks too, so that only the witnesses know of any plan.
func (h *hall) powerOff() {
	h.kill(h.names(h.absent()...)...)
	h.switchOff("o0", "o1", venue.EncoderName)
	h.reboot(h.names()...)
	for i := range h.links {
		h.restartLink(i)
	}
}

// powerOn starts the encoder's machine, and the servers but for one.
func (h *hall) powerOn(but string) {
	for _, machine := range threeServers {
		if !slices.Contains(machine, but) {
			h.switchOn(machine...)
		}
	}
}

// copyVolumeAndWitness is copyVolume with the plans' names that the same machine has kept.
func (h *hall) copyVolumeAndWitness(name string) (restore func()) {
	files := map[string][]byte{}
	for _, file := range []string{"witnessed.0", "witnessed.1"} {
		path := filepath.Join(h.dataDir(name), file)
		files[path], _ = os.ReadFile(path) // the second comes with the second plan
	}
	restoreVolume := h.copyVolume(name)
	return func() {
		restoreVolume()
		for path, text := range files {
			h.must(os.WriteFile(path, text, 0o600))
		}
	}
}

// Unsynced writes are lost too. The server that stays off is the leader's, or a standby's.
func TestAPowerCutNeedsNobody(t *testing.T) {
	t.Parallel()
	for _, absent := range []string{"the leader", "a standby"} {
		t.Run(absent, func(t *testing.T) {
			t.Parallel()
			h := threeServers.hall(t, 3, 30)
			loseUnsynced := h.giveVolumes()
			h.open()
			off := h.leader()
			if absent != "the leader" {
				off = h.names(off)[0]
			}
			confirmDrain(h, "L1", true)
			for range 6 {
				h.awaitPlans()
			}
			h.powerOff()
			loseUnsynced()

			began := time.Now()
			if h.powerOn(off); !plansFlow(h, returnsWithin) {
				t.Fatalf("no plan for %v\n%s", returnsWithin, readiness(h))
			}
			t.Log("plans after", time.Since(began).Round(100*time.Millisecond))
			newConsoleAPI(h).wantDrains(h.names(off), "L1")
			confirmDrain(h, "L2", true)
			h.start(off)
			h.awaitReady(off)
			if newConsoleAPI(h).wantDrains(h.names(), "L1", "L2"); h.logged(lossLine) > 0 {
				t.Error("a loss was reported")
			}
		})
	}
}

// A chown or a backup moves the time of etcd's folder, as a restore does. Here the log is also put back under the running controller, or is not.
func TestBugAFolderThatWasOnlyTouchedIsNoCopy(t *testing.T) {
	t.Parallel()
	for name, putBack := range map[string]bool{"touched": false, "put back": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := threeServers.hall(t, 3, 30).open()
			h.awaitReady(oldOne)
			time.Sleep(time.Second) // stamps are in seconds
			folder := filepath.Join(h.dataDir(oldOne), "etcd")
			if putBack {
				logs, err := filepath.Glob(filepath.Join(folder, "member", "wal", "*.wal"))
				h.must(err)
				for _, log := range logs {
					text, err := os.ReadFile(log)
					h.must(errors.Join(err, os.Remove(log), os.WriteFile(log, text, 0o600)))
				}
			}
			h.must(os.Chown(folder, os.Getuid(), os.Getgid()))
			stamp := func() string {
				text, err := os.ReadFile(filepath.Join(folder, "member", "stamp"))
				h.must(err)
				return string(text)
			}
			before := stamp()
			if putBack {
				if time.Sleep(5 * time.Second); stamp() != before {
					t.Error("a copy no longer shows as one")
				}
				return
			}
			h.await("the stamp is renewed", func() bool { return stamp() != before })
			h.awaitPlans()
			h.powerOff()
			if h.powerOn(awayOne); !plansFlow(h, returnsWithin) {
				t.Fatalf("no plan for %v\n%s", returnsWithin, readiness(h))
			}
		})
	}
}

// c0 and c1 store plans while c2 is down. After the power cut c1 stays off, and c0 has a disk that may lack some of those.
func TestAfterAPowerCutADiskThatIsOldOrNotVouchedForStillWaits(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		spoil      func(h *hall) (afterwards func())
		encoderOff bool // after the cut
		why        string
	}{
		"one plan old": {spoil: func(h *hall) func() { return h.copyDisk(oldOne) }, why: "the witness encoder knows of plan"},
		"empty":        {spoil: func(h *hall) func() { return func() { h.wipe(oldOne) } }, why: "the witness encoder knows of plan"},
		"old, and the encoder stays off": {
			spoil: func(h *hall) func() { return h.copyDisk(oldOne) }, encoderOff: true, why: "only 2 of the 4 witnesses say which plan was the newest",
		},
		"old, and the encoder has lost its disk": {why: "only 2 of the 4 witnesses say which plan was the newest", spoil: func(h *hall) func() {
			restore := h.copyDisk(oldOne)
			return func() { restore(); h.wipe(venue.EncoderName) }
		}},
		"old, and so is the encoder's": {why: "nothing vouches for the disk of c2", spoil: func(h *hall) func() {
			for range 6 {
				h.awaitPlans()
			}
			h.switchOff(venue.EncoderName)
			restoreEncoder, restore := h.copyStillDisk(venue.EncoderName), h.copyVolumeAndWitness(oldOne)
			h.switchOn(venue.EncoderName)
			return func() { restoreEncoder(); restore() }
		}},
		"a backup from when the witnesses were lost": {why: "nothing vouches for the disk of c0", spoil: func(h *hall) func() {
			h.switchOff(venue.EncoderName)
			return h.copyDisk(oldOne)
		}},
		"old, from a time with no witnesses": {why: "nothing vouches for the disk of c0, c2", spoil: func(h *hall) func() {
			h.switchOff(venue.EncoderName)
			for range 6 {
				h.awaitPlans()
			}
			return h.copyDisk(oldOne)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := threeServers.hall(t, 3, 30).open()
			h.kill(behindOne)
			h.awaitPlans()
			afterwards := c.spoil(h)
			h.awaitPlans()
			h.powerOff()
			afterwards()
			if h.start(oldOne, behindOne); !c.encoderOff {
				h.switchOn(venue.EncoderName)
			}
			h.awaitWaiting(behindOne, c.why)
			h.wantNoPlans(neverResumes)
			h.start(awayOne)
			h.awaitPlans()
		})
	}
}

// The snapshot of the volume is from the very moment at which c2 and the encoder's machine went, so it looks as it would after a power cut at that moment.
func TestBugACopyFromWhenTheWitnessesWereLostLosesNoPlan(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-controllers-8") {
		return
	}
	h := threeServers.hall(t, 3, 30).open()
	h.switchOff(behindOne, venue.EncoderName)
	restore := h.copyVolumeAndWitness(oldOne)
	for range 3 {
		h.awaitPlans()
	}
	h.powerOff()
	restore()
	h.powerOn(awayOne)
	plansFlow(h, returnsWithin)
}

// The same, but with an epoch that the copy lacks, and c1 returns at the end.
func TestBugAfterAnUnseenRestoreNoEpochIsReusedAndTheAbsentControllerReportsTheLoss(t *testing.T) {
	t.Parallel()
	h := threeServers.hall(t, 3, 30).open()
	for leader := h.leader(); leader != awayOne; leader = h.leader() {
		h.kill(leader)
		h.awaitPlans()
		h.start(leader)
		h.awaitReady(leader)
	}
	h.awaitPlans()
	h.switchOff(behindOne, venue.EncoderName)
	restore := h.copyVolumeAndWitness(oldOne)
	h.kill(awayOne)
	h.start(awayOne)
	for range 3 {
		h.awaitPlans()
	}
	h.powerOff()
	forgotten := h.newestTakeover().Epoch
	h.forgetPlans()
	restore()
	if h.powerOn(awayOne); !plansFlow(h, returnsWithin) {
		t.Fatalf("no plan for %v\n%s", returnsWithin, readiness(h))
	}
	h.wantEpochsAbove(forgotten)
	h.start(awayOne)
	h.awaitReady(awayOne)
	h.awaitStatus(lossLine + ": this controller had plan")
}

// No plan is made after the copy, so nothing shows that c0's disk is old. The others go on, and the witnesses give the drain back. But c1
// was only paused, and wakes with committed entries that the new leader lacks.
func TestAControllerThatWasGoneOnWithoutIsFenced(t *testing.T) {
	t.Parallel()
	h := threeServers.hall(t, 3, 30).open()
	for _, l := range h.links {
		l.stop()
	}
	time.Sleep(2 * time.Second)
	h.kill(behindOne)
	restore := h.copyVolume(oldOne)
	for i := range 41 {
		confirmDrain(h, "L1", i%2 == 0)
	}
	h.pause(awayOne)
	h.kill(oldOne)
	restore()
	h.reboot(oldOne, behindOne)
	for _, l := range h.links {
		h.reconnect(l)
	}
	h.start(oldOne, behindOne)
	h.awaitPlans()
	h.await("plans have the drain", func() bool { return h.links[1].state().draining })

	h.signal(syscall.SIGCONT, awayOne)
	h.await("it is fenced", func() bool { return h.logged("have resumed without this replica") > 0 })
	h.awaitReady(awayOne)
	h.kill(oldOne)
	h.awaitPlans()
	newConsoleAPI(h).wantDrains(h.names(oldOne), "L1")
}

// The others' term is the date at which they started, so a process that restarts much later resumes far ahead of it.
func TestBugAResumptionDoesNotFenceTheReplicaThatItNeeds(t *testing.T) {
	t.Parallel()
	h := threeServers.hall(t, 3, 30).open()
	h.kill(awayOne)
	time.Sleep(12 * time.Second)
	h.awaitPlans()
	h.kill(oldOne)
	h.start(oldOne)
	if h.awaitPlans(); h.logged("have resumed without this replica") > 0 {
		t.Error("the survivor was fenced")
	}
}
