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
	// Kbps is the most that it can send, or 0 if that is not known. It is only for telling whether a room can be spared.
	Kbps plan.Kbps `yaml:"kbps,omitempty"`
}

// Link is one bottleneck between the edges and some phones. It has either Subnets or Air, and any of the venue's Edges may then send on
// it, or a Public address, which makes it an edge too, of that one link.
type Link struct {
	Name    string      `yaml:"name"`
	ID      plan.LinkID `yaml:"id"`
	Kbps    plan.Kbps   `yaml:"kbps"`                   // on the wire
	Subnets []string    `yaml:"subnets,omitempty,flow"` // the addresses of its phones
	// Senders is how many edges, or cores of one, send on a link with Subnets at a time. Zero leaves that to its rate.
	Senders int `yaml:"senders,omitempty"`
	// Air makes it a radio, and is the share of all time in which that can send. Aliases are what the Wi-Fi calls it, such as its BSSIDs.
	Air     float64  `yaml:"air,omitempty"`
	Aliases []string `yaml:"aliases,omitempty,flow"`
	Public  string   `yaml:"public,omitempty"`
	Address string   `yaml:"address,omitempty"`
	Ops     string   `yaml:"ops,omitempty"`
}

// Shared tells whether the link is served by the venue's Edges.
func (l Link) Shared() bool { return len(l.Subnets) > 0 || l.IsRadio() }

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

// LinkName is empty for a link that is not listed, such as a shard: see topology.Whole.
func (v *Venue) LinkName(id plan.LinkID) string {
	if id > topology.MaxWiFiLinkID && len(v.WiFi.Subnets) > 0 {
		return topology.UnlocatedName
	}
	link, _ := find(v.Links, func(l Link) bool { return l.ID == id })
	return link.Name
}

// Relays lists the edges that relay video, by ID. One with no address for the others does not.
func (v *Venue) Relays() []Edge {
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
			links[i].Edges, links[i].Shared, links[i].Air = edges, true, plan.AirFrom(l.Air)
		}
		links[i].Senders = l.senders()
	}
	rooms := make([][]plan.EdgeID, len(v.Rooms))
	for i, r := range v.Rooms {
		rooms[i] = v.edgesIn(r)
		for j, l := range v.Links {
			if r.isNear(l) {
				links[j].Near = append(links[j].Near, rooms[i]...)
			}
		}
	}
	return topology.New(links...).InRooms(rooms...)
}

// Addresses tells which link an address stands for. It does not change, and is safe for concurrent use.
type Addresses struct {
	Radios  Radios
	subnets bart.Table[Network]
}

// Network is what a phone's address says of its link.
type Network struct {
	Link plan.LinkID
	// WiFi says that it is on one of the radios. Link then means nothing.
	WiFi bool
}

// Addresses is made anew by each call.
func (v *Venue) Addresses() *Addresses {
	a := &Addresses{Radios: v.radios()}
	insert := func(subnets []string, network Network) {
		for _, text := range subnets {
			if subnet, err := parseSubnet(text); err == nil { // Validate reports the others
				a.subnets.Insert(subnet, network)
			}
		}
	}
	for _, l := range v.Links {
		insert(l.Subnets, Network{Link: l.ID})
	}
	insert(v.WiFi.Subnets, Network{WiFi: true})
	return a
}

// NetworkOf goes by the narrowest subnet that has the address.
func (a *Addresses) NetworkOf(phone netip.Addr) (Network, bool) {
	return a.subnets.Lookup(phone.Unmap().WithZone(""))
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
		m.checkOps(key+"ops", ops, addresses)
	}
	for i, e := range v.Edges {
		key := fmt.Sprintf("edges[%d].", i)
		m.checkName(key+"name", e.Name, names)
		m.claim(key+"id", strconv.Itoa(int(e.ID)), edgeIDs)
		checkAddresses(key, e.Public, e.Address, e.Ops)
		m.checkRate(key+"kbps", e.Kbps)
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
		m.checkSenders(key+"senders", l)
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
	m.checkWiFi(v, subnets)
	if key := names[LocatorName]; key != "" && len(v.WiFi.Subnets) > 0 {
		m.add(key, "is %q, which is the locator's in a venue with radios", LocatorName)
	}
}

func (m *mistakes) checkSenders(key string, l Link) {
	if m.checkRange(key, l.Senders, 0, topology.MaxShards); l.Senders > 1 && len(l.Subnets) == 0 {
		m.add(key, "is %d, but only a link with subnets can have several", l.Senders)
	}
}

func (m *mistakes) checkSharedLink(key string, l Link, edges int, subnets taken) {
	cause := key + "subnets"
	if l.IsRadio() {
		cause = key + "air"
	}
	if edges == 0 {
		m.add(cause, "needs servers under edges, and there are none")
	}
	if cmp.Or(l.Public, l.Address, l.Ops) != "" {
		m.add(cause, "leaves the link to the edges, so it can have no public, address or ops of its own")
	}
	m.checkSubnets(key, l.Subnets, subnets)
}

func (m *mistakes) checkSubnets(key string, texts []string, subnets taken) {
	for i, text := range texts {
		key := fmt.Sprintf("%ssubnets[%d]", key, i)
		if subnet, err := parseSubnet(text); err != nil {
			m.add(key, "%v", err)
		} else {
			m.claim(key, subnet.String(), subnets)
		}
	}
}
