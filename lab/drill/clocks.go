package drill

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/lab/drill/courier"
)

// A drill has one clock: the first machine's date when its runner started, and that machine's uptime since. Every other
// runner asks for it before anything else, and from then on counts its own machine's uptime.

const (
	// A runner waits this long for the first machine's to start.
	firstMachineTime = 2 * time.Minute
	// A judge allows clocks to differ by twice this.
	harmlessDrift = 50 * time.Millisecond
	// The cameras began this long before time 0, so that they are rolling whenever the studio starts.
	filmingAhead = 100 * plan.SegmentTime
)

// agreeOnTime sets the records' clock and, on many machines, time 0.
func (h *Hall) agreeOnTime(ctx context.Context) (err error) {
	h.clock = record.OwnClock()
	m := h.Machines
	if m == nil {
		return nil
	}
	if err := m.check(h.Scenario); err != nil {
		return err
	}
	if h.Authority, err = trust.OpenAuthority(m.Authority); err != nil {
		return err
	}
	agreed := courier.Time{Clock: h.clock, Zero: m.Start}
	if m.Place != 0 {
		if agreed, err = h.askTime(ctx); err != nil {
			return fmt.Errorf("ask %s for the time: %w", m.Hosts[0], err)
		}
	} else if m.Start.IsZero() {
		return errors.New("the first machine must be told when to start")
	}
	m.Start, h.clock, h.zero = agreed.Zero, agreed.Clock, agreed.Clock.When(agreed.Zero)
	h.beat, h.cameBackS = h.zero.Add(-filmingAhead), time.Since(h.zero).Seconds()
	h.late = h.cameBackS > 0
	return nil
}

// askTime makes keys of its own, since what the nodes' folders are given depends on the answer.
func (h *Hall) askTime(ctx context.Context) (courier.Time, error) {
	dir, err := os.MkdirTemp("", "kestrel-keys")
	if err != nil {
		return courier.Time{}, err
	}
	defer os.RemoveAll(dir)
	if err := h.Authority.Issue(dir, trust.Identity{Role: trust.Operator, Name: node.OperatorFolder}); err != nil {
		return courier.Time{}, err
	}
	keys, err := trust.Load(dir)
	if err != nil {
		return courier.Time{}, err
	}
	c := h.callFirstMachine(keys)
	defer c.Close()
	for began := time.Now(); ; {
		agreed, err := c.AskTime(ctx)
		if err == nil || time.Since(began) > firstMachineTime || !sleep.For(ctx, 100*time.Millisecond) {
			return agreed, err
		}
	}
}

// callFirstMachine makes a courier that only asks.
func (h *Hall) callFirstMachine(keys *trust.Keys) *courier.Courier {
	return courier.New("", net.JoinHostPort(h.Machines.Hosts[0], strconv.Itoa(recordsPort)), keys.ClientTLS(trust.Operator))
}

// noteDrift says so if this machine's uptime has not kept pace with the first one's, as when a virtual machine was suspended.
func (h *Hall) noteDrift(ctx context.Context, c *courier.Courier) {
	now, err := c.AskTime(ctx)
	if drift := h.clock.Boot.Sub(now.Clock.Boot); err == nil && drift.Abs()-now.Doubt > harmlessDrift {
		h.note(fmt.Sprintf("the clock of %s gained %v on the first machine's", h.Machines.Hosts[h.Machines.Place], drift.Round(time.Millisecond)))
	}
}
