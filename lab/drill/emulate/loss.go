package emulate

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/vishvananda/netlink"
	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// Loss is of single packets, but the kernel moves packets in trains, and a filter can only take or leave a whole one.
// To cut up every train costs several times what all else does. So only those that hold a packet to be lost are cut.
//
// A train's packets have consecutive IP ids, and a hash of the id and the phone's address says which are lost. One
// filter tries every id in a train. If one is to be lost, the train goes through a veth that carries only single
// packets, and at its far end a second filter loses that packet. Other trains go whole through the same veth the other
// way, so that none overtakes another.
//
//	link ─▶ far ─┬─ a packet alone: lost at random
//	             ├─ a train that is hit ─▶ cut ══▶ whole: lost by the hash ─▶ phone
//	             └─ all else ────────────▶ whole ══▶ cut ───────────────────▶ phone
//
// A packet that comes alone is not left to the hash, since its id may be 0 every time, as a handshake's is.

const (
	mtu = 1500
	// A filter counts a train's bytes with one set of headers.
	payloadBytes, headerBytes = 1448, 66
)

// applyLoss has a veth lose a share of its packets each way, given the link's end and the phones'.
func applyLoss(share float64, radio, far *Device) error {
	phones := far.space
	cut, whole, err := join(phones, phones, netlink.LinkAttrs{Name: fmt.Sprint("cut", far.index), MTU: far.MTU()}, fmt.Sprint("whole", far.index))
	if err != nil {
		return err
	}
	l := lottery{below: uint32(share * math.MaxUint32), salt: rand.Uint32()}
	in := func(d *Device, priority uint16) netlink.FilterAttrs {
		return netlink.FilterAttrs{LinkIndex: d.index, Parent: netlink.HANDLE_MIN_INGRESS, Priority: priority, Protocol: unix.ETH_P_IP}
	}
	return errors.Join(
		radio.addHooks(), far.addHooks(), whole.addHooks(),
		// Phones send little, so they send no trains at all.
		phones.netlink.LinkSetGSOMaxSegs(far.link(), 1),
		radio.filter(in(radio, 1), l.loseAlone()),

		phones.netlink.LinkSetGSOMaxSegs(cut.link(), 1),
		far.filter(in(far, 1), l.loseAlone()),
		far.redirect(in(far, 2), l.hitsTrain(), cut),
		far.redirect(in(far, 3), []bpf.Instruction{yes}, whole),
		whole.filter(in(whole, 1), l.loseByHash()),
	)
}

// A redirecting filter's two answers.
var yes, no = bpf.RetConstant{Val: math.MaxUint32}, bpf.RetConstant{}

// lottery writes the filters. A packet is lost if it draws a number under below.
type lottery struct{ below, salt uint32 }

// loseAlone loses packets that are no train, at random.
func (l lottery) loseAlone() []bpf.Instruction {
	return []bpf.Instruction{
		bpf.LoadExtension{Num: bpf.ExtLen},
		bpf.JumpIf{Cond: bpf.JumpGreaterThan, Val: payloadBytes + headerBytes, SkipTrue: 3},
		bpf.LoadExtension{Num: bpf.ExtRand},
		bpf.JumpIf{Cond: bpf.JumpGreaterOrEqual, Val: l.below, SkipTrue: 1},
		steal,
		pass,
	}
}

// hitsTrain says whether a train has a packet that loseByHash would lose. Classic BPF has no loops, so it has the test
// once for each packet that a train can have.
func (l lottery) hitsTrain() []bpf.Instruction {
	p := l.begin()
	for i := range uint32(leastTrainBytes/payloadBytes + 1) {
		p = append(p,
			bpf.LoadExtension{Num: bpf.ExtLen},
			bpf.JumpIf{Cond: bpf.JumpGreaterThan, Val: max(1, i)*payloadBytes + headerBytes, SkipTrue: 1},
			no,
		)
		p = append(p, l.draw(i, yes)...)
	}
	return append(p, no)
}

func (l lottery) loseByHash() []bpf.Instruction {
	return append(append(l.begin(), l.draw(0, steal)...), pass)
}

// The filters' scratch memory.
const idSlot, phoneSlot = 0, 1

func (l lottery) begin() []bpf.Instruction {
	return []bpf.Instruction{
		bpf.LoadAbsolute{Off: ipHeader + idAt, Size: 2},
		bpf.StoreScratch{Src: bpf.RegA, N: idSlot},
		bpf.LoadAbsolute{Off: ipHeader + destinationAt, Size: 4},
		bpf.ALUOpConstant{Op: bpf.ALUOpXor, Val: l.salt},
		bpf.ALUOpConstant{Op: bpf.ALUOpMul, Val: 0x9e3779b1},
		bpf.StoreScratch{Src: bpf.RegA, N: phoneSlot},
	}
}

// draw gives the answer if the train's ith packet is to be lost. Its hash is MurmurHash3's last step.
func (l lottery) draw(i uint32, answer bpf.Instruction) []bpf.Instruction {
	p := []bpf.Instruction{
		bpf.LoadScratch{Dst: bpf.RegA, N: idSlot},
		bpf.ALUOpConstant{Op: bpf.ALUOpAdd, Val: i},
		bpf.ALUOpConstant{Op: bpf.ALUOpAnd, Val: math.MaxUint16},
		bpf.LoadScratch{Dst: bpf.RegX, N: phoneSlot},
		bpf.ALUOpX{Op: bpf.ALUOpXor},
	}
	for _, round := range []struct{ shift, times uint32 }{{16, 0x85ebca6b}, {13, 0xc2b2ae35}} {
		p = append(p,
			bpf.TAX{},
			bpf.ALUOpConstant{Op: bpf.ALUOpShiftRight, Val: round.shift},
			bpf.ALUOpX{Op: bpf.ALUOpXor},
			bpf.ALUOpConstant{Op: bpf.ALUOpMul, Val: round.times},
		)
	}
	return append(p, bpf.JumpIf{Cond: bpf.JumpGreaterOrEqual, Val: l.below, SkipTrue: 1}, answer)
}
