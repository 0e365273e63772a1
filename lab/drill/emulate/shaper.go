package emulate

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"sync"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Shaper holds what the links on one device send to phones to their rates, and lets all else pass.
//
// It is one htb tree. Each link is a class, found by its TCP port. Each path is a leaf under its link, found by a
// hash of the phone, with next to no rate of its own: it borrows from the link, up to its ceiling. A packet to a
// phone that has no path is dropped.
type Shaper struct {
	device *Device

	mu      sync.Mutex // guards these, and each Wire's paths
	classes uint16     // how many have been made
	wires   uint32
}

// Phone is how the shaper knows a phone's packets.
type Phone struct{ Address netip.Addr }

const (
	rootMajor = 0x6b65 // "ke"
	root      = rootMajor << 16
	nowhere   = root | 1 // the class that queues nothing

	// A class may save up this much of its rate. A link's must cover a late timer on a busy virtual machine, or its
	// wire falls short of its rate. A path's is kept small, since it is a gift to a phone that has just tapped.
	linkBurst, pathBurst = 12 * time.Millisecond, time.Millisecond
	// queuePackets bounds each path's queue.
	queuePackets = 256
	buckets      = 256
)

// Shape takes over the device's queue.
func (d *Device) Shape() (*Shaper, error) {
	s := &Shaper{device: d, classes: 1}
	if err := d.space.netlink.QdiscAdd(d.tree()); err != nil {
		return nil, fmt.Errorf("add an htb qdisc: %w", err)
	}
	return s, errors.Join(
		s.setClass(nowhere, root, 1, 1, 0),
		s.bound(nowhere, 0),
	)
}

func (d *Device) tree() netlink.Qdisc {
	tree := netlink.NewHtb(netlink.QdiscAttrs{LinkIndex: d.index, Parent: netlink.HANDLE_ROOT, Handle: root})
	unshapedPackets := uint32(10_000)
	tree.DirectQlen = &unshapedPackets
	return tree
}

func (s *Shaper) newClass() (uint32, error) {
	if s.classes == 0xfffe {
		return 0, errors.New("too many paths for one device")
	}
	s.classes++
	return root | uint32(s.classes), nil
}

// setClass makes or changes a class. The library would compute and send rate tables with it, which the kernel no
// longer uses.
func (s *Shaper) setClass(id, parent uint32, rate, ceiling plan.Kbps, burst time.Duration) error {
	spec := func(k plan.Kbps) nl.TcRateSpec {
		return nl.TcRateSpec{Rate: uint32(min(uint64(k)*125, math.MaxUint32)), Linklayer: nl.LINKLAYER_ETHERNET}
	}
	ticks := uint32(burst / 64) // the kernel's unit
	class := nl.TcHtbCopt{Rate: spec(rate), Ceil: spec(ceiling), Buffer: ticks, Cbuffer: ticks, Quantum: shortTrainBytes}
	options := nl.NewRtAttr(nl.TCA_OPTIONS, nil)
	options.AddRtAttr(nl.TCA_HTB_PARMS, class.Serialize())
	r := s.device.space.request(unix.RTM_NEWTCLASS, unix.NLM_F_CREATE|unix.NLM_F_ACK)
	r.AddData(&nl.TcMsg{Ifindex: int32(s.device.index), Handle: id, Parent: parent})
	r.AddData(nl.NewRtAttr(nl.TCA_KIND, nl.ZeroTerminated("htb")))
	r.AddData(options)
	_, err := r.Execute(unix.NETLINK_ROUTE, 0)
	return err
}

// bound gives a class a plain queue of so many packets.
func (s *Shaper) bound(class, packets uint32) error {
	r := s.device.space.request(unix.RTM_NEWQDISC, unix.NLM_F_CREATE|unix.NLM_F_EXCL|unix.NLM_F_ACK)
	r.AddData(&nl.TcMsg{Ifindex: int32(s.device.index), Parent: class})
	r.AddData(nl.NewRtAttr(nl.TCA_KIND, nl.ZeroTerminated("pfifo")))
	r.AddData(nl.NewRtAttr(nl.TCA_OPTIONS, nl.Uint32Attr(packets)))
	_, err := r.Execute(unix.NETLINK_ROUTE, 0)
	return err
}

func (s *Shaper) filter(handle uint32) netlink.FilterAttrs {
	return netlink.FilterAttrs{LinkIndex: s.device.index, Parent: root, Priority: 1, Protocol: unix.ETH_P_IP, Handle: handle}
}

// Wire is one link's way to its phones.
type Wire struct {
	shaper *Shaper
	port   uint16
	class  uint32
	table  uint32 // the u32 hash table of its paths

	paths  map[Phone]path
	filled [buckets]uint32 // how many filters each bucket has been given
}

type path struct{ class, filter uint32 }

