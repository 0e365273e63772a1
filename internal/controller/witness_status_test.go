package controller_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

func (h *hall) awaitTrouble(trouble, why string) {
	h.t.Helper()
	client := newOperator(h)
	h.await("the status says "+why, func() bool {
		var text strings.Builder
		status, err := client.Status(h.t.Context())
		return err == nil && status.Print(&text, false) == nil && slices.Contains(status.Verdict.Troubles, trouble) && strings.Contains(text.String(), why)
	})
}

func TestTheStatusShowsAWitnessThatAnotherControllerMisses(t *testing.T) {
	t.Parallel()
	h := ownMachines.hall(t, 3, 30)
	astray := h.CopyVenue()
	astray.Origins[1].Address = "127.0.0.14" + venue.PortOf(freeport.Address(t))
	h.SaveVenue("c2", astray)
	h.open().awaitTrouble("witness o1 unwell", "is not reached by c2")
}

func TestTheStatusShowsTwoWitnessesOnOneMachine(t *testing.T) {
	t.Parallel()
	h := ownMachines.hall(t, 3, 30)
	h.switchOff("o1")
	h.venue.Origins[1].Address = "localhost" + venue.PortOf(freeport.Address(t)) // as c0's peer is
	for _, name := range slices.Concat(ownMachines...) {
		h.SaveVenue(name, h.venue)
	}
	h.switchOn("o1")
	h.open().awaitTrouble("witness o1 unwell", "is on c0's machine")
}
