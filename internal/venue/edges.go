package venue

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strconv"

	"github.com/gaissmai/bart"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/topology"
)

// Edge is a server that phones dial.
type Edge struct {
	Name    string      `yaml:"name"`
	ID      plan.EdgeID `yaml:"id"`
	Public  string      `yaml:"public"`            // phones dial it
	Address string      `yaml:"address,omitempty"` // other edges dial it
	Ops     string      `yaml:"ops,omitempty"`
}

// Link is one bottleneck between the edges and some phones. It has either Subnets, and any of the venue's Edges may then send on
// it, or a Public address, which makes it an edge too, of that one link.
type Link struct {
	Name    string      `yaml:"name"`
	ID      plan.LinkID `yaml:"id"`
	Kbps    plan.Kbps   `yaml:"kbps"`                   // on the wire
	Subnets []string    `yaml:"subnets,omitempty,flow"` // the addresses of its phones
	Public  string      `yaml:"public,omitempty"`
	Address string      `yaml:"address,omitempty"`
	Ops     string      `yaml:"ops,omitempty"`
}

// Shared tells whether the link is served by the venue's Edges.
func (l Link) Shared() bool { return len(l.Subnets) > 0 }

// AllEdges lists the Edges, and then the links that are edges of their own.
func (v *Venue) AllEdges() []Edge {
	all := slices.Clone(v.Edges)
	for _, l := range v.Links {
		if !l.Shared() {
			all = append(all, Edge{Name: l.Name, ID: plan.EdgeID(l.ID), Public: l.Public, Address: l.Address, Ops: l.Ops})
		}
	}
	return all
}

// Edge finds one of AllEdges by name.
func (v *Venue) Edge(name string) (Edge, bool) {
	return find(v.AllEdges(), func(e Edge) bool { return e.Name == name })
}

// LinkName is empty for a link that is not listed.
func (v *Venue) LinkName(id plan.LinkID) string {
	link, _ := find(v.Links, func(l Link) bool { return l.ID == id })
	return link.Name
}

// Tree lists the edges that relay video, by their places in the tree. One with no address for the others stays out of it.
func (v *Venue) Tree() []Edge {
	tree := slices.DeleteFunc(v.AllEdges(), func(e Edge) bool { return e.Address == "" })
	slices.SortFunc(tree, func(a, b Edge) int { return cmp.Compare(a.ID, b.ID) })
	return tree
}

// Topology says which edges may send on each link. It is made anew by each call.
func (v *Venue) Topology() *topology.Topology {
	var edges []plan.EdgeID
	for _, e := range v.Edges {
		edges = append(edges, e.ID)
	}
	slices.Sort(edges)
	links := make([]topology.Link, len(v.Links))
	for i, l := range v.Links {
		if links[i] = topology.Own(l.ID, l.Kbps); l.Shared() {
			links[i].Edges, links[i].Shared = edges, true
		}
	}
	return topology.New(links...)
}

// Subnets tells the link that a phone's packets cross from its address. It does not change, and is safe for concurrent use.
type Subnets struct{ table bart.Table[plan.LinkID] }

// Subnets is made anew by each call.
func (v *Venue) Subnets() *Subnets {
	s := &Subnets{}
	for _, l := range v.Links {
		for _, text := range l.Subnets {
			if subnet, err := parseSubnet(text); err == nil { // Validate reports the others
				s.table.Insert(subnet, l.ID)
			}
		}
	}
	return s
}

// LinkOf goes by the narrowest subnet that has the address.
func (s *Subnets) LinkOf(phone netip.Addr) (plan.LinkID, bool) {
	return s.table.Lookup(phone.Unmap().WithZone(""))
}

// parseSubnet also takes a single address.
func parseSubnet(text string) (netip.Prefix, error) {
	if address, err := netip.ParseAddr(text); err == nil {
		text = fmt.Sprintf("%s/%d", text, address.BitLen())
	}
	subnet, err := netip.ParsePrefix(text)
	switch {
	case err != nil || subnet.Addr().Is4In6():
		return subnet, fmt.Errorf("is %q, want a subnet such as 10.20.4.0/22 or 2001:db8:4::/64", text)
	case subnet != subnet.Masked():
		return subnet, fmt.Errorf("is %q, which is an address inside a subnet: write %q if that subnet is meant", text, subnet.Masked())
	}
	return subnet, nil
}

// checkEdgesAndLinks goes on from the names and the addresses that the other nodes have taken.
func (m *mistakes) checkEdgesAndLinks(v *Venue, names, addresses taken) {
	edgeIDs, linkIDs, subnets := taken{}, taken{}, taken{}
	checkAddresses := func(key, public, address, ops string) {
		m.checkAddress(key+"public", public, addresses)
		m.checkOptionalAddress(key+"address", address, addresses)
		m.checkOptionalAddress(key+"ops", ops, addresses)
	}
	for i, e := range v.Edges {
		key := fmt.Sprintf("edges[%d].", i)
		m.checkName(key+"name", e.Name, names)
		m.claim(key+"id", strconv.Itoa(int(e.ID)), edgeIDs)
		checkAddresses(key, e.Public, e.Address, e.Ops)
	}
	if len(v.Links) == 0 {
		m.add("links", "has none, want at least one")
	} else if len(v.Edges) > 0 && !slices.ContainsFunc(v.Links, Link.Shared) {
		m.add("edges", "would serve nothing, since no link has subnets")
	}
	for i, l := range v.Links {
		key, id := fmt.Sprintf("links[%d].", i), strconv.Itoa(int(l.ID))
		m.checkName(key+"name", l.Name, names)
		m.claim(key+"id", id, linkIDs)
		m.checkRate(key+"kbps", l.Kbps)
		switch {
		case l.Shared():
			m.checkSharedLink(key, l, len(v.Edges), subnets)
		case l.Public == "" && len(v.Edges) > 0:
			m.add(key+"subnets", "is missing, want the addresses of the link's phones, such as [10.20.4.0/22]")
		case edgeIDs[id] != "":
			m.add(key+"id", "is %s, and so is %s, but a link with a public address is an edge too", id, edgeIDs[id])
		default:
			checkAddresses(key, l.Public, l.Address, l.Ops)
		}
	}
}

func (m *mistakes) checkSharedLink(key string, l Link, edges int, subnets taken) {
	if edges == 0 {
		m.add(key+"subnets", "needs servers under edges, and there are none")
	}
	if cmp.Or(l.Public, l.Address, l.Ops) != "" {
		m.add(key+"subnets", "leaves the link to the edges, so it can have no public, address or ops of its own")
	}
	for i, text := range l.Subnets {
		key := fmt.Sprintf("%ssubnets[%d]", key, i)
		if subnet, err := parseSubnet(text); err != nil {
			m.add(key, "%v", err)
		} else {
			m.claim(key, subnet.String(), subnets)
		}
	}
}
