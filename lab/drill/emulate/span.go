package emulate

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// Span says which machines share a Network. Each makes the same calls in the same order, so all agree on every address, and each
// builds only what belongs on it.
//
// A real network may carry only its machines' own addresses. So two VXLAN tunnels join the machines: one their Backhauls, and one
// their Phones.
//
//	edge ── Backhaul ≈≈≈ Backhaul ══ wire or radio ══ Phones ≈≈≈ Phones
//	the edge's machine   the link's machine                      the phone's, if that is another
//
// A link is on one machine, and every edge's routes to its phones lead there. So it is one bottleneck, with one count.
// The tunnels' devices are in the Network's own namespaces, and go with them.
type Span struct {
	Hosts []netip.Addr
	Here  int
	// Machine is the namespace that has this one's address. It must stay open.
	Machine *Space
	// Key is the same on each machine, and tells this network's packets from an earlier one's.
	Key uint32
	// Lossy says that some link will lose packets, which needs small ones and short trains.
	Lossy bool
}

const (
	// TunnelPort is the UDP port of every machine's tunnels.
	TunnelPort = 6998
	// tunnelBytes is what a tunnel adds to a packet.
	tunnelBytes = 50
	// SpanMTU is what the machines need for the phones to get packets of the usual size.
	SpanMTU = mtu + tunnelBytes
)

// tunnels are one machine's ways to the others.
type tunnels struct {
	Span
	// Interface is the machine's own, which they leave by.
	Interface        *Device
	backhaul, phones *Device
}

// NewSpan makes this machine's share of a network with no nodes. BackhaulAddress is on the first machine.
func NewSpan(delayer Delayer, span Span) (*Network, error) {
	n, err := newRouters(delayer)
	if err != nil {
		return nil, err
	}
	if err := n.openTunnels(span); err != nil {
		n.Close()
		return nil, err
	}
	return n, nil
}

func (n *Network) openTunnels(span Span) (err error) {
	t := &tunnels{Span: span}
	n.tunnels = t
	if t.Interface, err = t.Machine.DeviceTo(span.Hosts[(span.Here+1)%len(span.Hosts)]); err != nil {
		return err
	}
	// A machine pays for each packet, so phones get packets as large as the machines', up to a train.
	n.BackhaulMTU = t.Interface.MTU() - tunnelBytes
	if n.packetBytes = min(n.BackhaulMTU, shortTrainBytes); span.Lossy {
		n.packetBytes = min(n.BackhaulMTU, mtu)
	}
	if t.backhaul, err = t.open(n.Backhaul, 0, n.BackhaulMTU); err != nil {
		return err
	}
	if t.phones, err = t.open(n.Phones, 1, n.packetBytes); err != nil {
		return err
	}
	if err := n.Phones.Do(func() error { return sysctl("ipv4/ip_forward", "1") }); err != nil {
		return err
	}
	if span.Here == 0 {
		return n.Backhaul.own(BackhaulAddress())
	}
	return t.backhaul.routeVia(0, single(BackhaulAddress()), 0)
}

// open adds a tunnel whose device is in a namespace, and whose socket is the machine's.
func (t *tunnels) open(in *Space, plane uint32, packetBytes int) (*Device, error) {
	vxlan := &netlink.Vxlan{
		LinkAttrs: netlink.LinkAttrs{
			Name: "tunnel", MTU: packetBytes, HardwareAddr: machineHardware(t.Here), GROMaxSize: shortTrainBytes, Namespace: netlink.NsFd(in.file.Fd()),
		},
		VxlanId: int((t.Key<<1 | plane) % (1 << 24)), Port: TunnelPort, UDPCSum: true,
	}
	// The kernel takes a moment to remove the tunnel of a runner that was killed.
	err := t.Machine.netlink.LinkAdd(vxlan)
	for began := time.Now(); errors.Is(err, unix.EEXIST) && time.Since(began) < 10*time.Second; err = t.Machine.netlink.LinkAdd(vxlan) {
		time.Sleep(20 * time.Millisecond)
	}
	if err != nil {
		return nil, fmt.Errorf("add a VXLAN device, which a drill on many machines needs: %w", err)
	}
	d, err := in.raise(vxlan.Name)
	if err != nil {
		return nil, fmt.Errorf("open a tunnel on UDP port %d: %w", TunnelPort, err)
	}
	for machine, host := range t.Hosts {
		if machine != t.Here {
			err = errors.Join(err, d.meet(machineGateway(machine), machineHardware(machine)), in.netlink.NeighAppend(&netlink.Neigh{
				LinkIndex: d.index, Family: unix.AF_BRIDGE, Flags: netlink.NTF_SELF, State: netlink.NUD_PERMANENT,
				IP: host.AsSlice(), HardwareAddr: machineHardware(machine),
			}))
		}
	}
	return d, err
}