// AddWire shapes what is sent from a TCP port.
func (s *Shaper) AddWire(port uint16, rate plan.Kbps) (*Wire, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	class, err := s.newClass()
	if err != nil {
		return nil, err
	}
	s.wires++
	w := &Wire{shaper: s, port: port, class: class, table: s.wires << 20, paths: map[Phone]path{}}
	fromPort := []netlink.TcU32Key{{Off: portsAt, Mask: 0xffff0000, Val: uint32(port) << 16}}
	hash := &netlink.TcU32Sel{Keys: fromPort, Hoff: destinationAt, Hmask: buckets - 1}
	add := s.device.space.netlink.FilterAdd
	return w, errors.Join(
		w.SetRate(rate),
		add(&netlink.U32{FilterAttrs: s.filter(w.table), Divisor: buckets}),
		add(&netlink.U32{FilterAttrs: s.filter(0), Link: w.table, Sel: hash}),
		add(&netlink.U32{FilterAttrs: s.filter(0), ClassId: nowhere, Sel: &netlink.TcU32Sel{Keys: fromPort, Flags: netlink.TC_U32_TERMINAL}}),
	)
}

// SetRate changes the rate on the wire, which must be above 0.
func (w *Wire) SetRate(rate plan.Kbps) error {
	return w.shaper.setClass(w.class, root, rate, rate, linkBurst)
}

// Silence loses every packet to the phones until restore is called.
func (w *Wire) Silence() (restore func() error, err error) {
	return w.shaper.device.Drop(Traffic{Ports: []uint16{w.port}, OutOnly: true})
}

// Cut loses every packet to and from the phones until restore is called.
func (w *Wire) Cut() (restore func() error, err error) {
	return w.shaper.device.Drop(Traffic{Ports: []uint16{w.port}})
}

// SetPath gives a phone a path with this ceiling, or changes the one it has. A ceiling of 0 takes the path away.
func (w *Wire) SetPath(phone Phone, ceiling plan.Kbps) error {
	s := w.shaper
	s.mu.Lock()
	defer s.mu.Unlock()
	p, known := w.paths[phone]
	switch {
	case ceiling > 0 && known:
		return s.setClass(p.class, w.class, 1, ceiling, pathBurst)
	case ceiling > 0:
		return w.addPath(phone, ceiling)
	case known:
		delete(w.paths, phone)
		return errors.Join(
			s.device.space.netlink.FilterDel(&netlink.U32{FilterAttrs: s.filter(p.filter)}),
			s.device.space.netlink.ClassDel(&netlink.HtbClass{ClassAttrs: netlink.ClassAttrs{LinkIndex: s.device.index, Handle: p.class}}),
		)
	}
	return nil
}

func (w *Wire) addPath(phone Phone, ceiling plan.Kbps) error {
	s := w.shaper
	class, err := s.newClass()
	if err != nil {
		return err
	}
	if err := s.setClass(class, w.class, 1, ceiling, pathBurst); err != nil {
		return fmt.Errorf("add a path's class: %w", err)
	}
	if err := s.bound(class, queuePackets); err != nil {
		return fmt.Errorf("add a path's queue: %w", err)
	}

	keys := []netlink.TcU32Key{{Off: destinationAt, Mask: 0xffffffff, Val: number(phone.Address)}}
	bucket := number(phone.Address) % buckets
	w.filled[bucket]++
	p := path{class: class, filter: w.table | bucket<<12 | w.filled[bucket]}
	w.paths[phone] = p
	return s.device.space.netlink.FilterAdd(&netlink.U32{
		FilterAttrs: s.filter(p.filter), ClassId: class, Hash: w.table | bucket<<12,
		Sel: &netlink.TcU32Sel{Keys: keys, Flags: netlink.TC_U32_TERMINAL},
	})
}

// Bytes is the kernel's running count of what the wire has sent, headers included.
func (w *Wire) Bytes() (int64, error) {
	// The library can only list every class, and a link has hundreds.
	d := w.shaper.device
	r := d.space.request(unix.RTM_GETTCLASS, unix.NLM_F_ECHO|unix.NLM_F_ACK)
	r.AddData(&nl.TcMsg{Ifindex: int32(d.index), Handle: w.class})
	replies, err := r.Execute(unix.NETLINK_ROUTE, unix.RTM_NEWTCLASS)
	if err != nil {
		return 0, fmt.Errorf("read a wire's count: %w", err)
	}
	for _, reply := range replies {
		attrs, err := nl.ParseRouteAttr(reply[nl.SizeofTcMsg:])
		if err != nil {
			return 0, err
		}
		for _, attr := range attrs {
			if attr.Attr.Type == nl.TCA_STATS {
				return int64(binary.NativeEndian.Uint64(attr.Value)), nil
			}
		}
	}
	return 0, errors.New("the kernel gave no count for a wire")
}
