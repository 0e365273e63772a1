package drill

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/drill/emulate"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// site is where a hall stands: in namespaces, on this machine or on many, or else on this machine's loopback.
type site struct {
	name    string            // of this machine
	places  map[string]*place // of every node, wherever it runs
	phone   func(viewer int) emulate.Phone
	wires   map[string]*emulate.Wire // that are shaped here, by the names of shards.go
	subnets map[string]netip.Prefix  // of the wires that edges share
	phones  *emulate.Space
	viewers []int          // those that run here
	studio  *emulate.Space // nil if it runs elsewhere
	// studioAddress is where the origins see its segments come from.
	studioAddress netip.Addr
	limits        []string // what the emulation cannot enforce here
	delayed       bool     // the links' delay, jitter and loss are applied here
	close         func()

	network  *emulate.Network // only in namespaces
	radios   map[string]*emulate.Radio
	stations map[int]*station // by viewer

	seats seating
	here  int          // this machine's place
	hosts []netip.Addr // of the machines; nil on one
}

// place is where one node runs.
type place struct {
	space        *emulate.Space // nil if on another machine
	host, public netip.Addr
	ports        ports
	uplink       *emulate.Device // nil on loopback
	downlink     *emulate.Device // nil but in namespaces
	emulated     *emulate.Host   // nil but in namespaces
}

// ports are a node's. Phones dial a link's front, and operators a controller's.
type ports struct{ main, ops, peer, front uint16 }

const firstPort = 7000

func portsFrom(first uint16) ports { return ports{first, first + 1, first + 2, first + 3} }

func (p *place) address(port uint16) string { return netip.AddrPortFrom(p.host, port).String() }

// member names a node.
type member struct {
	name string
	role trust.Role
}

