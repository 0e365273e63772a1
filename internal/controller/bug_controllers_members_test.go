package controller_test

import (
	"net/http"
	"slices"
	"syscall"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// docs/operating.md: "Controllers are to be added, removed or renamed. Stop any that is leaving, and run the playbook with
// stop_all." Here one that is leaving has restarted a moment before, as a machine that is being given up may well have.
func TestBugControllersStartAfterOneIsRemovedOrRenamed(t *testing.T) {
	t.Parallel()
	if knownbug.MayFail(t, "H6") {
		return
	}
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
			controllersDrain(h, "L1", true)
			h.kill(c.leaving)
			h.start(c.leaving)
			h.awaitReady(c.leaving)
			for _, name := range append([]string{c.leaving}, h.names(c.leaving)...) {
				h.signal(syscall.SIGTERM, name)
				h.must(h.reap(name))
			}

			c.edit(h.venue)
			_, err := node.Init(h.venue, h.dir)
			h.must(err)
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
			controllersNewAPI(h).wantDrains(h.names(), "L1")
		})
	}
}
