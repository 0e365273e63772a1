package controller_test

import (
	"net/http"
	"slices"
	"syscall"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

// To add, remove or rename controllers, docs/operating.md says to stop any that is leaving, and run the playbook with
// stop_all. Here one that is leaving has restarted a moment before, as a machine that is being given up may well have.
//
//suite:test cores=4 -test.parallel=1
func TestControllersStartAfterOneIsRemovedOrRenamed(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		change      string
		controllers int
		leaving     string
		edit        func(*venue.Venue)
	}{
		{"renamed", 3, "c2", func(v *venue.Venue) { v.Controllers[2].Name = "c9" }},
		{"removed", 5, "c4", func(v *venue.Venue) { v.Controllers = v.Controllers[:3] }},
	} {
		t.Run(c.change, func(t *testing.T) {
			t.Parallel()
			h := newHall(t, c.controllers, 3, 30, withConsoles(t)).open()
			confirmDrain(h, "L1", true)
			h.kill(c.leaving)
			h.start(c.leaving)
			h.awaitReady(c.leaving)
			for _, name := range append([]string{c.leaving}, h.names(c.leaving)...) {
				h.signal(syscall.SIGTERM, name)
				h.must(h.reap(name))
			}

			c.edit(h.venue)
			h.Init()
			for i := range h.links {
				h.restartLink(i)
			}
			h.start(h.names()...)
			h.await("every controller is ready, or one has crashed", func() bool {
				return h.logged("panic") > 0 || !slices.ContainsFunc(h.names(), func(name string) bool {
					status, _ := h.get(name, "/readyz")
					return status != http.StatusOK
				})
			})
			if h.logged("panic") > 0 {
				t.Fatal("a controller crashes as it starts under the new venue file")
			}
			h.awaitPlans()
			newConsoleAPI(h).wantDrains(h.names(), "L1")
		})
	}
}

// The two that are added have empty disks and no founding mark, and have lost nothing.
func TestGrowingFromOneControllerToThreeRaisesNoAlert(t *testing.T) {
	t.Parallel()
	h := newHall(t, 1, 3, 30, withConsoles(t)).open()
	confirmDrain(h, "L1", true)
	h.kill("c0")

	for _, name := range []string{"c1", "c2"} {
		h.venue.Controllers = append(h.venue.Controllers,
			venue.Controller{Name: name, Address: freeport.Address(t), Peer: freeport.Address(t), Ops: freeport.Address(t), Console: freeport.Address(t)})
	}
	h.Init()
	for i := range h.links {
		h.restartLinkOnItsDisk(i)
	}
	if h.open(); h.logged(lossLine) > 0 {
		t.Error("a loss was reported, and there was none")
	}
	newConsoleAPI(h).wantDrains(h.names(), "L1")
}
