package controller_test

import (
	"maps"
	"slices"
	"syscall"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

func TestAControllerThatAReloadGivesAnotherHostKeepsItsProof(t *testing.T) {
	t.Parallel()
	h := newHall(t, 3, 3, 30, withConsoles(t)).open()
	before := slices.Collect(maps.Keys(h.Proofs("c0")))
	h.venue.Controllers[0].Peer = "127.0.0.2" + venue.PortOf(freeport.Address(t))
	h.Init()
	h.signal(syscall.SIGHUP, h.names()...)
	h.await("c0's proof has moved", func() bool { return !exists(before[0]) })
	h.kill("c2", "c0")
	h.forgetPlans()
	h.start("c0")
	h.awaitReady("c0")
}
