package controller_test

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/controller/store"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/internal/witness"
)

// These halls have three servers and an encoder. When a test ends, its hall holds the records against promise 3.

const (
	// returnsWithin is how soon after two servers start there must be plans, given an operator's word.
	returnsWithin = 30 * time.Second
	// neverResumes is well past every time for which a controller waits.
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

// resume is the operator's word, once a controller asks for it.
func (h *hall) resume(name string) {
	h.awaitWaiting(name, "kestrel resume")
	h.must(store.Overrule(h.dataDir(name)))
}

// Unsynced writes are lost too. The server that stays off is the leader's, or a standby's.
//
//suite:test cores=4
func TestAfterAPowerCutTwoServersGoOnAtAnOperatorsWordAndLoseNothing(t *testing.T) {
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
			h.powerOn(off)
			h.wantNoPlans(neverResumes)
			if h.resume(h.names(off)[0]); !plansFlow(h, returnsWithin-neverResumes) {
				t.Fatalf("no plan for %v\n%s", returnsWithin, readiness(h))
			}
			t.Log("plans after", time.Since(began).Round(100*time.Millisecond))
			newConsoleAPI(h).wantDrains(h.names(off), "L1")
			confirmDrain(h, "L2", true)
			h.start(off)
			h.awaitReady(off)
			if newConsoleAPI(h).wantDrains(h.names(), "L1", "L2"); h.logged(lossLine) != h.logged(`why="an operator went on without`) {
				t.Error("a loss was found")
			}
		})
	}
}

// A chown or a backup moves the time of etcd's folder, as a restore does.
func TestAFolderThatWasOnlyTouchedIsNoCopy(t *testing.T) {
	t.Parallel()
	h := threeServers.hall(t, 3, 30).open()
	h.powerOff()
	for _, name := range h.names() {
		h.must(os.Chown(filepath.Join(h.dataDir(name), "etcd"), os.Getuid(), os.Getgid()))
	}
	if h.powerOn(""); !plansFlow(h, returnsWithin) || h.logged(lossLine) > 0 {
		t.Fatalf("no plan for %v, or a loss was reported\n%s", returnsWithin, readiness(h))
	}
}

// c0 and c1 store plans while c2 is down. After the power cut c1 stays off, and c0 has a disk that may lack some of those.
//
//suite:test cores=4 takes=120s
func TestAfterAPowerCutADiskThatIsOldStillWaits(t *testing.T) {
	t.Parallel()
	const noProof = "only 0 of the 3 controllers can prove"
	for name, c := range map[string]struct {
		spoil      func(h *hall) (afterwards func())
		encoderOff bool // after the cut
		why        string
	}{
		"one plan old": {spoil: func(h *hall) func() { return h.copyDisk(oldOne) }, why: "the witness encoder knows of plan"},
		"empty":        {spoil: func(h *hall) func() { return func() { h.wipe(oldOne) } }, why: "the witness encoder knows of plan"},
		"old, and the encoder stays off": {
			spoil: func(h *hall) func() { return h.copyDisk(oldOne) }, encoderOff: true, why: noProof,
		},
		"old, and the encoder has lost its disk": {why: noProof, spoil: func(h *hall) func() {
			restore := h.copyDisk(oldOne)
			return func() { restore(); h.wipe(venue.EncoderName) }
		}},
		"old, and so is the encoder's": {why: noProof, spoil: func(h *hall) func() {
			for range 6 {
				h.awaitPlans()
			}
			h.switchOff(venue.EncoderName)
			restoreEncoder, restore := h.copyStillDisk(venue.EncoderName), h.copyVolumeAndWitness(oldOne)
			h.switchOn(venue.EncoderName)
			return func() { restoreEncoder(); restore() }
		}},
		"a backup from when the witnesses were lost": {why: noProof, spoil: func(h *hall) func() {
			h.switchOff(venue.EncoderName)
			return h.copyDisk(oldOne)
		}},
		"old, from a time with no witnesses": {why: noProof, spoil: func(h *hall) func() {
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
			if h.awaitPlans(); c.why != noProof {
				h.awaitWitnessed(venue.EncoderName)
			}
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

// awaitWitnessed waits until a witness has the plan that the links have now. A plan does not wait for a witness's slow disk.
func (h *hall) awaitWitnessed(name string) {
	sent := h.links[0].state().table.ID
	asker, err := node.Open(filepath.Join(h.dir, awayOne), "")
	h.must(err)
	panel := witness.NewPanel(asker)
	defer panel.Close()
	h.await(name+" has the newest plan", func() bool { return !panel.NewestPlans(h.t.Context())[name].Before(sent) })
}

// The snapshot of the volume is from the very moment at which c2 and the encoder's machine went, so it looks as it would after a power cut at that moment.
func TestACopyFromWhenTheWitnessesWereLostLosesNoPlan(t *testing.T) {
	t.Parallel()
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

// The same, but with an epoch that the copy lacks, and an operator who does not know that. c1 returns at the end.
func TestAfterAnUnseenRestoreNoEpochIsReusedAndTheAbsentControllerReportsTheLoss(t *testing.T) {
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
	h.powerOn(awayOne)
	if h.resume(oldOne); !plansFlow(h, returnsWithin) {
		t.Fatalf("no plan for %v\n%s", returnsWithin, readiness(h))
	}
	h.wantEpochsAbove(forgotten)
	h.start(awayOne)
	h.awaitReady(awayOne)
	h.awaitStatus(lossLine + ": this controller had plan")
}

// No plan is made after the copy, so nothing shows that c0's disk is old. The others are told to go on, and the witnesses give the drain back. But c1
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
	h.resume(oldOne)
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
func TestAResumptionDoesNotFenceTheReplicaThatItNeeds(t *testing.T) {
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
