package emulate

import (
	"errors"
	"fmt"
	"math/bits"
	"net"
	"net/netip"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// AddSharedWire adds a link on which any of the edges can reach the phones of a subnet, from a port.
//
// The link is the same shaped veth as one that has a host to itself, but its near end is in no edge's namespace. Each edge has a
// macvlan on that end, which hands a packet to the link's shaper within the sender's own call. So the edges share the link's rate, its
// paths' ceilings and its count, links share no lock, and a packet takes no more hops than on a link of one host.
func (n *Network) AddSharedWire(edges []*Host, phones netip.Prefix, port uint16, rate plan.Kbps, air Air) (*Wire, error) {
	return n.AddSharedWireOn(n.here(), edges, phones, port, rate, air)
}

// AddSharedWireOn adds a shared wire on any machine of a Span, which must have none of the edges. It is nil if that is another.
// Backhaul stands in for the edges there, so a full wire queues and then drops, and holds no socket back.
func (n *Network) AddSharedWireOn(machine int, edges []*Host, phones netip.Prefix, port uint16, rate plan.Kbps, air Air) (*Wire, error) {
	if n.tunnels != nil {
		if err := n.leadToLinks(edges); err != nil {
			return nil, err
		}
	}
	if machine != n.here() {
		return nil, n.reachSharedWire(machine, phones)
	}
	n.sharedWires++
	name := fmt.Sprint("shared", n.sharedWires)
	near, far, err := join(n.Backhaul, n.Phones, netlink.LinkAttrs{Name: name, MTU: n.packetBytes, GSOMaxSize: uint32(n.trainBytes(rate, air))}, name)
	if err != nil {
		return nil, err
	}
	if err := far.claim(phones); err != nil {
		return nil, err
	}
	fronts, err := n.attachAll(edges, near, far, phones)
	if err != nil {
		return nil, err
	}
	if err := n.applyAir(air, rate, near, far, fronts); err != nil {
		return nil, err
	}
	return near.shapeOneWire(port, rate)
}

// attachAll returns the devices by which the edges receive from a shared wire.
func (n *Network) attachAll(edges []*Host, near, far *Device, phones netip.Prefix) (fronts []*Device, err error) {
	if n.tunnels != nil {
		return []*Device{near}, near.route(phones, netip.Addr{})
	}
	for _, h := range edges {
		front, err := h.attach(near, far, phones)
		if err != nil {
			return nil, err
		}
		fronts = append(fronts, front)
	}
	return fronts, nil
}

// claim has all that some phones send to edges go by the device. Every link leads to every edge, so only the source can choose.
func (d *Device) claim(phones netip.Prefix) error {
	table := unix.RT_TABLE_LOCAL + d.index
	if err := d.space.routeBySource(phones, table); err != nil {
		return err
	}
	return d.space.netlink.RouteAdd(&netlink.Route{LinkIndex: d.index, Dst: ipNet(publicRange), Table: table, Scope: netlink.SCOPE_LINK})
}

func (s *Space) routeBySource(phones netip.Prefix, table int) error {
	bySource := netlink.NewRule()
	bySource.Src, bySource.Table, bySource.Priority = ipNet(phones), table, 1
	if err := s.netlink.RuleAdd(bySource); err != nil {
		return fmt.Errorf("add a routing rule, which a venue with edges needs: %w", err)
	}
	return nil
}

// attach gives the host a device on the near end of a veth, and routes between it and the phones at the far end.
func (h *Host) attach(near, far *Device, phones netip.Prefix) (*Device, error) {
	lower, own := near.link().Attrs(), append(net.HardwareAddr{2, 1}, h.Public().AsSlice()...)
	name := lower.Name + "m" // Linux 6.1 refuses the veth's own name, though that is in another namespace
	err := near.space.netlink.LinkAdd(&netlink.Macvlan{
		LinkAttrs: netlink.LinkAttrs{
			Name: name, ParentIndex: near.index, HardwareAddr: own, GSOMaxSize: lower.GSOMaxSize, Namespace: netlink.NsFd(h.Space.file.Fd()),
		},
		Mode: netlink.MACVLAN_MODE_PRIVATE,
	})
	if err != nil {
		return nil, fmt.Errorf("add a macvlan, which a venue with edges needs: %w", err)
	}
	front, err := h.Space.raise(name)
	if err != nil {
		return nil, err
	}
	h.fronts = append(h.fronts, front)
	return front, errors.Join(
		front.meet(anyGateway, hardwareAddress), front.route(phones, h.Public()),
		far.meet(h.Public().AsSlice(), own),
	)
}

// CutFromPhones loses every packet of a port on the host's shared wires and radios, until restore is called.
func (h *Host) CutFromPhones(port uint16) (restore func() error, err error) {
	restore = func() error { return nil }
	for _, front := range h.fronts {
		one, err := front.Drop(Traffic{Ports: []uint16{port}})
		if err != nil {
			return nil, err
		}
		rest := restore
		restore = func() error { return errors.Join(rest(), one()) }
	}
	return restore, nil
}

// Subnets divides a range into so many, each with room for so many phones.
func Subnets(whole netip.Prefix, count, phones int) ([]netip.Prefix, error) {
	hostBits := bits.Len(uint(phones + 1)) // the first and the last address are left out
	if count<<hostBits > 1<<(32-whole.Bits()) {
		return nil, fmt.Errorf("%s has too few addresses for %d phones on each of %d links", whole, phones, count)
	}
	subnets := make([]netip.Prefix, count)
	for i := range subnets {
		subnets[i] = netip.PrefixFrom(nth(whole, i<<hostBits).Prev(), 32-hostBits)
	}
	return subnets, nil
}

// PhoneIn is the nth phone of a subnet.
func PhoneIn(subnet netip.Prefix, n int) Phone { return Phone{Address: nth(subnet, n)} }
