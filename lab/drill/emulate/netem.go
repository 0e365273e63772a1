package emulate

import (
	"time"

	"github.com/vishvananda/netlink"
)

// Air is what netem does to the packets between a link and its phones, each way.
type Air struct {
	Delay       time.Duration
	LossPercent float64
}

// HasNetem tells whether this kernel can delay and lose packets.
func HasNetem() bool {
	s, err := NewSpace()
	if err != nil {
		return false
	}
	defer s.Close()
	return (&Device{space: s, index: loopback.Index}).delay(netlink.HANDLE_ROOT, Air{Delay: time.Millisecond}) == nil
}

// delay makes netem the queue of a class, or of the whole device.
func (d *Device) delay(parent uint32, air Air) error {
	limit := uint32(queuePackets + air.Delay/(100*time.Microsecond)) // packets in the air count too
	if parent == netlink.HANDLE_ROOT {
		limit *= 100 // all of a link's phones share it
	}
	return d.space.netlink.QdiscAdd(netlink.NewNetem(
		netlink.QdiscAttrs{LinkIndex: d.index, Parent: parent},
		netlink.NetemQdiscAttrs{Latency: uint32(air.Delay.Microseconds()), Loss: float32(air.LossPercent), Limit: limit},
	))
}
