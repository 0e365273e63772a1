package drill

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/lab/drill/emulate"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// Machines spreads a drill over many machines. Every one of them is given the same, but for its Place.
//
// The first machine has the studio and the locator, and judges. Each controller and then each origin has one of the next, if there
// are enough. The last Crowd have the viewers and the shared links, and those in between have the edges.
type Machines struct {
	Hosts []string
	Place int
	// Crowd is how many machines have viewers. The default is half of those that edges and viewers have between them, and any
	// that the edges have no use for.
	Crowd int
	// Servers, if set, deals the controllers, the origins and the edges each to that many machines after the first, as a small
	// venue does. All the rest have viewers.
	Servers int
	// Start is the scenario's time 0 by the first machine's date. The others learn it from there. A machine that comes
	// after it is one that has failed: it starts its nodes on whatever their disks hold, and founds nothing.
	Start time.Time
	// Authority is the folder of that name from kestrel init.
	Authority string
	// NetworkDelays is the caller's word that the network between the machines has the scenario's delay, jitter and loss.
	// The drill then adds none.
	NetworkDelays bool
	// PowerCuts leaves the scenario's kills to the caller, who cuts the power of the node's machine instead.
	PowerCuts bool
}

// check finds what would stop the drill before any machine waits for another.
func (m *Machines) check(s *scenario.Scenario) error {
	switch n := len(m.Hosts); {
	case n < 3 || m.Place < 0 || m.Place >= n:
		return fmt.Errorf("want at least 3 hosts and a place among them, have place %d of %d", m.Place, n)
	case m.NetworkDelays && s.Edges > 0:
		return errors.New("--network-delays: with edges a packet may cross the network twice, so leave the delay to the drill")
	}
	seats, err := m.seat(s)
	if err != nil || !m.PowerCuts {
		return err
	}
	return seats.checkPowerCuts(s)
}

func (m *Machines) addresses() ([]netip.Addr, error) {
	var all []netip.Addr
	for _, host := range m.Hosts {
		address, err := net.ResolveIPAddr("ip4", host)
		if err != nil {
			return nil, err
		}
		all = append(all, netip.AddrFrom4([4]byte(address.IP.To4())))
	}
	return all, nil
}

// onMachines builds this machine's share of a hall.
func onMachines(s *scenario.Scenario, m *Machines, delay, paced bool) (st *site, err error) {
	st = &site{name: fmt.Sprint("-m", m.Place), here: m.Place}
	if st.seats, err = m.seat(s); err != nil {
		return nil, err
	}
	if st.hosts, err = m.addresses(); err != nil {
		return nil, err
	}
	machine, err := emulate.Machine()
	if err != nil {
		return nil, err
	}
	span := emulate.Span{
		Hosts: st.hosts, Here: m.Place, Machine: machine, Key: uint32(m.Start.Unix()),
		Lossy: delay && !m.NetworkDelays && slices.ContainsFunc(s.Links, func(l scenario.Link) bool { return l.LossPercent > 0 }),
	}
	st, err = st.build(s, delay && !m.NetworkDelays, paced, func(d emulate.Delayer) (*emulate.Network, error) { return emulate.NewSpan(d, span) })
	if err != nil {
		machine.Close()
		return nil, err
	}
	st.close = func() {
		st.network.Close()
		machine.Close()
	}
	if m.NetworkDelays {
		st.limits = []string{"the links' delay, jitter and loss were left to the network between the machines, and not measured"}
	}
	if len(st.seats.split) > 0 {
		st.limits = append(st.limits, "each shard of a link with several senders had a wire of its own, with its part of the rate")
	}
	st.limits = append(st.limits, fmt.Sprintf("on many machines phones got packets of %d bytes, through tunnels; "+
		"the real network adds its delay and its limits", st.network.PacketBytes()))
	return st, nil
}

// machineOf is the address of the machine that has a node.
func (st *site) machineOf(node string) netip.Addr { return st.hosts[st.seats.nodes[node]] }
