package fans

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/locations"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/cluster"
)

// awaitGrants waits until the links that have grants are some, with so much each.
func (h *fansHall) awaitGrants(when string, want map[string]plan.Kbps) {
	h.t.Helper()
	got := map[string]plan.Kbps{}
	for until := h.now() + 20; !maps.Equal(got, want); h.wait(0.5) {
		if h.now() > until {
			h.t.Fatalf("%s the grants are %v, not %v", when, got, want)
		}
		last := map[[2]string]fansRecord{}
		for _, s := range h.records("e", "slot") {
			if s.T > h.now()-1.5 {
				last[[2]string{s.Link, s.Edge}] = s
			}
			if s.GrantedAir > 0.8 {
				h.t.Fatalf("%s: %+v is over the radio's time", when, s)
			}
		}
		clear(got)
		for _, s := range last {
			if s.Granted > 0 {
				got[s.Link] += s.Granted
			}
		}
	}
}

//suite:test cores=1.3
func TestPhonesPlayOnAsTheLocatorMovesThemAndEdgesRestartWithoutIt(t *testing.T) {
	h := fansOpen(t, fansSetup{edges: 2, links: 4, linkKbps: 100_000, ladder: plan.Ladder{200, 600}, edit: func(v *venue.Venue) {
		v.WiFi.Subnets = []string{"127.1.0.0/16"}
		for i := range v.Links {
			v.Links[i].Subnets, v.Links[i].Air, v.Links[i].Aliases = nil, 0.8, []string{fmt.Sprint("02:00:00:00:0a:0", i)}
		}
	}})
	folder, err := node.Open(h.path(node.LocatorFolder), "")
	rig.Must(t, err)
	locator := locations.NewClient(folder)
	h.film("main")
	h.until(3)
	var fans []*fansPhone
	var leases []locations.Station
	for i := range 4 {
		fans = append(fans, h.phone("L0"))
		fans[i].tap("main")
		leases = append(leases, locations.Station{Address: cluster.PhoneAddress(0, int(h.tickets.Load())).String(), MAC: fmt.Sprint("0600.0000.000", i)})
	}
	move := func(radios ...int) {
		var stations []locations.Station
		for i, radio := range radios {
			stations = append(stations, locations.Station{MAC: fmt.Sprint("06:00:00:00:00:0", i), Radio: fmt.Sprint("02-00-00-00-0A-0", radio)})
		}
		rig.Must(t, locator.Tell(h.ctx, stations))
	}
	h.awaitGrants("before any news", map[string]plan.Kbps{"unlocated": 2400})
	from := h.now()

	rig.Must(t, locator.Tell(h.ctx, leases))
	move(0, 0, 0, 0)
	h.awaitGrants("on one radio", map[string]plan.Kbps{"L0": 2400})
	move(0, 1, 2, 3)
	h.awaitGrants("after roams within an edge and between edges", map[string]plan.Kbps{"L0": 600, "L1": 600, "L2": 600, "L3": 600})
	err = locator.Tell(h.ctx, []locations.Station{{Address: leases[0].Address, Radio: "car-park"}})
	if !errors.Is(err, locations.ErrRefused) || !strings.Contains(err.Error(), `"car-park" is neither`) {
		t.Errorf("a radio that is not listed gives %v", err)
	}
	want := map[string]plan.Kbps{"unlocated": 600, "L1": 600, "L2": 600, "L3": 600}
	h.awaitGrants("after a roam off the list", want)
	h.wantNoStall(fans, from)

	h.kill("e0")
	h.start("e0")
	h.AwaitReady("e0")
	h.wait(3)
	h.kill("e1")
	h.wait(2)
	h.awaitGrants("at an edge that the locator has told nothing", want)
	h.verdict()
}

func TestFansFollowTheirSubnetToAnotherLinkAtAReload(t *testing.T) {
	h := fansOpen(t, fansSetup{edges: 2, links: 4, ladder: plan.Ladder{200, 600}})
	h.film("main")
	h.until(3)
	for range 4 {
		h.phone("L3").tap("main")
	}
	h.awaitGrants("at first", map[string]plan.Kbps{"L3": 2400})
	links := h.venue.Links
	links[1].Subnets, h.venue.Links = append(links[1].Subnets, links[3].Subnets...), links[:3]
	h.saveVenues()
	h.signal(syscall.SIGHUP, h.Running()...)
	h.awaitGrants("after the reload", map[string]plan.Kbps{"L1": 2400})
}
