package emulate

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// Traffic picks out the packets of a device that are to or from one of Peers, or one of this end's Ports.
type Traffic struct {
	Peers []netip.Addr
	Ports []uint16
	// OutOnly spares the packets that come in.
	OutOnly bool
}

// Offsets into an IPv4 packet that has no options.
const (
	lengthAt, idAt          = 2, 4
	sourceAt, destinationAt = 12, 16
	portsAt                 = 20
)

// ipHeader is where a filter finds the packet. It is SKF_NET_OFF, since the device may have no Ethernet header.
const ipHeader = 1<<32 - 0x100000

// Drop's filters have these priorities, after those of a link's loss.
const firstDrop, maxDrops = 0x6b00, 0x400

// Drop loses the traffic until restore is called. The sender is told nothing, as when a wire is cut.
func (d *Device) Drop(t Traffic) (restore func() error, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.addHooks(); err != nil {
		return nil, err
	}
	d.drops++
	out := netlink.FilterAttrs{LinkIndex: d.index, Parent: netlink.HANDLE_MIN_EGRESS, Priority: firstDrop + d.drops%maxDrops, Protocol: unix.ETH_P_IP}
	in := out
	in.Parent = netlink.HANDLE_MIN_INGRESS
	remove := func(at netlink.FilterAttrs) error {
		return d.space.netlink.FilterDel(&netlink.GenericFilter{FilterAttrs: at, FilterType: "bpf"})
	}
	if err := d.filter(out, t.program(destinationAt, portsAt)); err != nil || t.OutOnly {
		return func() error { return remove(out) }, err
	}
	return func() error { return errors.Join(remove(out), remove(in)) }, d.filter(in, t.program(sourceAt, portsAt+2))
}

// addHooks gives the device a place for filters on what comes in and goes out, unless it has one.
func (d *Device) addHooks() error {
	err := d.space.netlink.QdiscAdd(&netlink.Clsact{QdiscAttrs: netlink.QdiscAttrs{
		LinkIndex: d.index, Parent: netlink.HANDLE_CLSACT, Handle: netlink.MakeHandle(0xffff, 0),
	}})
	if err != nil && !errors.Is(err, unix.EEXIST) {
		return fmt.Errorf("add a clsact qdisc: %w", err)
	}
	return nil
}

// A filter's two answers. It loses a packet by saying "stolen", because the kernel reports "shot" to the sending socket.
var (
	steal = bpf.RetConstant{Val: uint32(netlink.TC_ACT_STOLEN)}
	pass  = bpf.RetConstant{Val: 1<<32 - 1} // TC_ACT_UNSPEC: ask the next filter
)

// program is a classic BPF filter, since many kernels have neither nftables nor tc's own drop action.
func (t Traffic) program(peerAt, portAt uint32) []bpf.Instruction {
	var p []bpf.Instruction
	stealIf := func(value uint32) {
		p = append(p, bpf.JumpIf{Cond: bpf.JumpEqual, Val: value, SkipFalse: 1}, steal)
	}
	p = append(p, bpf.LoadAbsolute{Off: ipHeader + peerAt, Size: 4})
	for _, peer := range t.Peers {
		stealIf(number(peer))
	}
	p = append(p, bpf.LoadAbsolute{Off: ipHeader + portAt, Size: 2})
	for _, port := range t.Ports {
		stealIf(uint32(port))
	}
	return append(p, pass)
}

// filter adds a program whose answer is what becomes of the packet.
func (d *Device) filter(at netlink.FilterAttrs, program []bpf.Instruction) error {
	return d.addProgram(at, program, nl.NewRtAttr(nl.TCA_BPF_FLAGS, nl.Uint32Attr(nl.TCA_BPF_FLAG_ACT_DIRECT)))
}

// redirect adds a program that answers yes or no, and sends the packets to which it says yes out of another device.
func (d *Device) redirect(at netlink.FilterAttrs, program []bpf.Instruction, to *Device) error {
	actions := nl.NewRtAttr(nl.TCA_BPF_ACT, nil)
	if err := netlink.EncodeActions(actions, []netlink.Action{netlink.NewMirredAction(to.index)}); err != nil {
		return err
	}
	return d.addProgram(at, program, actions)
}

func (d *Device) addProgram(at netlink.FilterAttrs, program []bpf.Instruction, use *nl.RtAttr) error {
	raw, err := bpf.Assemble(program)
	if err != nil {
		return err
	}
	code, err := binary.Append(nil, binary.NativeEndian, raw)
	if err != nil {
		return err
	}
	options := nl.NewRtAttr(nl.TCA_OPTIONS, nil)
	options.AddRtAttr(nl.TCA_BPF_OPS_LEN, nl.Uint16Attr(uint16(len(raw))))
	options.AddRtAttr(nl.TCA_BPF_OPS, code)
	options.AddChild(use)
	r := d.space.request(unix.RTM_NEWTFILTER, unix.NLM_F_CREATE|unix.NLM_F_EXCL|unix.NLM_F_ACK)
	r.AddData(&nl.TcMsg{Ifindex: int32(d.index), Parent: at.Parent, Info: netlink.MakeHandle(at.Priority, nl.Swap16(at.Protocol))})
	r.AddData(nl.NewRtAttr(nl.TCA_KIND, nl.ZeroTerminated("bpf")))
	r.AddData(options)
	if _, err := r.Execute(unix.NETLINK_ROUTE, 0); err != nil {
		return fmt.Errorf("add a bpf filter: %w", err)
	}
	return nil
}

func number(address netip.Addr) uint32 { return binary.BigEndian.Uint32(address.AsSlice()) }
