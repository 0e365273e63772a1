package controller_test

import (
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// A controller that has not caught up may decline to answer, or leave the drains out. It must not say that there is none.
func TestBugAControllerThatHasNotCaughtUpDoesNotDenyADrain(t *testing.T) {
	t.Parallel()
	if knownbug.MayFail(t, "D11") {
		return
	}
	h := newHall(t, 3, 3, 30, withConsoles(t)).open()
	controllersDrain(h, "L1", true)
	h.kill(h.names()...)
	h.start("c0")
	h.awaitWaiting("c0", "no answer from")
	s, _ := controllersNewAPI(h).status("c0")
	if drained, told := s.drains["L1"]; told && !drained {
		t.Error("the drain of L1 was confirmed, and c0 answers after a restart that there is none")
	}
}

// docs/api.md: any controller will do, and "the figures are at most about a second old".
func TestBugAControllerThatIsCutOffGivesNoOldDrains(t *testing.T) {
	t.Parallel()
	if knownbug.MayFail(t, "D11") {
		return
	}
	s := newSiege(newHall(t, 3, 3, 30, withConsoles(t)), rand.New(rand.NewPCG(1, 1)))
	api := controllersNewAPI(s.hall)
	s.setCut(true, "c2", s.names()...)
	s.awaitPlans()
	controllersDrain(s.hall, "L1", true)
	time.Sleep(5 * time.Second)
	status, _ := api.status("c2")
	if drained, told := status.drains["L1"]; told && !drained {
		t.Error("5 s after the drain of L1 was confirmed, c2 answers that there is none")
	}
}

// The same for one that was paused, and is asked as it wakes.
func TestBugAControllerThatWakesGivesNoOldDrains(t *testing.T) {
	t.Parallel()
	if knownbug.MayFail(t, "D11") {
		return
	}
	h := newHall(t, 3, 3, 30, withConsoles(t)).open()
	api := controllersNewAPI(h)
	for _, want := range []bool{true, false, true} {
		paused := h.leader()
		api.status(paused) // a console's page keeps its connection open
		h.pause(paused)
		h.await("the wish is confirmed", func() bool { return api.drain(h.names(paused)[0], "L1", want) })
		time.Sleep(3 * time.Second)
		process := h.processes[paused].Process
		time.AfterFunc(100*time.Millisecond, func() { _ = process.Signal(syscall.SIGCONT) })
		s, _ := api.status(paused)
		if drained, told := s.drains["L1"]; told && drained != want {
			t.Errorf("3 s after drain=%v was confirmed, %s answers drain=%v, with healthy=%v and leader=%q", want, paused, drained, s.healthy, s.leader)
		}
		h.awaitReady(h.names()...)
		h.awaitPlans()
	}
}
