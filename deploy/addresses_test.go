package deploy

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

// watched is an installed venue with a few fans, and room for all at the top rung.
func watched(t *testing.T) *hall {
	h := install(t)
	for seat := range 3 {
		h.seat(h.Ticket(seat), seat, (seat+1)%3)
	}
	h.wantPlaying(t, 1)
	return h
}

// reloadAll applies the venue file as the playbook does a change of addresses.
func (h *hall) reloadAll() {
	h.init("--keep-certificates")
	h.Signal(syscall.SIGHUP, h.Running()...)
	rig.Must(h.t, h.camera.Reload())
}

// awaitSpare shows that the others hear all that these nodes serve.
func (h *hall) awaitSpare(names ...string) {
	h.t.Helper()
	for _, name := range names {
		rig.Eventually(h.t, func() error {
			if out, err := h.Command(context.Background(), node.OperatorFolder, strings.Fields("can-stop "+name)...).CombinedOutput(); err != nil {
				return fmt.Errorf("can-stop %s: %s", name, out)
			}
			return nil
		})
	}
}

func (h *hall) awaitSaved(replay string, o venue.Origin) {
	h.t.Helper()
	client := ingest.New(&venue.Venue{Origins: []venue.Origin{o}}, h.keys(node.OperatorFolder).ClientTLS(trust.Origin))
	defer client.Close()
	rig.Eventually(h.t, func() error {
		held, err := client.Feeds(h.t.Context())
		if !slices.ContainsFunc(held, func(s ingest.Status) bool { return s.Saved && s.Name == replay }) {
			return fmt.Errorf("%s has not saved %s: %w", o.Name, replay, err)
		}
		return nil
	})
}

func TestAReloadChangesEveryPortWhileFansWatch(t *testing.T) {
	h := watched(t)
	var old []string
	change := func(addresses ...*string) {
		for _, address := range addresses {
			old, *address = append(old, *address), freeport.Address(t)
		}
	}
	for i := range 3 {
		c := &h.venue.Controllers[i]
		change(&c.Address, &c.Peer, &c.Console, &h.venue.Links[i].Address)
	}
	change(&h.venue.Origins[0].Address, &h.venue.Origins[1].Address)
	h.reloadAll()
	h.awaitSpare("c0", "c1", "o0", "o1")
	h.seat(h.Ticket(3), 0)
	h.wantPlaying(t, 1)
	for _, address := range old {
		if conn, err := net.Dial("tcp", address); err == nil {
			conn.Close()
			t.Errorf("%s has left the venue file, and is still open", address)
		}
	}

	t.Log("the others dial a restarted controller and a wiped origin at their new ports")
	h.kestrel("replay", "main", "goal", "--seconds=4", "--dir", "hall/operator")
	h.awaitSaved("goal", h.venue.Origins[0])
	rig.Must(t, h.Stop(syscall.SIGTERM, "c0", "o1"))
	h.Wipe("o1")
	h.Start("c0", "o1")
	h.awaitSaved("goal", h.venue.Origins[1])
	h.awaitSpare("c1", "o0")

	t.Log("a controller still proves its disk, and so needs no third")
	rig.Must(t, h.Stop(syscall.SIGTERM, "c2"))
	h.AwaitReady("c0", "c1")
	rig.Must(t, h.Stop(syscall.SIGTERM, "c1"))
	h.Start("c1")
	h.AwaitReady("c0", "c1")
}

func TestAControllerIsHeardUnderAnotherHostOfItsMachine(t *testing.T) {
	h := watched(t)
	c := &h.venue.Controllers[0]
	for _, address := range []*string{&c.Address, &c.Peer, &c.Console} {
		*address = "127.0.0.2" + venue.PortOf(*address)
	}
	h.reloadAll()
	rig.Eventually(t, func() error {
		if !strings.Contains(h.log("c0"), "reloaded") || !strings.Contains(h.log("c2"), "reloaded") {
			return errors.New("they have not reloaded")
		}
		return nil
	})
	h.awaitSpare("c1")
}

func TestAControllerAndAnOriginMoveToAnotherMachineWhileFansWatch(t *testing.T) {
	h := watched(t)
	h.kestrel("replay", "main", "goal", "--seconds=4", "--dir", "hall/operator")
	h.awaitSpare("c2", "o1")
	h.kestrel("drain", "L2", "--dir", "hall/operator")
	leftBehind := h.keys("c2").ClientTLS(trust.Controller)
	rig.Must(t, h.Stop(syscall.SIGTERM, "c2", "o1"))
	h.Reboot("c2")
	h.Wipe("c2")
	h.Wipe("o1")
	c := &h.venue.Controllers[2]
	for _, address := range []*string{&c.Address, &c.Peer, &c.Console, &h.venue.Origins[1].Address} {
		*address = "127.0.0.2" + venue.PortOf(*address)
	}
	h.reloadAll()
	h.Start("c2", "o1")
	h.awaitSaved("goal", h.venue.Origins[1])
	h.awaitSpare("c0 o0 --without=L2")
	if status, answer := ask(leftBehind, http.MethodPost, "https://"+h.venue.Controllers[1].Peer+"/raft", ""); !strings.Contains(answer, "c2 on another machine") {
		t.Errorf("a process on c2's old machine is answered %d %q", status, answer)
	}

	t.Log("those that have moved carry the venue")
	rig.Must(t, h.Stop(syscall.SIGTERM, "c0", "o0"))
	h.AwaitReady("c1", "c2")
	h.wantPlaying(t, 1)
	if drain := h.status().Links[2].Drain; drain == nil || !*drain {
		t.Error("the drain is lost")
	}
}

func TestAReloadToAPortThatIsTakenChangesNothing(t *testing.T) {
	h := watched(t)
	was := h.venue.Controllers[0]
	h.venue.Controllers[0].Address, h.venue.Controllers[0].Console = freeport.Address(t), freeport.Address(t)
	taken, err := net.Listen("tcp", h.venue.Controllers[0].Console)
	rig.Must(t, err)
	defer taken.Close()
	h.init("--keep-certificates")
	h.Signal(syscall.SIGHUP, "c0")
	rig.Eventually(t, func() error {
		if !strings.Contains(h.log("c0"), "address already in use") {
			return errors.New("c0 does not say why it keeps its venue file")
		}
		return nil
	})
	for address, want := range map[string]bool{was.Address: true, was.Console: true, h.venue.Controllers[0].Address: false} {
		conn, err := net.Dial("tcp", address)
		if (err == nil) != want {
			t.Errorf("dialling %s: %v", address, err)
		}
		if err == nil {
			conn.Close()
		}
	}
}
