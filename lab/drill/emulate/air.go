package emulate

import (
	"errors"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Air is what happens to the packets between a link and its phones, besides their shaping.
//
// The whole round trip is put on what the phones send. Those packets are small and few, and the link's side of the
// shaper then behaves the same with a delay as without.
type Air struct {
	// RoundTrip is how long every packet is held.
	RoundTrip time.Duration
	// Jitter is the most that a packet is held beyond that. Each draws its own extra, evenly from 0 up, but none
	// overtakes an earlier packet of the same phone: a radio's retries delay frames and keep their order.
	Jitter time.Duration
	// LossPercent is each packet's chance of being lost, each way. One to a phone is lost after it has used the wire.
	LossPercent float64
}

// maxHeldPackets bounds a delayer's queue. It is several seconds of a busy link's acknowledgements.
const maxHeldPackets = 1 << 17

// Delayer names the part of the kernel that holds packets back.
type Delayer string

// The delayers, the preferred one first.
const (
	Netem   Delayer = "netem"
	NFQueue Delayer = "nfqueue"
)

// FindDelayer tries each delayer in a spare namespace, and returns the first that this kernel has.
func FindDelayer() (Delayer, error) {
	var failures error
	for _, delayer := range []Delayer{Netem, NFQueue} {
		err := delayer.try()
		if err == nil {
			return delayer, nil
		}
		failures = errors.Join(failures, err)
	}
	return "", failures
}

func (by Delayer) try() error {
	n, err := NewNetwork(by)
	if err != nil {
		return err
	}
	defer n.Close()
	h, err := n.AddHost()
	if err == nil {
		_, err = n.AddWire(h, 1, 1, Air{RoundTrip: time.Millisecond})
	}
	return err
}

// applyAir puts the air on a veth, given the link's end and the phones', and the devices by which its senders receive.
func (n *Network) applyAir(air Air, rate plan.Kbps, radio, far *Device, fronts []*Device) error {
	if air.LossPercent > 0 {
		if err := applyLoss(air.LossPercent/100, radio, far); err != nil {
			return err
		}
	}
	switch {
	case air.RoundTrip+air.Jitter == 0:
		return nil
	case n.delayer == Netem:
		return far.delayByNetem(air)
	case n.delayer == NFQueue:
		t := n.tickerFor(rate, air)
		for _, front := range fronts {
			if err := t.delay(front, air); err != nil {
				return err
			}
		}
		return nil
	}
	return errors.New("this network was made without a delayer")
}
