package emulate

import (
	"errors"
	"fmt"

	"github.com/vishvananda/netlink"
)

// jitterLanes is how many netem queues share a link's phones. One that keeps its packets in order holds each behind the
// slowest before it, so in a single queue for all phones every packet would get nearly the whole jitter.
const jitterLanes = 128

// delayByNetem delays what the device sends. Each lane is a netem queue under an htb class that limits nothing.
func (d *Device) delayByNetem(air Air) error {
	const unlimitedKbps = 30_000_000
	lanes := uint32(1)
	if air.Jitter > 0 {
		lanes = jitterLanes
	}
	s, err := d.Shape()
	for lane := uint32(0); lane < lanes && err == nil; lane++ {
		class := nowhere + 1 + lane
		bySource := []netlink.TcU32Key{{Off: sourceAt, Mask: lanes - 1, Val: lane}}
		err = errors.Join(
			s.setClass(class, root, unlimitedKbps, unlimitedKbps, linkBurst),
			d.space.netlink.QdiscAdd(netlink.NewNetem(netlink.QdiscAttrs{LinkIndex: d.index, Parent: class}, netlink.NetemQdiscAttrs{
				// netem's jitter lies on both sides of its latency, and it keeps packets in order only if it has a rate.
				Latency: uint32((air.RoundTrip + air.Jitter/2).Microseconds()), Jitter: uint32(air.Jitter.Microseconds() / 2),
				Rate64: unlimitedKbps * 125, Limit: maxHeldPackets,
			})),
			d.space.netlink.FilterAdd(&netlink.U32{
				FilterAttrs: s.filter(0), ClassId: class, Sel: &netlink.TcU32Sel{Keys: bySource, Flags: netlink.TC_U32_TERMINAL},
			}),
		)
	}
	if err != nil {
		return fmt.Errorf("add a netem queue: %w", err)
	}
	return nil
}
