package fans

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/controller/store"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/internal/witness"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

// onThreeServers gives each controller a machine of its own, and the encoder a fourth. The other nodes share the controllers'.
func onThreeServers(t *testing.T, v *venue.Venue) {
	for i, c := range v.Controllers {
		v.Controllers[i].Address = fmt.Sprint("127.0.0.", 10+i) + venue.PortOf(c.Address)
	}
	v.Feeds = []venue.Feed{{Name: "main", Host: "127.0.0.13", Source: "pattern"}}
	v.WitnessPort = int(netip.MustParseAddrPort(freeport.Address(t)).Port())
}

// startEncodersMachine films, and runs the witness that a real encoder has beside it.
func (h *fansHall) startEncodersMachine() (stop func()) {
	n, err := node.Open(h.path(node.EncoderFolder), "")
	rig.Must(h.t, err)
	ctx, cancel := context.WithCancel(h.ctx)
	ended, camera := make(chan struct{}), h.film("main")
	h.work.Go(func() {
		defer close(ended)
		_ = n.Run(ctx, witness.Beside(func(ctx context.Context, _ *node.Node) error { <-ctx.Done(); return nil }))
	})
	return func() { cancel(); camera.stop(); <-ended }
}

// docs/controllers.md: after a power cut, two servers of three give fans a picture within 10 s with nobody there, and plans within 30 at an operator's word.
// The third had an origin too. Package controller has the same with unsynced writes lost, and with disks that must not be trusted.
func TestTwoServersOfThreeReturnFromAPowerCut(t *testing.T) {
	h := fansOpen(t, fansSetup{edges: 3, links: 6, linkKbps: 6000, edit: func(v *venue.Venue) { onThreeServers(t, v) }})
	stopEncoder := h.startEncodersMachine()
	h.until(3)
	fans := h.seat(12, "main")
	h.until(9)

	over := h.trouble("controllers")
	stopEncoder()
	h.kill(slices.Concat(h.names('c'), h.names('o'), h.names('e'))...)
	for _, name := range h.names('c') {
		h.reboot(name)
	}
	h.wait(5)
	back := h.now()
	h.start("c1", "o1", "e1", "c2", "e2")
	h.startEncodersMachine()
	fans = append(fans, h.seat(6, "main")...)

	all := func(holds func(fansPlayed) bool) func() bool {
		return func() bool {
			return !slices.ContainsFunc(fans, func(p *fansPhone) bool {
				viewings := p.history()
				return !slices.ContainsFunc(viewings[len(viewings)-1].parts, func(part fansPlayed) bool { return part.source.run == 2 && holds(part) })
			})
		}
	}
	h.within(back+10-h.now(), "P12", "every fan has a picture", all(func(fansPlayed) bool { return true }))
	rig.Must(t, store.Overrule(h.path("c1", node.DataFolder)))
	h.within(back+30-h.now(), "P12", "every fan is above the lowest rung", all(func(part fansPlayed) bool { return part.source.rung > 0 }))
	over()
	h.judgeControl(h.records("c", "plan"))
	h.verdict()
}
