package cluster

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

// Venue has the default settings, the controllers c0..., the origins o0 and o1, and the links L0..., all on ports that no
// other test will take.
func Venue(t testing.TB, controllers, links int, linkKbps plan.Kbps) *venue.Venue {
	v, free := venue.Default(), func() string { return freeport.Address(t) }
	for i := range controllers {
		v.Controllers = append(v.Controllers, venue.Controller{Name: fmt.Sprint("c", i), Address: free(), Peer: free(), Console: free(), Ops: free()})
	}
	v.Origins = []venue.Origin{{Name: "o0", Address: free(), Ops: free()}, {Name: "o1", Address: free(), Ops: free()}}
	for range links {
		AddLink(t, v, linkKbps)
	}
	return v
}

// AddLink lists one more link in a venue.
func AddLink(t testing.TB, v *venue.Venue, kbps plan.Kbps) {
	id := plan.LinkID(len(v.Links))
	v.Links = append(v.Links, venue.Link{
		Name: fmt.Sprint("L", id), ID: id, Kbps: kbps, Public: freeport.Address(t), Address: freeport.Address(t), Ops: freeport.Address(t),
	})
}

// EdgeVenue is Venue, but its links are shared by the edges e0... A client is on a link if it dials from PhoneAddress.
func EdgeVenue(t testing.TB, controllers, edges, links int, linkKbps plan.Kbps) *venue.Venue {
	v := Venue(t, controllers, 0, 0)
	for range edges {
		AddEdge(t, v)
	}
	for id := range plan.LinkID(links) {
		subnet := netip.PrefixFrom(PhoneAddress(id, 0), 32-phoneBits).Masked()
		v.Links = append(v.Links, venue.Link{Name: fmt.Sprint("L", id), ID: id, Kbps: linkKbps, Subnets: []string{subnet.String()}})
	}
	return v
}

// AddEdge lists one more edge in a venue.
func AddEdge(t testing.TB, v *venue.Venue) {
	id := plan.EdgeID(len(v.Edges))
	v.Edges = append(v.Edges, venue.Edge{Name: fmt.Sprint("e", id), ID: id, Public: freeport.Address(t), Address: freeport.Address(t), Ops: freeport.Address(t)})
}

// phoneBits leaves room on loopback for 4,000 links of 4,000 phones each.
const phoneBits = 12

// PhoneAddress is that of one phone on one link of an EdgeVenue. L0 has 127.1.0.0/20, and L1 has 127.1.16.0/20.
func PhoneAddress(link plan.LinkID, phone int) netip.Addr {
	n := 1<<16 + int(link)<<phoneBits + 1 + phone
	return netip.AddrFrom4([4]byte{127, byte(n >> 16), byte(n >> 8), byte(n)})
}