// Inside a tunnel, each machine has a made-up hardware address and gateway.
func machineHardware(machine int) net.HardwareAddr {
	return net.HardwareAddr{2, 2, 0, 0, byte(machine >> 8), byte(machine)}
}

func machineGateway(machine int) net.IP { return net.IPv4(169, 254, byte(1+machine>>8), byte(machine)) }

// routeVia sends a range through a tunnel to a machine, in place of any earlier route. Table 0 is the main one.
func (d *Device) routeVia(machine int, to netip.Prefix, table int) error {
	return d.space.netlink.RouteReplace(&netlink.Route{
		LinkIndex: d.index, Dst: ipNet(to), Gw: machineGateway(machine), Flags: int(netlink.FLAG_ONLINK), Table: table,
	})
}

func (t *tunnels) close() {
	for _, d := range []*Device{t.backhaul, t.phones} {
		if d != nil {
			_ = d.space.netlink.LinkDel(d.link()) // or else it goes with its namespace
		}
	}
}

// here is this machine's place. A network on one machine is on machine 0.
func (n *Network) here() int {
	if n.tunnels == nil {
		return 0
	}
	return n.tunnels.Here
}

// Interface is the machine's way to the others, or nil if the network is on one machine.
func (n *Network) Interface() *Device {
	if n.tunnels == nil {
		return nil
	}
	return n.tunnels.Interface
}

// PacketBytes is the MTU between edges and phones.
func (n *Network) PacketBytes() int { return n.packetBytes }

// Seat says which machine has a phone's address. That one must be told, and so must those of the links that reach the phone.
func (n *Network) Seat(phone netip.Addr, machine int) error {
	switch {
	case n.tunnels == nil:
		return nil
	case machine == n.here():
		return n.Phones.ownAll(single(phone))
	}
	return n.tunnels.phones.routeVia(machine, single(phone), 0)
}

// Steer has this machine's edges send to a Wi-Fi phone by way of the machine that now has its radio.
func (n *Network) Steer(phone netip.Addr, machine int) error {
	if n.tunnels == nil || !n.hasEdges {
		return nil
	}
	return n.tunnels.backhaul.routeVia(machine, single(phone), 0)
}

// leadToLinks gives each edge here one device for all phones. It leads to Backhaul, which knows where each link is.
func (n *Network) leadToLinks(edges []*Host) error {
	attrs := netlink.LinkAttrs{Name: "front", MTU: n.packetBytes, GSOMaxSize: shortTrainBytes}
	if n.tunnels.Lossy {
		attrs.GSOMaxSize = leastTrainBytes
	}
	for _, h := range edges {
		if h.Space == nil || h.fronts != nil {
			continue
		}
		front, back, err := join(h.Space, n.Backhaul, attrs, fmt.Sprint("front", h.number))
		if err != nil {
			return err
		}
		h.fronts, n.hasEdges = []*Device{front}, true
		if err := errors.Join(front.route(phoneRange, h.Public()), back.route(single(h.Public()), netip.Addr{})); err != nil {
			return err
		}
	}
	return nil
}

// reachSharedWire sends what edges and phones here have for a wire to the machine that has it.
func (n *Network) reachSharedWire(machine int, phones netip.Prefix) error {
	const firstTable = 1 << 20 // above those of the devices
	t := n.tunnels
	return errors.Join(
		t.backhaul.routeVia(machine, phones, 0),
		n.Phones.routeBySource(phones, firstTable+machine),
		t.phones.routeVia(machine, publicRange, firstTable+machine),
	)
}
