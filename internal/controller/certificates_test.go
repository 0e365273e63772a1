package controller_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

// expire signs the certificates in these folders again, to have run out a minute ago.
func (h *hall) expire(root string, names ...string) { h.expireFile("node.pem", root, names...) }

func (h *hall) expireFile(base, root string, names ...string) {
	for _, name := range names {
		rig.Expire(h.t, filepath.Join(h.dir, name), base, root, time.Now().Add(-time.Minute))
	}
}

// withConsoles gives a hall what awaitStatus needs.
func withConsoles(t testing.TB) func(*venue.Venue) {
	return func(v *venue.Venue) {
		v.Origins[0].Address = freeport.Address(t)
		for i := range v.Controllers {
			v.Controllers[i].Console = freeport.Address(t)
		}
	}
}

// awaitStatus returns once `kestrel status` would print this, or fail with it.
func (h *hall) awaitStatus(text string) {
	h.t.Helper()
	client := h.Operator()
	defer client.Close()
	h.await(fmt.Sprintf("the status says %q", text), func() bool {
		var printed strings.Builder
		status, err := client.Status(h.t.Context())
		h.must(status.Print(&printed, false))
		return strings.Contains(fmt.Sprint(err, printed.String()), text)
	})
}

func TestExpiredCertificatesAreNamedAndAReloadMendsThem(t *testing.T) {
	t.Parallel()
	h := newHall(t, 3, 3, 30, withConsoles(t)).open()

	h.links[0].stop()
	h.expire("node", "L0")
	h.links[0] = startLink(t, filepath.Join(h.dir, "L0"), h.crowd)
	h.awaitStatus("WARNING: L0's certificate expired")
	h.awaitReady(h.names()...)

	h.links[2].stop()
	h.expireFile("public.pem", "node", "L2") // which root signs it is nothing to a controller
	h.links[2] = startLink(t, filepath.Join(h.dir, "L2"), h.crowd)
	h.awaitStatus("WARNING: L2 has a certificate that is outside its dates")

	h.expire("node", node.OperatorFolder)
	h.awaitStatus("operator's certificate expired")

	h.kill(h.names()...)
	h.expire("controller", h.names()...)
	h.start(h.names()...)
	h.awaitWaiting("c0", "c0's certificate expired")
	h.awaitWaiting("c0", "c1's certificate expired")
	h.awaitStatus("c2's certificate expired")
	h.await("a link says why it has no plans", func() bool {
		return strings.Contains(fmt.Sprint(h.links[1].node.Ready()), "c0's certificate expired")
	})
	h.await("every controller has logged it", func() bool {
		return !slices.ContainsFunc(h.names(), func(name string) bool {
			return !strings.Contains(h.Log(name), "renew with kestrel init")
		})
	})

	h.Init()
	h.signal(syscall.SIGHUP, h.names()...)
	h.must(h.links[0].node.Reload())
	h.awaitReady(h.names()...)
	h.awaitPlans() // and the hall checks at its end that none was lost
	h.awaitStatus("leads epoch")
}

func TestTheStoreKeepsTheOldKeysWhenAReloadRefusesTheNew(t *testing.T) {
	h := smallHall(t, 3).open()
	h.expire("controller", h.names()...)
	h.signal(syscall.SIGHUP, h.names()...)
	for _, name := range h.names() {
		h.await(name+" refuses the keys", func() bool {
			return strings.Contains(h.Log(name), "keeping the old keys")
		})
	}
	h.pause(h.names()...)
	time.Sleep(3 * time.Second) // so that the replicas give up their connections, and must dial again
	h.signal(syscall.SIGCONT, h.names()...)
	h.awaitPlans()
	h.kill(h.leader())
	h.awaitPlans()
}
