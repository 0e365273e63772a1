package drill

import (
	"errors"
	"fmt"
	"net/netip"

	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/drill/emulate"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// site is where a hall stands: in namespaces on this machine, on its loopback, or on many machines.
type site struct {
	name    string            // of this machine
	places  map[string]*place // of every node, wherever it runs
	phone   func(viewer int) emulate.Phone
	phones  *emulate.Space
	viewers []int          // those that run here
	studio  *emulate.Space // nil if it runs elsewhere
	// studioAddress is where the origins see its segments come from.
	studioAddress netip.Addr
	limits        []string // what the emulation cannot enforce here
	delayed       bool     // the links' delay, jitter and loss are applied
	close         func()

	network *emulate.Network // only in namespaces

	// Only on many machines:
	hosts  []netip.Addr
	device *emulate.Device // this one's way to the others
}

// place is where one node runs.
type place struct {
	space        *emulate.Space // nil if on another machine
	host, public netip.Addr
	ports        ports
	uplink       *emulate.Device // nil on loopback
	downlink     *emulate.Device // nil but in namespaces
	wire         *emulate.Wire   // nil but for a shaped link
	shared       bool            // another node has the same host
}

// ports are a node's. Phones dial a link's front, and operators a controller's.
type ports struct{ main, ops, peer, front uint16 }

const portsPerNode, firstPort = 4, 7000

func portsFrom(first uint16) ports { return ports{first, first + 1, first + 2, first + 3} }

func (p *place) address(port uint16) string { return netip.AddrPortFrom(p.host, port).String() }

// member names a node.
type member struct {
	name string
	role trust.Role
	link scenario.Link
}

func members(s *scenario.Scenario) (all []member) {
	for i := range s.Controllers {
		all = append(all, member{name: scenario.ControllerName(i), role: trust.Controller})
	}
	for i := range s.Origins {
		all = append(all, member{name: scenario.OriginName(i), role: trust.Origin})
	}
	for _, link := range s.Links {
		all = append(all, member{name: link.ID, role: trust.Link, link: link})
	}
	return all
}

func everyViewer(s *scenario.Scenario) []int {
	viewers := make([]int, len(s.Viewers))
	for i := range viewers {
		viewers[i] = i
	}
	return viewers
}

// inNamespaces gives each node a namespace of its own. paced says that the links keep under their wires' rates by themselves.
func inNamespaces(s *scenario.Scenario, delay, paced bool) (*site, error) {
	delayer, limits := chooseDelayer(delay)
	network, err := emulate.NewNetwork(delayer)
	if err != nil {
		return nil, err
	}
	network.LongTrains = paced
	st := &site{
		places: map[string]*place{}, phone: emulate.PhoneAt, phones: network.Phones, viewers: everyViewer(s),
		studio: network.Backhaul, studioAddress: emulate.BackhaulAddress(), close: network.Close,
		network: network, delayed: delayer != "", limits: limits,
	}
	for _, m := range members(s) {
		host, err := network.AddHost()
		if err != nil {
			network.Close()
			return nil, err
		}
		p := &place{space: host.Space, host: host.Address, public: host.Public(), ports: portsFrom(firstPort), uplink: host.Uplink, downlink: host.Downlink}
		st.places[m.name] = p
		if m.role != trust.Link {
			continue
		}
		var air emulate.Air
		if st.delayed {
			air = airOf(m.link)
		}
		if p.wire, err = network.AddWire(host, p.ports.front, m.link.Kbps, air); err != nil {
			network.Close()
			return nil, err
		}
	}
	return st, nil
}

// onLoopback puts every node on free ports of this machine.
func onLoopback(s *scenario.Scenario) (*site, error) {
	machine, err := emulate.Machine()
	if err != nil {
		return nil, err
	}
	here := netip.MustParseAddr("127.0.0.1")
	st := &site{
		places: map[string]*place{}, phone: func(int) emulate.Phone { return emulate.Phone{} }, phones: machine,
		viewers: everyViewer(s), studio: machine, close: machine.Close,
		limits: []string{"the hall ran on loopback: no link or path was shaped or delayed"},
	}
	for _, m := range members(s) {
		p := &place{space: machine, host: here, public: here, shared: true}
		st.places[m.name] = p
		for _, port := range []*uint16{&p.ports.main, &p.ports.ops, &p.ports.peer, &p.ports.front} {
			held, release, err := freeport.Hold()
			if err != nil {
				st.close()
				return nil, err
			}
			rest := st.close
			*port, st.close = held, func() { release(); rest() }
		}
	}
	return st, nil
}

// setPaths changes a viewer's paths on the wires that are here.
func (st *site) setPaths(viewer int, paths scenario.Paths) (err error) {
	for link, ceiling := range paths {
		if wire := st.places[link].wire; wire != nil {
			err = errors.Join(err, wire.SetPath(st.phone(viewer), ceiling))
		}
	}
	if err != nil {
		return fmt.Errorf("shape the paths of viewer %d: %w", viewer, err)
	}
	return nil
}

// venue is all that the nodes are told of the scenario: the ladder, the delay, the nodes, the cameras and the links' first rates.
func (st *site) venue(s *scenario.Scenario) *venue.Venue {
	v := venue.Default()
	v.Ladder, v.LiveDelaySeconds = s.Ladder, s.LiveDelay().Seconds()
	for _, m := range members(s) {
		p := st.places[m.name]
		main, ops := p.address(p.ports.main), p.address(p.ports.ops)
		switch m.role {
		case trust.Controller:
			v.Controllers = append(v.Controllers, venue.Controller{
				Name: m.name, Address: main, Ops: ops, Peer: p.address(p.ports.peer), Console: p.address(p.ports.front),
			})
		case trust.Origin:
			v.Origins = append(v.Origins, venue.Origin{Name: m.name, Address: main, Ops: ops})
		default:
			id, _ := s.LinkID(m.name)
			v.Links = append(v.Links, venue.Link{
				Name: m.name, ID: id, Kbps: m.link.Kbps, Address: main, Ops: ops,
				Public: netip.AddrPortFrom(p.public, p.ports.front).String(),
			})
		}
	}
	for _, feed := range s.Feeds {
		if feed.Kind == scenario.Live {
			v.Feeds = append(v.Feeds, venue.Feed{Name: feed.ID})
		}
	}
	return v
}
