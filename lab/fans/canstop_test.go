package fans

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

// wantRefusal asks once whether a node can stop.
func (h *fansHall) wantRefusal(name, why string) {
	h.t.Helper()
	if said, err := h.command(node.OperatorFolder, "can-stop", name); err == nil || !strings.Contains(said, why) {
		h.t.Errorf("at %.1f s can-stop %s gives %v: %s, want %q", h.now(), name, err, said, why)
	}
}

func (h *fansHall) awaitLeave(name string) {
	h.t.Helper()
	rig.Eventually(h.t, func() error {
		_, err := h.command(node.OperatorFolder, "can-stop", name)
		return err
	})
}

func TestCanStopWantsTheOtherLinkToCarryTheFans(t *testing.T) {
	h := fansOpen(t, fansSetup{links: 3})
	h.film("main")
	h.until(3)
	fan := h.phone("L0", "L1")
	fan.tap("main")
	h.wait(2)
	h.awaitLeave("L0")

	idle := h.venueOf("L1")
	idle.Links[1].Kbps = 0
	rig.Must(t, idle.Save(h.path("L1", node.VenueFile)))
	h.signal(syscall.SIGHUP, "L1")
	h.wait(1)
	h.wantRefusal("L0", "L1 could not take the fans of L0")
	h.saveVenues()
	h.signal(syscall.SIGHUP, "L1")
	h.awaitLeave("L0")

	fan.Close()
	h.detours["L1"] = freeport.Address(t)
	h.phone("L0", "L1").tap("main")
	h.wait(2)
	h.wantRefusal("L0", "L1 could not take the fans of L0: no phone has been heard there")

	h.kill("L1")
	h.venue.Links[1].Name = "renamed"
	rig.Must(t, h.venue.Save(h.path(node.OperatorFolder, node.VenueFile)))
	h.wantRefusal("L0", "renamed is out of service")
}

func TestCanStopWantsPhonesToReachTheOtherEdge(t *testing.T) {
	h := fansOpen(t, fansSetup{edges: 2, links: 2})
	h.film("main")
	h.until(3)
	h.awaitLeave("e0")
	h.detours["e1"] = freeport.Address(t)
	fans := h.seat(2, "main")
	h.wait(3)
	from := h.now()
	h.wantRefusal("e0", "kestrel drain e0")
	h.mustRun("drain", "e0")
	h.wait(5)
	h.wantRefusal("e0", "e0 is not safe to stop")
	h.wantNoStall(fans, from)
}

//suite:test cores=1.3
func TestCanStopWantsTheOthersToHearWhatTheNodeHears(t *testing.T) {
	h := fansOpen(t, fansSetup{edges: 2, links: 2})
	h.film("main")
	h.until(3)
	for _, c := range []struct{ stop, dialling, dialled, why string }{
		{"o0", node.EncoderFolder, "o1", "o1 could not take over: it does not hear camera@main"},
		{"o0", "e1", "o1", "o1 could not take over: it does not hear e1"},
		{"c0", "e1", "c2", "c2 could not take over: it does not hear e1"},
	} {
		h.awaitLeave(c.stop)
		mend := h.cut([]string{c.dialling}, []string{c.dialled})
		h.wantRefusal(c.stop, c.why)
		h.wantRefusal(c.stop, c.why) // by now its connection has been given up
		mend()
	}
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		h.awaitLeave("c1")
		h.end(signal, "c2")
		h.wantRefusal("c1", "c2 is out of service")
		h.start("c2")
	}
}

// c0 is the first that the commands ask.
func TestAControllerThatDoesNotHearANodeDoesNotSpeakForIt(t *testing.T) {
	h := fansOpen(t, fansSetup{links: 3})
	h.film("main")
	h.until(3)
	if h.leader() == "c0" {
		h.end(syscall.SIGTERM, "c0")
		h.start("c0")
		h.AwaitReady("c0")
	}
	h.phone("L1").tap("main")
	h.wait(2)
	h.mustRun("drain", "L1")
	h.cut([]string{"L1"}, []string{"c0"})
	h.wait(5)
	h.wantRefusal("L1", "L1 is not safe to stop")
	if said, _ := h.command(node.OperatorFolder, "status"); strings.Contains(said, "cut off") || !strings.Contains(said, "draining: L1") {
		t.Errorf("the fan on L1 plays, and the status is:\n%s", said)
	}
	h.kill("L1")
	h.awaitLeave("L1")
}

func TestCanStopAsksAControllerThatHearsTheOrigin(t *testing.T) {
	h := fansOpen(t, fansSetup{links: 2})
	h.film("main")
	h.until(6)
	h.kill("o0")
	rig.Must(t, h.cutReplay("main", "goal", 4))
	astray := *h.venue
	astray.Origins = slices.Clone(astray.Origins)
	astray.Origins[1].Address = freeport.Address(t)
	rig.Must(t, astray.Save(h.path("c0", node.VenueFile)))
	h.signal(syscall.SIGHUP, "c0")
	h.cut([]string{"o0"}, []string{"o1"})
	h.cut([]string{"o1"}, []string{"o0"})
	h.start("o0")
	h.Await("/healthz", "o0")
	h.wait(3)
	h.wantRefusal("o1", "o1 has the only copy of 1")
}

func TestCanStopSparesNoOriginThatNobodyHears(t *testing.T) {
	h := fansOpen(t, fansSetup{links: 2})
	h.awaitLeave("o1")
	h.kill("o1")
	h.wantRefusal("o1", "may have the only copy")
	rig.Eventually(t, func() error {
		_, err := h.command(node.OperatorFolder, "can-stop", "--without=", "--without=o1", "o1")
		return err
	})
}

func TestCanStopSeesThatSomeFansReachNoOtherEdge(t *testing.T) {
	h := fansOpen(t, fansSetup{edges: 2, links: 2})
	h.film("main")
	h.until(3)
	h.seat(2, "main")
	h.wait(2)
	h.noRoute = h.venue.Edges[1].Public
	stranded := h.seat(2, "main")
	h.wait(3)
	from := h.now()
	h.wantRefusal("e0", "kestrel drain e0")
	h.mustRun("drain", "e0")
	for range 3 {
		h.wait(3)
		h.wantRefusal("e0", "e0 is not safe to stop")
	}
	h.wantNoStall(stranded, from)
}
