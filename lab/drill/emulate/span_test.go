package emulate

import (
	"io"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// newSpanRig is each machine's share of a network. Machines 0 and 1 have an edge each, and 2 and 3 are for links and phones.
// The network under them carries only their own addresses, and no trains.
func newSpanRig(t *testing.T, handle func(net.Conn)) (shares []*Network) {
	delayer, err := FindDelayer()
	must(t, err)
	under, err := NewNetwork("")
	must(t, err)
	t.Cleanup(under.Close)
	under.BackhaulMTU = SpanMTU
	var hosts []netip.Addr
	for range 4 {
		machine, err := under.AddHost()
		must(t, err)
		must(t, machine.Space.netlink.LinkSetGSOMaxSegs(machine.Uplink.link(), 1))
		hosts = append(hosts, machine.Address)
	}
	for here, machine := range under.hosts {
		n, err := NewSpan(delayer, Span{Hosts: hosts, Here: here, Machine: machine.Space})
		must(t, err)
		t.Cleanup(n.Close)
		for on := range 2 {
			edge, err := n.AddHostOn(on)
			if must(t, err); on == here {
				serve(t, edge.Space, handle)
			}
		}
		shares = append(shares, n)
	}
	return shares
}

func TestEdgesAndPhonesOnFourMachinesShareOneWire(t *testing.T) {
	const bytes, kbps, roundTrip = 200_000, 8000, 30 * time.Millisecond
	shares := newSpanRig(t, flood)
	subnets, err := Subnets(WiredRange, 1, 4)
	must(t, err)
	phone := func(machine int) Phone { return PhoneIn(subnets[0], machine) }
	var wire *Wire
	for here, n := range shares {
		w, err := n.AddSharedWireOn(2, n.hosts, subnets[0], port, kbps, Air{RoundTrip: roundTrip})
		if must(t, err); (w != nil) != (here == 2) {
			t.Fatalf("machine %d has the wire: %v", here, w != nil)
		} else if w != nil {
			wire = w
		}
		must(t, n.Seat(phone(2).Address, 2))
		must(t, n.Seat(phone(3).Address, 3))
	}
	wantReach(t, false, shares[3].Phones, phone(3).Address, shares[3].hosts[0].Public())
	must(t, wire.SetPath(phone(2), 100_000))
	must(t, wire.SetPath(phone(3), 100_000))

	began := time.Now()
	var all sync.WaitGroup
	for _, machine := range []int{2, 3} {
		for edge := range 2 {
			dialled := time.Now()
			conn := shares[machine].connect(t, phone(machine).Address, edge)
			if took := time.Since(dialled); took < roundTrip {
				t.Errorf("a phone on machine %d connected in %v", machine, took)
			}
			all.Go(func() {
				if _, err := io.CopyN(io.Discard, conn, bytes); err != nil {
					t.Error(err)
				}
				_ = conn.Close()
			})
		}
	}
	all.Wait()
	counted, err := wire.Bytes()
	if rate := plan.RateOf(4*bytes, time.Since(began)); rate > kbps || err != nil || counted < 4*bytes {
		t.Errorf("the wire carried %d kbit/s, and counted %d bytes (%v)", rate, counted, err)
	}

	restore, err := shares[0].hosts[0].CutFromPhones(port)
	must(t, err)
	for edge, want := range []bool{false, true} {
		wantReach(t, want, shares[3].Phones, phone(3).Address, shares[3].hosts[edge].Public())
	}
	must(t, restore())
	wantReach(t, true, shares[3].Phones, phone(3).Address, shares[3].hosts[0].Public())
}

func TestAPhoneKeepsItsConnectionsAsItRoamsToAnotherMachinesRadio(t *testing.T) {
	const home, away, roundTrip = 2, 3, 20 * time.Millisecond
	shares := newSpanRig(t, echo)
	var address netip.Addr
	radios, phones := make([]map[int]*Radio, len(shares)), make([]*Station, len(shares))
	for here, n := range shares {
		wifi, err := n.AddWiFi(n.hosts, false)
		must(t, err)
		radios[here] = map[int]*Radio{}
		for _, machine := range []int{home, away} {
			radios[here][machine], err = wifi.AddRadio(RadioSetup{Share: 1, Air: Air{RoundTrip: roundTrip}, Load: maxZoneLoad, Machine: machine})
			must(t, err)
		}
		phones[here] = radios[here][home].NewStation()
		address, err = phones[here].Lease()
		must(t, err)
		must(t, phones[here].Expect())
		must(t, n.Seat(address, home))
	}
	roam := func(machine int) {
		for here, n := range shares {
			phones[here].Roam(radios[here][machine], 50_000, address)
			must(t, n.Steer(address, machine))
		}
	}
	roam(home)
	conns := []net.Conn{shares[home].connect(t, address, 0), shares[home].connect(t, address, 1)}
	for _, machine := range []int{away, home, away} {
		roam(machine)
		for _, conn := range conns {
			before, _ := radios[machine][machine].Bytes()
			if took := wantEcho(t, true, conn); took < roundTrip {
				t.Errorf("an echo by the radio of machine %d took %v", machine, took)
			}
			if after, _ := radios[machine][machine].Bytes(); after == before {
				t.Errorf("the radio of machine %d did not send the echo", machine)
			}
		}
	}
	radios[away][away].SetShare(0)
	wantEcho(t, false, conns[0])
}
