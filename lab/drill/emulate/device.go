package emulate

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// Device is one network interface in one namespace.
type Device struct {
	space *Space
	index int

	mu       sync.Mutex
	drops    uint16 // how many filters Drop has made
	narrowed bool
}

// DeviceTo finds the interface by which the namespace reaches an address.
func (s *Space) DeviceTo(address netip.Addr) (*Device, error) {
	routes, err := s.netlink.RouteGet(address.AsSlice())
	if err != nil {
		return nil, fmt.Errorf("no route to %s: %w", address, err)
	}
	return &Device{space: s, index: routes[0].LinkIndex}, nil
}

func (d *Device) link() netlink.Link {
	link, err := d.space.netlink.LinkByIndex(d.index)
	if err != nil {
		return &netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: d.index, Statistics: &netlink.LinkStatistics{}}}
	}
	return link
}

// MTU is the device's largest packet.
func (d *Device) MTU() int { return d.link().Attrs().MTU }

// SentBytes is the kernel's running count of all that the device has sent.
func (d *Device) SentBytes() int64 { return int64(d.link().Attrs().Statistics.TxBytes) }

// Dropped is the kernel's running count of the packets that the device had no room to send.
func (d *Device) Dropped() int64 { return int64(d.link().Attrs().Statistics.TxDropped) }

// Both ends of every veth have this hardware address and no ARP, so that each takes the other's frames as its own.
// The kernel's neighbour table, which all namespaces share, then has one entry for each end.
var (
	hardwareAddress = net.HardwareAddr{2, 0, 0, 0, 0, 1}
	anyGateway      = net.IPv4(169, 254, 0, 1)
)

// join runs a veth from one namespace to another. Of attrs, the name is that of the near end.
func join(near, far *Space, attrs netlink.LinkAttrs, farName string) (nearEnd, farEnd *Device, err error) {
	attrs.HardwareAddr, attrs.NumTxQueues, attrs.NumRxQueues = hardwareAddress, 1, 1
	veth := &netlink.Veth{
		LinkAttrs: attrs, PeerName: farName, PeerHardwareAddr: hardwareAddress, PeerTxQLen: -1,
		PeerNamespace: netlink.NsFd(far.file.Fd()),
	}
	if err := near.netlink.LinkAdd(veth); err != nil {
		return nil, nil, fmt.Errorf("add a veth: %w", err)
	}
	if nearEnd, err = near.raise(attrs.Name); err != nil {
		return nil, nil, err
	}
	farEnd, err = far.raise(farName)
	return nearEnd, farEnd, err
}

func (s *Space) raise(name string) (*Device, error) {
	link, err := s.netlink.LinkByName(name)
	if err != nil {
		return nil, err
	}
	return &Device{space: s, index: link.Attrs().Index}, errors.Join(s.netlink.LinkSetARPOff(link), s.netlink.LinkSetUp(link))
}

// own makes the address one of the namespace's.
func (s *Space) own(address netip.Addr) error {
	return s.netlink.AddrAdd(loopback, &netlink.Addr{IPNet: ipNet(single(address))})
}

// ownAll makes a whole range the namespace's, without an entry for each address.
func (s *Space) ownAll(addresses netip.Prefix) error {
	return s.netlink.RouteReplace(&netlink.Route{
		LinkIndex: loopback.Index, Dst: ipNet(addresses),
		Type: unix.RTN_LOCAL, Table: unix.RT_TABLE_LOCAL, Scope: netlink.SCOPE_HOST,
	})
}

// route sends a range through the device.
func (d *Device) route(to netip.Prefix, from netip.Addr) error {
	return d.space.netlink.RouteAdd(&netlink.Route{
		LinkIndex: d.index, Dst: ipNet(to), Src: from.AsSlice(),
		Gw: anyGateway, Flags: int(netlink.FLAG_ONLINK),
	})
}

// meet tells the device a neighbour's hardware address, where that is not the device's own.
func (d *Device) meet(neighbour net.IP, at net.HardwareAddr) error {
	return d.space.netlink.NeighSet(&netlink.Neigh{LinkIndex: d.index, IP: neighbour, HardwareAddr: at, State: netlink.NUD_PERMANENT})
}

func single(address netip.Addr) netip.Prefix { return netip.PrefixFrom(address, 32) }

func ipNet(p netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: p.Addr().AsSlice(), Mask: net.CIDRMask(p.Bits(), 32)}
}
