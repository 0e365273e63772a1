package controller_test

import (
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

const controllersOld, controllersAway, controllersBehind = "c0", "c1", "c2"

// controllersLoseOneDisk has plans and a drain of L1 acknowledged by c0 and c1, while c2 is down and two of the three links are
// cut off. Then c1 goes away with its disk intact, and c0 comes back on a copy from before. That is the only disk that is lost.
// It returns once c0 and c2 have gone on without c1, or have had ample time to.
func controllersLoseOneDisk(t *testing.T, goAway func(h *hall)) *hall {
	h := newHall(t, 3, 3, 30, withConsoles(t)).open()
	h.links[1].stop()
	h.links[2].stop()
	h.awaitPlans()
	h.kill(controllersBehind)
	restore := h.copyDisk(controllersOld)
	controllersDrain(h, "L1", true)
	for range 4 {
		h.awaitPlans()
	}

	goAway(h)
	h.kill(controllersOld)
	restore()
	h.restartLink(0)
	h.reconnect(h.links[1])
	h.reconnect(h.links[2])
	h.start(controllersOld, controllersBehind)
	controllersPlansFlow(h, 8*time.Second)
	return h
}

// Promise 3. When the test ends, the hall also holds the records against it: every new leader must have found the newest plan.
func TestBugOneOldDiskLosesNothingWhileAnotherControllerIsAway(t *testing.T) {
	t.Parallel()
	if knownbug.MayFail(t, "D1") {
		return
	}
	h := controllersLoseOneDisk(t, func(h *hall) { h.kill(controllersAway) })
	h.start(controllersAway)
	h.awaitReady(h.names()...)
	h.awaitPlans()
	controllersNewAPI(h).wantDrains(h.names(), "L1")
	if t.Failed() {
		t.Logf("the controllers that say that something may have been lost: %v", h.lossAlerts())
	}
}

// The controller that was away was only paused. Once all three say that they are ready, any one of them can be spared.
func TestBugAControllerThatWakesIsReadyOnlyIfItHasTheOthersLog(t *testing.T) {
	t.Parallel()
	if knownbug.MayFail(t, "D1") {
		return
	}
	h := controllersLoseOneDisk(t, func(h *hall) { h.pause(controllersAway) })
	h.signal(syscall.SIGCONT, controllersAway)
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
	for name := range h.processes {
		h.kill(name)
	}
	h.must(controllersDropRecords(h)) // what was lost is the other test's subject
}
