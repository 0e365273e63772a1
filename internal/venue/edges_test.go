package venue

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const onEdges = `
controllers: [{name: c0, address: "a:1"}]
origins: [{name: o0, address: "a:2"}]
edges:
  - {name: e1, id: 1, public: "b:443"}
  - {name: e0, id: 0, public: "a:443"}
links:
  - {name: north, id: 0, kbps: 300000, subnets: [10.20.0.0/22, "2001:db8:1::/64"]}
  - {name: box, id: 1, kbps: 300000, subnets: [10.20.1.7]}
  - {name: cellular, id: 2, kbps: 300000, subnets: [0.0.0.0/0]}
  - {name: annex, id: 9, kbps: 300000, public: "annex:443"}
`

func TestALinkFollowsFromThePhonesAddress(t *testing.T) {
	v, err := Parse([]byte(onEdges))
	if err != nil {
		t.Fatal(err)
	}
	const none = 99
	for address, want := range map[string]plan.LinkID{
		"10.20.3.255": 0, "::ffff:10.20.0.1": 0, "2001:db8:1::5%wlan0": 0, "10.20.1.7": 1, "10.20.4.0": 2, "2001:db8:2::5": none,
	} {
		if got, found := v.Addresses().NetworkOf(netip.MustParseAddr(address)); found != (want != none) || found && got.Link != want {
			t.Errorf("%s is on link %d (%v), want %d", address, got.Link, found, want)
		}
	}
	if top := v.Topology(); !slices.Equal(top.Edges(), []plan.EdgeID{0, 1, 9}) || !top.MayServe(1, 0) || top.MayServe(9, 0) || top.MayServe(0, 9) {
		t.Errorf("the topology is %+v", top)
	}
}

func TestMistakesInEdgesAndSubnetsAreNamed(t *testing.T) {
	for _, c := range []struct{ good, bad, want string }{
		{"10.20.0.0/22", "10.20.1.0/22", `links[0].subnets[0]: is "10.20.1.0/22", which is an address inside a subnet: write "10.20.0.0/22"`},
		{"10.20.0.0/22", "10.20.0.0/255.255.252.0", "links[0].subnets[0]: is"},
		{"10.20.1.7", "10.20.0.0/22", `links[1].subnets[0]: is "10.20.0.0/22", and so is links[0].subnets[0]`},
		{", subnets: [10.20.1.7]", "", "links[1].subnets: is missing"},
		{"subnets: [10.20.1.7]", `subnets: [10.20.1.7], public: "c:443"`, "links[1].subnets: leaves the link to the edges"},
		{"name: e1, id: 1", "name: e1, id: 0", `edges[1].id: is "0", and so is edges[0].id`},
		{"name: e1, id: 1", "name: e1, id: 9", "links[3].id: is 9, and so is edges[0].id"},
		{"name: e1", "name: north", `links[0].name: is "north", and so is edges[0].name`},
	} {
		if _, err := Parse([]byte(strings.Replace(onEdges, c.good, c.bad, 1))); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %q: got %v, want %s", c.bad, err, c.want)
		}
	}
}