func members(s *scenario.Scenario) (all []member) {
	for i := range s.Controllers {
		all = append(all, member{name: scenario.ControllerName(i), role: trust.Controller})
	}
	for i := range s.Origins {
		all = append(all, member{name: scenario.OriginName(i), role: trust.Origin})
	}
	for _, name := range s.EdgeNames() {
		all = append(all, member{name: name, role: trust.Link})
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

// inNamespaces builds a whole hall on this machine. paced says that the links keep under their wires' rates by themselves.
func inNamespaces(s *scenario.Scenario, delay, paced bool) (*site, error) {
	st := &site{}
	return st.build(s, delay, paced, emulate.NewNetwork)
}

// build gives each node that is seated here a namespace of its own, and adds the links that are seated here.
func (st *site) build(s *scenario.Scenario, delay, paced bool, open func(emulate.Delayer) (*emulate.Network, error)) (*site, error) {
	delayer, limits := chooseDelayer(delay)
	network, err := open(delayer)
	if err != nil {
		return nil, err
	}
	network.LongTrains = paced
	st.network, st.close, st.delayed, st.limits = network, network.Close, delayer != "", append(limits, fileLimits(s)...)
	st.places, st.wires, st.phone, st.phones = map[string]*place{}, map[string]*emulate.Wire{}, emulate.PhoneAt, network.Phones
	st.viewers = slices.DeleteFunc(everyViewer(s), func(viewer int) bool { return st.seats.viewers[viewer] != st.here })
	if st.studioAddress = emulate.BackhaulAddress(); st.here == 0 {
		st.studio = network.Backhaul
	}
	if err := st.buildNetwork(s); err != nil {
		network.Close()
		return nil, err
	}
	return st, nil
}

func (st *site) buildNetwork(s *scenario.Scenario) error {
	var edges []*emulate.Host
	ports := portsFrom(firstPort)
	for _, m := range members(s) {
		host, err := st.network.AddHostOn(st.seats.nodes[m.name])
		if err != nil {
			return err
		}
		st.places[m.name] = &place{
			space: host.Space, host: host.Address, public: host.Public(), ports: ports, uplink: host.Uplink, downlink: host.Downlink, emulated: host,
		}
		if m.role == trust.Link {
			edges = append(edges, host)
		}
	}
	if err := st.giveSubnets(s, emulate.WiredRange); err != nil {
		return err
	}
	// Wires that are added one after the other, and have the same delay, share the work of it.
	for _, link := range slices.SortedStableFunc(slices.Values(s.Links), func(a, b scenario.Link) int { return cmp.Compare(a.DelayMs, b.DelayMs) }) {
		names := st.seats.split.wires(link.ID)
		for _, name := range names {
			var wire *emulate.Wire
			var err error
			if subnet, shared := st.subnets[name]; shared {
				wire, err = st.network.AddSharedWireOn(st.seats.links[name], edges, subnet, ports.front, link.Kbps/plan.Kbps(len(names)), st.airOf(link))
			} else if !link.IsRadio() {
				wire, err = st.network.AddWire(st.places[name].emulated, ports.front, link.Kbps, st.airOf(link))
			}
			if err != nil {
				return err
			}
			if wire != nil {
				st.wires[name] = wire
			}
		}
	}
	if err := st.seatWiredPhones(s); err != nil {
		return err
	}
	return st.buildWiFi(s, edges)
}

// has tells whether a link is shaped and counted on this machine.
func (st *site) has(link string) bool { return st.seats.links[link] == st.here }

// seatWiredPhones tells the network of each address that a phone here, or a wire here, will ever use.
func (st *site) seatWiredPhones(s *scenario.Scenario) error {
	for viewer := range s.Viewers {
		home := st.seats.viewers[viewer]
		for _, link := range everReached(s, viewer) {
			if id, _ := s.LinkID(link); !s.Links[id].IsRadio() && (home == st.here || st.has(st.seats.split.wireOf(link, viewer))) {
				if err := st.network.Seat(st.phoneOn(link, viewer).Address, home); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// everReached names the links that a viewer reaches at any time.
func everReached(s *scenario.Scenario, viewer int) []string {
	links := slices.Collect(maps.Keys(s.Viewers[viewer].Paths))
	for _, i := range s.EventsOf(viewer) {
		links = slices.AppendSeq(links, maps.Keys(s.Events[i].Paths))
	}
	slices.Sort(links)
	return slices.Compact(links)
}

// onLoopback puts every node on free ports of this machine.
func onLoopback(s *scenario.Scenario) (*site, error) {
	if s.HasRadios() {
		return nil, errors.New("a hall on loopback has no radios")
	}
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
	if err := st.giveSubnets(s, netip.MustParsePrefix("127.128.0.0/9")); err != nil {
		st.close()
		return nil, err
	}
	for _, m := range members(s) {
		p := &place{space: machine, host: here, public: here}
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
		if wire := st.wires[st.seats.split.wireOf(link, viewer)]; wire != nil {
			err = errors.Join(err, wire.SetPath(st.phoneOn(link, viewer), ceiling))
		}
	}
	if err != nil {
		return fmt.Errorf("shape the paths of viewer %d: %w", viewer, err)
	}
	return nil
}

// venue is all that the nodes are told of the scenario: the ladder, the delay, the nodes, their rooms, the cameras and the links' first rates.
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
			public := netip.AddrPortFrom(p.public, p.ports.front).String()
			v.Edges = append(v.Edges, venue.Edge{Name: m.name, ID: plan.EdgeID(len(v.Edges)), Public: public, Address: main, Ops: ops})
		}
	}
	for i, l := range s.Links {
		link := venue.Link{Name: l.ID, ID: plan.LinkID(i), Kbps: l.Kbps}
		if _, shared := st.subnets[l.ID]; shared {
			for _, wire := range st.seats.split.wires(l.ID) {
				link.Subnets = append(link.Subnets, st.subnets[wire].String())
			}
			link.Senders = s.Senders(l)
		} else if l.IsRadio() {
			link.Air, v.WiFi.Subnets = l.Air, []string{emulate.WiFiRange.String()}
		} else {
			link.Public, link.Address, link.Ops = v.Edges[i].Public, v.Edges[i].Address, v.Edges[i].Ops
		}
		v.Links = append(v.Links, link)
	}
	if s.Edges == 0 {
		v.Edges = nil
	}
	for i, nodes := range s.AllRooms() {
		v.Rooms = append(v.Rooms, venue.Room{Name: fmt.Sprint("room", i), Nodes: nodes})
	}
	for _, feed := range s.Feeds {
		if feed.Kind == scenario.Live {
			v.Feeds = append(v.Feeds, venue.Feed{Name: feed.ID})
		}
	}
	return v
}
