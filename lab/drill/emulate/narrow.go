package emulate

import (
	"errors"
	"fmt"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Narrow holds all that the device sends to one rate, behind one queue of about 100 ms, as a plain wire does. It may be called
// again, to change the rate. The device must have no Shaper.
func (d *Device) Narrow(rate plan.Kbps) error {
	const only = root | 1
	s, tree := &Shaper{device: d}, netlink.NewHtb(netlink.QdiscAttrs{LinkIndex: d.index, Parent: netlink.HANDLE_ROOT, Handle: root})
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.narrowed {
		return s.setClass(only, root, rate, rate, linkBurst)
	}
	tree.Defcls, d.narrowed = only&0xffff, true
	if err := d.space.netlink.QdiscAdd(tree); err != nil {
		return fmt.Errorf("add an htb qdisc: %w", err)
	}
	packets := min(max(rate.Bytes(100*time.Millisecond)/mtu, 16), 4*queuePackets)
	return errors.Join(s.setClass(only, root, rate, rate, linkBurst), s.bound(only, uint32(packets)))
}
