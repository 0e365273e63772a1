package controller_test

import (
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/operator"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// newOperators is one client for each link, each of which has been talking to the first controller.
func newOperators(h *hall) (clients []*operator.Client) {
	for range h.venue.Links {
		client := newOperator(h)
		h.await("the first controller answers", func() bool { s, err := client.Status(h.t.Context()); return err == nil && s.Via == "c0" })
		clients = append(clients, client)
	}
	return clients
}

// drainAndUndo has each link drained and then used again, as `kestrel drain` and `kestrel drain --undo` do. Both are confirmed.
func drainAndUndo(h *hall, clients []*operator.Client) {
	var calling sync.WaitGroup
	for i, client := range clients {
		calling.Go(func() {
			for _, on := range []bool{true, false} {
				if !within(patience, func() bool { return client.Drain(h.t.Context(), h.venue.Links[i].Name, on) == nil }) {
					h.t.Errorf("drain=%v was never confirmed", on)
				}
			}
		})
	}
	calling.Wait()
}

// The operator's way to the first controller is cut for some seconds, so the client turns to the second. When the cut is mended,
// the first gets the request that the client had given up.
func TestADrainThatWasUndoneDoesNotComeBackAfterACut(t *testing.T) {
	t.Parallel()
	h := newHall(t, 3, 12, 120, withConsoles(t)).open()
	api := newConsoleAPI(h)
	seen := h.CopyVenue()
	gate := rig.NewGate(t, seen.Controllers[0].Console)
	seen.Controllers[0].Console = gate.Address()
	h.SaveVenue(node.OperatorFolder, seen)

	for round := 0; round < 3 && !t.Failed(); round++ {
		clients := newOperators(h)
		gate.Shut()
		drainAndUndo(h, clients)
		gate.Open()
		api.wantDrains(h.names())
	}
}

// A follower passes the change on to Raft's leader, which has just been paused. When that wakes, it passes it on to the new leader.
func TestADrainThatWasUndoneDoesNotComeBackAfterAPause(t *testing.T) {
	t.Parallel()
	h := newHall(t, 3, 12, 120, withConsoles(t)).open()
	api := newConsoleAPI(h)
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
		clients := newOperators(h)
		h.pause("c2")
		drainAndUndo(h, clients)
		time.Sleep(200 * time.Millisecond)
		h.signal(syscall.SIGCONT, "c2")
		h.awaitReady(h.names()...)
		api.wantDrains(h.names())
	}
}

// A controller that has not caught up may decline to answer, or leave the drains out. It must not say that there is none.
func TestAControllerThatHasNotCaughtUpDoesNotDenyADrain(t *testing.T) {
	t.Parallel()
	h := newHall(t, 3, 3, 30, withConsoles(t)).open()
	confirmDrain(h, "L1", true)
	h.kill(h.names()...)
	h.start("c0")
	h.awaitWaiting("c0", "no answer from")
	s, _ := newConsoleAPI(h).status("c0")
	if drained, told := s.drains["L1"]; told && !drained {
		t.Error("the drain of L1 was confirmed, and c0 answers after a restart that there is none")
	}
}

// docs/api.md: any controller will do, and its status is at most about a second old.
func TestAControllerThatIsCutOffGivesNoOldDrains(t *testing.T) {
	t.Parallel()
	s := newSiege(newHall(t, 3, 3, 30, withConsoles(t)), 1, 1)
	api := newConsoleAPI(s.hall)
	s.setCut(true, "c2", s.names()...)
	s.awaitPlans()
	confirmDrain(s.hall, "L1", true)
	time.Sleep(5 * time.Second)
	status, _ := api.status("c2")
	if drained, told := status.drains["L1"]; told && !drained {
		t.Error("5 s after the drain of L1 was confirmed, c2 answers that there is none")
	}
}

