package emulate

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Network is a whole venue's network, on one machine or over a Span. Each node has a namespace, with an unshaped veth to Backhaul,
// which routes between them. Each link has a second, shaped veth straight to Phones, where every phone has an
// address. Its methods must not be called concurrently.
type Network struct {
	Backhaul, Phones *Space
	// LongTrains says that the links to be added keep under their wires' rates by themselves.
	LongTrains bool
	// BackhaulMTU is that of the hosts to be added.
	BackhaulMTU int

	hosts   []*Host
	delayer Delayer
	tickers []*ticker

	sharedWires int
	wifi        *Space // nil with no radios
	packetBytes int    // the MTU between edges and phones

	tunnels  *tunnels // nil on one machine
	hasEdges bool     // whose links are reached by the tunnels
}

// Host is one node's place in a Network.
type Host struct {
	Space    *Space     // nil on another machine, as are the devices
	Address  netip.Addr // on the backhaul
	Uplink   *Device    // to the backhaul
	Downlink *Device    // its far end, which sends to the node
	number   int
	machine  int
	fronts   []*Device // by which it reaches shared wires and radios
}

var (
	backhaulRange = netip.MustParsePrefix("10.1.0.0/16")
	publicRange   = netip.MustParsePrefix("10.2.0.0/16")
	phoneRange    = netip.MustParsePrefix("10.128.0.0/9")
	// WiredRange is the half of that for shared wires, and WiFiRange the half for radios.
	WiredRange, WiFiRange = netip.MustParsePrefix("10.128.0.0/10"), netip.MustParsePrefix("10.192.0.0/10")
)

func nth(addresses netip.Prefix, n int) netip.Addr {
	return netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, number(addresses.Addr())+uint32(n)+1)))
}

// BackhaulAddress is the address of a program that runs in a Network's Backhaul.
func BackhaulAddress() netip.Addr { return nth(backhaulRange, 0) }

// PhoneAt is a viewer's phone in a Network.
func PhoneAt(viewer int) Phone { return Phone{Address: nth(phoneRange, viewer)} }

// Public is the address at which phones reach a link.
func (h *Host) Public() netip.Addr { return nth(publicRange, h.number) }

// NewNetwork makes a network with no nodes, on one machine. It needs a delayer only if a wire is to have a delay.
func NewNetwork(delayer Delayer) (*Network, error) {
	n, err := newRouters(delayer)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(n.Backhaul.own(BackhaulAddress()), n.Phones.ownAll(phoneRange)); err != nil {
		n.Close()
		return nil, err
	}
	return n, nil
}

func newRouters(delayer Delayer) (n *Network, err error) {
	n = &Network{delayer: delayer, BackhaulMTU: 9000, packetBytes: mtu}
	if n.Backhaul, err = NewSpace(); err != nil {
		return nil, err
	}
	if n.Phones, err = NewSpace(); err != nil {
		n.Backhaul.Close()
		return nil, err
	}
	if err := n.Backhaul.Do(func() error { return sysctl("ipv4/ip_forward", "1") }); err != nil {
		n.Close()
		return nil, err
	}
	return n, nil
}

// AddHost adds a node on this machine.
func (n *Network) AddHost() (*Host, error) { return n.AddHostOn(n.here()) }

// AddHostOn adds a node on any machine of a Span.
func (n *Network) AddHostOn(machine int) (h *Host, err error) {
	h = &Host{number: len(n.hosts) + 1, machine: machine}
	h.Address = nth(backhaulRange, h.number)
	n.hosts = append(n.hosts, h)
	if machine != n.here() {
		tunnel := n.tunnels.backhaul
		return h, errors.Join(tunnel.routeVia(machine, single(h.Address), 0), tunnel.routeVia(machine, single(h.Public()), 0))
	}
	if h.Space, err = NewSpace(); err != nil {
		return nil, err
	}
	h.Uplink, h.Downlink, err = join(h.Space, n.Backhaul, netlink.LinkAttrs{Name: "uplink", MTU: n.BackhaulMTU}, fmt.Sprint("node", h.number))
	if err != nil {
		return nil, err
	}
	var studio netip.Addr
	if machine == 0 {
		studio = BackhaulAddress()
	}
	return h, errors.Join(
		h.Space.own(h.Address),
		h.Space.own(h.Public()),
		h.Uplink.route(backhaulRange, h.Address),
		h.Downlink.route(single(h.Address), studio),
	)
}

// The kernel hands packets to the shaper in trains, and the shaper lets a whole train go at once. Longer trains cost
// less. The phone's receiver holds their bytes back (lab/drill/receiver), but they still have two effects. Paths that
// queue for a wire take turns a train at a time, so long ones slow a server that leaves its queue to the kernel. And a
// train leaves ahead of TCP's pace, which under loss is what times a short burst. So a lossy link's trains are of two
// packets, as Linux's own would be, and only a link that paces itself and loses nothing gets long ones.
const leastTrainBytes, shortTrainBytes, longTrainBytes = 4 << 10, 16 << 10, 32 << 10

// trainBytes is what a wire sends in a millisecond or two, within those limits.
func (n *Network) trainBytes(rate plan.Kbps, air Air) int {
	switch {
	case air.LossPercent > 0:
		return leastTrainBytes
	case n.LongTrains:
		return min(max(rate.Bytes(2*time.Millisecond), leastTrainBytes), longTrainBytes)
	}
	return min(max(rate.Bytes(time.Millisecond), leastTrainBytes), shortTrainBytes)
}

// AddWire makes a host a link that serves phones on a port. The wire is nil if the host is on another machine.
func (n *Network) AddWire(h *Host, port uint16, rate plan.Kbps, air Air) (*Wire, error) {
	if h.Space == nil {
		return nil, n.tunnels.phones.routeVia(h.machine, single(h.Public()), 0)
	}
	attrs := netlink.LinkAttrs{Name: "radio", MTU: n.packetBytes, GSOMaxSize: uint32(n.trainBytes(rate, air))}
	radio, far, err := join(h.Space, n.Phones, attrs, fmt.Sprint("link", h.number))
	if err != nil {
		return nil, err
	}
	err = errors.Join(
		radio.route(phoneRange, h.Public()),
		far.route(single(h.Public()), netip.Addr{}),
		n.applyAir(air, rate, radio, far, []*Device{radio}),
	)
	if err != nil {
		return nil, err
	}
	return radio.shapeOneWire(port, rate)
}

func (d *Device) shapeOneWire(port uint16, rate plan.Kbps) (*Wire, error) {
	shaper, err := d.Shape()
	if err != nil {
		return nil, err
	}
	return shaper.AddWire(port, rate)
}

// Close lets go of every namespace.
func (n *Network) Close() {
	for _, t := range n.tickers {
		t.close()
	}
	for _, h := range n.hosts {
		if h.Space != nil {
			h.Space.Close()
		}
	}
	if n.tunnels != nil {
		n.tunnels.close()
	}
	if n.wifi != nil {
		n.wifi.Close()
	}
	n.Backhaul.Close()
	n.Phones.Close()
}
