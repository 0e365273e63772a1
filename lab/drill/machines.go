package drill

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/lab/drill/emulate"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// Machines spreads a drill over many machines. Every one of them is given the same, but for its Place.
//
// The first machine has the studio, and judges. Each controller and then each origin has one of the next, if there are
// enough. The last Crowd have the viewers, and those in between have the links.
type Machines struct {
	Hosts []string
	Place int
	// Crowd is how many machines have viewers. The default is half of those that links and viewers have between them.
	Crowd int
	// Start is the scenario's time 0 by the first machine's date. The others learn it from there. A machine that comes
	// after it is one that has failed: it starts its nodes on whatever their disks hold, and founds nothing.
	Start time.Time
	// Authority is the folder of that name from kestrel init.
	Authority string
	// NetworkDelays is the caller's word that the network between the machines has the scenario's delay, jitter and loss.
	// The drill adds none there: it cannot lose single packets on an interface whose settings are not its own.
	NetworkDelays bool
	// PowerCuts leaves the scenario's kills to the caller, who cuts the power of the node's machine instead.
	PowerCuts bool
}

// Phones that share a machine's address have blocks of its upper ports.
const (
	firstPhonePort = 1 << 15
	maxPhones      = firstPhonePort / emulate.PhonePorts
)

// seating says which machine has what.
type seating struct {
	nodes   map[string]int
	viewers []seat
	core    int // how many machines the judge, the controllers and the origins have
}

type seat struct{ machine, number int }

func (m *Machines) check() error {
	if n := len(m.Hosts); n < 3 || m.Place < 0 || m.Place >= n {
		return fmt.Errorf("want at least 3 hosts and a place among them, have place %d of %d", m.Place, n)
	}
	return nil
}

func (m *Machines) seat(s *scenario.Scenario) (seating, error) {
	n := len(m.Hosts)
	seats := seating{nodes: map[string]int{}, viewers: make([]seat, len(s.Viewers)), core: min(1+s.Controllers+s.Origins, n-2)}
	crowd := cmp.Or(m.Crowd, (n-seats.core)/2)
	forLinks := n - seats.core - crowd
	if crowd < 1 || forLinks < 1 || len(s.Viewers) > crowd*maxPhones {
		return seating{}, fmt.Errorf("cannot give %d of the last %d hosts to the crowd: links need one, and every %d viewers one",
			crowd, n-seats.core, maxPhones)
	}
	for i, member := range members(s) {
		seats.nodes[member.name] = (1 + i) % seats.core
		if id, ok := s.LinkID(member.name); ok {
			// Neighbours are dealt to different machines: none gets all of the fullest end, and one that falters
			// does not take all of a phone's paths with it.
			seats.nodes[member.name] = seats.core + int(id)%forLinks
		}
	}
	// Viewers sit with their neighbours, so that a machine talks to few others.
	nearest, viewers := make([]int, len(s.Viewers)), everyViewer(s)
	for i, v := range s.Viewers {
		if len(v.Paths) > 0 {
			best := slices.MaxFunc(slices.Sorted(maps.Keys(v.Paths)), func(a, b string) int { return cmp.Compare(v.Paths[a], v.Paths[b]) })
			id, _ := s.LinkID(best)
			nearest[i] = int(id)
		}
	}
	slices.SortStableFunc(viewers, func(a, b int) int { return cmp.Compare(nearest[a], nearest[b]) })
	filled := make([]int, crowd)
	for i, viewer := range viewers {
		machine := i * crowd / len(viewers)
		seats.viewers[viewer] = seat{n - crowd + machine, filled[machine]}
		filled[machine]++
	}
	return seats, nil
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

// onMachines runs this machine's share on its own interface.
func onMachines(s *scenario.Scenario, m *Machines) (*site, error) {
	if s.Edges > 0 {
		return nil, errors.New("a scenario with edges must be drilled on one machine, since one shaper has to see all that they send on a link")
	}
	seats, err := m.seat(s)
	if err != nil {
		return nil, err
	}
	hosts, err := m.addresses()
	if err != nil {
		return nil, err
	}
	machine, err := emulate.Machine()
	if err != nil {
		return nil, err
	}
	device, err := machine.DeviceTo(hosts[(m.Place+1)%len(hosts)])
	if err != nil {
		return nil, err
	}
	device.Reset() // of an earlier drill that was killed
	st := &site{
		name: fmt.Sprint("-m", m.Place), places: map[string]*place{}, phones: machine, hosts: hosts, studioAddress: hosts[0], device: device,
		phone: func(viewer int) emulate.Phone {
			seat := seats.viewers[viewer]
			return emulate.Phone{Address: hosts[seat.machine], Port: uint16(firstPhonePort + seat.number*emulate.PhonePorts)}
		},
		delayed: m.NetworkDelays,
		close: func() {
			device.Reset()
			machine.Close()
		},
	}
	for viewer, seat := range seats.viewers {
		if seat.machine == m.Place {
			st.viewers = append(st.viewers, viewer)
		}
	}
	if m.Place == 0 {
		st.studio, st.limits = machine, m.limits(s, seats, device)
	}
	st.placeNodes(s, seats, m.Place, machine)
	if err := st.shape(s); err != nil {
		st.close()
		return nil, err
	}
	return st, nil
}

func (st *site) placeNodes(s *scenario.Scenario, seats seating, here int, machine *emulate.Space) {
	neighbours, placed := map[int]int{}, map[int]int{}
	for _, at := range seats.nodes {
		neighbours[at]++
	}
	for _, member := range members(s) {
		at := seats.nodes[member.name]
		p := &place{
			host: st.hosts[at], public: st.hosts[at], shared: neighbours[at] > 1 || at == 0,
			ports: portsFrom(uint16(firstPort + placed[at]*portsPerNode)),
		}
		if placed[at]++; at == here {
			p.space, p.uplink = machine, st.device
		}
		st.places[member.name] = p
	}
}

// shape puts the links that are here behind one shaper.
func (st *site) shape(s *scenario.Scenario) (err error) {
	var shaper *emulate.Shaper
	st.wires = map[string]*emulate.Wire{}
	for _, link := range s.Links {
		p := st.places[link.ID]
		if p.space == nil {
			continue
		}
		if shaper == nil {
			if shaper, err = st.device.Shape(true); err != nil {
				return errors.Join(err, errors.New("the interface must not have a root qdisc of somebody else's"))
			}
		}
		if st.wires[link.ID], err = shaper.AddWire(p.ports.front, link.Kbps); err != nil {
			return err
		}
	}
	return nil
}

func (m *Machines) limits(s *scenario.Scenario, seats seating, device *emulate.Device) []string {
	limits := []string{
		fmt.Sprintf("on many machines only what links send to phones is shaped, in the machines' own packets (MTU %d) and "+
			"with their own TCP settings; the real network adds its delay and its limits", device.MTU()),
	}
	if m.NetworkDelays {
		limits = append(limits, "the links' delay, jitter and loss were left to the network between the machines, and not measured")
	} else {
		limits = append(limits, notDelayed+"a drill on many machines adds none")
	}
	if seats.core < 1+s.Controllers+s.Origins {
		limits = append(limits, "controllers and origins shared machines")
	}
	return limits
}
