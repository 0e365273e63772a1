package controller_test

import (
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/operator"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// controllersOperators is one client for each link, each of which has been talking to the first controller.
func controllersOperators(h *hall) (clients []*operator.Client) {
	for range h.venue.Links {
		client := controllersOperator(h)
		h.await("the first controller answers", func() bool { s, err := client.Status(h.t.Context()); return err == nil && s.Via == "c0" })
		clients = append(clients, client)
	}
	return clients
}

// controllersDrainAndUndo has each link drained and then used again, as `kestrel drain` and `kestrel drain --undo` do. Both are confirmed.
func controllersDrainAndUndo(h *hall, clients []*operator.Client) {
	var calling sync.WaitGroup
	for i, client := range clients {
		calling.Go(func() {
			for _, on := range []bool{true, false} {
				if !controllersWithin(patience, func() bool { return client.Drain(h.t.Context(), h.venue.Links[i].Name, on) == nil }) {
					h.t.Errorf("drain=%v was never confirmed", on)
				}
			}
		})
	}
	calling.Wait()
}

// The operator's way to the first controller is cut for some seconds, so the client turns to the second. When the cut is mended,
// the first gets the request that the client had given up.
func TestBugADrainThatWasUndoneDoesNotComeBackAfterACut(t *testing.T) {
	t.Parallel()
	if knownbug.MayFail(t, "D4") {
		return
	}
	h := newHall(t, 3, 12, 120, withConsoles(t)).open()
	api := controllersNewAPI(h)
	seen := *h.venue
	seen.Controllers = slices.Clone(seen.Controllers)
	gate := rig.NewGate(t, seen.Controllers[0].Console)
	seen.Controllers[0].Console = gate.Address()
	h.must(seen.Save(filepath.Join(h.dir, node.OperatorFolder, node.VenueFile)))

	for round := 0; round < 3 && !t.Failed(); round++ {
		clients := controllersOperators(h)
		gate.Shut()
		controllersDrainAndUndo(h, clients)
		gate.Open()
		api.wantDrains(h.names())
	}
}

// A follower passes the wish on to Raft's leader, which has just been paused. When that wakes, it passes it on to the new leader.
func TestBugADrainThatWasUndoneDoesNotComeBackAfterAPause(t *testing.T) {
	t.Parallel()
	if knownbug.MayFail(t, "D4") {
		return
	}
	h := newHall(t, 3, 12, 120, withConsoles(t)).open()
	api := controllersNewAPI(h)
	for round := 0; round < 6 && !t.Failed(); round++ {
		for h.leader() != "c2" { // the client asks c0 first, and then c1
			moved := h.leader()
			h.pause(moved)
			h.await("another leads", func() bool { return h.leader() != moved })
			h.signal(syscall.SIGCONT, moved)
			h.awaitReady(h.names()...)
			h.awaitPlans()
			h.awaitPlans()
		}
		clients := controllersOperators(h)
		h.pause("c2")
		controllersDrainAndUndo(h, clients)
		time.Sleep(200 * time.Millisecond)
		h.signal(syscall.SIGCONT, "c2")
		h.awaitReady(h.names()...)
		api.wantDrains(h.names())
	}
}
