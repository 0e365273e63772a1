package install

import (
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/venue"
)

func TestNodesAreAddedMovedAndRemovedWhileFansWatch(t *testing.T) {
	h := install(t)
	c, v := h.fill(), h.venue
	c.stalls()

	t.Log("a new origin restarts only the origins")
	o2 := h.add("o2")
	v.Origins = append(v.Origins, venue.Origin{Name: o2.name, Address: o2.at(7200), Ops: o2.at(opsPort)})
	h.wantRestarts([]string{"o0", "o1", "o2"}, func() { h.apply() })

	t.Log("two controllers do not move at once")
	stay := slices.Clone(v.Controllers)
	c3, o3 := h.add("c3"), h.add("o3")
	v.Controllers[1], v.Controllers[2] = o3.controller("c1"), c3.controller("c2")
	h.wantRestarts(nil, func() { h.wantRefusal(h.start(), "Move one controller in each run") })

	t.Log("a controller does not take the machine that another is leaving")
	v.Controllers[1] = h.hosts["c2"].controller("c1")
	h.wantRestarts(nil, func() { h.wantRefusal(h.start(), "c1 would take over the disk of c2") })
	v.Controllers[1] = stay[1]

	t.Log("an origin does not leave a disk that nobody can compare with the others")
	v.Origins[0].Address, v.Origins[0].Ops = o3.at(7200), o3.at(opsPort)
	h.hosts["o0"].shell("systemctl stop kestrel@origin")
	h.wantRestarts(nil, func() {
		h.wantRefusal(h.start(), "may have the only copy of a replay", "systemctl disable kestrel@origin")
	})
	h.hosts["o0"].shell("systemctl start kestrel@origin")

	t.Log("a controller and an origin move to new machines")
	h.wantRestarts([]string{"c2", "c3", "o0", "o3"}, func() { h.apply() })
	for _, name := range []string{"c2", "o0"} {
		if state := h.hosts[name].property("ActiveState") + " " + h.hosts[name].property("UnitFileState"); state != "inactive disabled" {
			t.Errorf("on its last machine %s is %s", name, state)
		}
	}
	c.wantNoStall()

	t.Log("other ports restart nothing")
	c.stop() // it cuts at the first addresses
	for i := range 3 {
		for _, address := range []*string{&v.Controllers[i].Address, &v.Controllers[i].Peer, &v.Controllers[i].Console, &v.Origins[i].Address, &v.Links[i].Address} {
			*address = strings.Replace(*address, ":7", ":8", 1)
		}
	}
	v.WitnessPort++
	h.wantRestarts(nil, func() { h.apply() })
	c.wantNoStall()

	t.Log("the last of the first origins leaves, and the controllers can each be spared")
	v.Origins = slices.Delete(v.Origins, 1, 2)
	h.wantRestarts([]string{"c0", "c1", "c3", "o2", "o3"}, func() { h.apply("restart=controllers") })
	h.hosts["o1"].shell("systemctl disable --now kestrel@origin")
	c.wantNoStall()
	c.wantEveryReplay()
}