// The same for one that was paused, and is asked as it wakes.
func TestAControllerThatWakesGivesNoOldDrains(t *testing.T) {
	t.Parallel()
	h := newHall(t, 3, 3, 30, withConsoles(t)).open()
	api := newConsoleAPI(h)
	for _, want := range []bool{true, false, true} {
		paused := h.leader()
		api.status(paused) // a console's page keeps its connection open
		h.pause(paused)
		h.await("the change is confirmed", func() bool { return api.drain(h.names(paused)[0], "L1", want) })
		time.Sleep(3 * time.Second)
		time.AfterFunc(100*time.Millisecond, func() { h.Signal(syscall.SIGCONT, paused) })
		s, _ := api.status(paused)
		if drained, told := s.drains["L1"]; told && drained != want {
			t.Errorf("3 s after drain=%v was confirmed, %s answers drain=%v, with healthy=%v and leader=%q", want, paused, drained, s.healthy, s.leader)
		}
		h.awaitReady(h.names()...)
		h.awaitPlans()
	}
}

// However long a try is held up, and wherever, it names the version that it was to follow.
func TestALateTryOfADrainIsRefused(t *testing.T) {
	t.Parallel()
	h := newHall(t, 1, 3, 30, withConsoles(t)).open()
	api := newConsoleAPI(h)
	confirmDrain(h, "L1", false) // it changes nothing, and must still end the tries before it
	if status := api.put("c0", "L1", `{"drain": true, "version": 0}`); status != http.StatusConflict {
		t.Errorf("a try from before the last change is answered with %d", status)
	}
	api.wantDrains(h.names())
}

// A script's call names no version. The network delivers it after the script has given up and had the opposite confirmed, and
// shows no sign of that: the connection is open, but nobody acts on the answer.
func TestALateCallWithNoVersionOverwritesNoUndo(t *testing.T) {
	t.Parallel()
	h := newHall(t, 1, 3, 30, withConsoles(t)).open()
	api, gone := newConsoleAPI(h), newConsoleAPI(h)
	var next string
	gone.http.CheckRedirect = func(r *http.Request, _ []*http.Request) error {
		next = r.URL.String()
		return http.ErrUseLastResponse
	}
	undo := func() { h.await("the undo is confirmed", func() bool { return api.drain("c0", "L1", false) }) }
	undo()
	h.await("the late call is answered", func() bool {
		status := gone.put("c0", "L1", `{"drain": true}`)
		return status != 0 && status != http.StatusServiceUnavailable
	})
	if api.wantDrains(h.names()); next == "" {
		t.Fatal("the call was not redirected")
	}

	undo() // now it is the second half of the call that comes late
	request, _ := http.NewRequest(http.MethodPut, next, strings.NewReader(`{"drain": true}`))
	response, err := api.http.Do(request)
	h.must(err)
	if response.Body.Close(); response.StatusCode != http.StatusConflict {
		t.Errorf("a redirected call from before the last change is answered with %d", response.StatusCode)
	}
	api.wantDrains(h.names())

	h.await("a caller that waits is confirmed", func() bool { return api.drain("c0", "L1", true) })
	api.wantDrains(h.names(), "L1")
}

// A script's calls name no version. It gives some up on a controller that is paused, and then has the opposite confirmed by another.
func TestACallThatWasGivenUpIsNotStoredByAControllerThatWakes(t *testing.T) {
	t.Parallel()
	h := newHall(t, 3, 12, 120, withConsoles(t)).open()
	api := newConsoleAPI(h)
	forEachLink := func(call func(i int, link string)) {
		var calling sync.WaitGroup
		for i, l := range h.venue.Links {
			calling.Go(func() { call(i, l.Name) })
		}
		calling.Wait()
	}
	var scripts []consoleAPI
	for range h.venue.Links {
		script := newConsoleAPI(h)
		script.http.Timeout = 200 * time.Millisecond
		scripts = append(scripts, script)
	}
	for round := 0; round < 5 && !t.Failed(); round++ {
		paused := h.names(h.leader())[0]
		forEachLink(func(i int, _ string) { scripts[i].status(paused) }) // so each has a connection open
		h.pause(paused)
		forEachLink(func(i int, link string) {
			scripts[i].drain(paused, link, true)
			if !within(patience, func() bool { return api.drain(h.names(paused)[0], link, false) }) {
				t.Error("the undo was never confirmed")
			}
		})
		h.signal(syscall.SIGCONT, paused)
		api.wantDrains(h.names())
	}
}
