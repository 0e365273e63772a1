package emulate

import (
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/radio"
)

// twoEdges both serve their port with handle.
func twoEdges(t testing.TB, delayer Delayer, handle func(net.Conn)) (*Network, []*Host) {
	n, err := NewNetwork(delayer)
	must(t, err)
	t.Cleanup(n.Close)
	for range 2 {
		edge, err := n.AddHost()
		must(t, err)
		serve(t, edge.Space, handle)
	}
	return n, n.hosts
}

// wifiRig has two edges, and two radios in different zones.
type wifiRig struct {
	*Network
	radios []*Radio
}

func newWiFiRig(t testing.TB, setup RadioSetup, handle func(net.Conn)) wifiRig {
	n, edges := twoEdges(t, "", handle)
	wifi, err := n.AddWiFi(edges, setup.Air.LossPercent > 0)
	must(t, err)
	r := wifiRig{Network: n}
	for setup.Load = maxZoneLoad; len(r.radios) < 2; {
		one, err := wifi.AddRadio(setup)
		must(t, err)
		r.radios = append(r.radios, one)
	}
	return r
}

func (r wifiRig) phone(t testing.TB, solo plan.Kbps) (*Station, netip.Addr) {
	s := r.radios[0].NewStation()
	address, err := s.Lease()
	must(t, err)
	s.Roam(r.radios[0], solo, address)
	return s, address
}

func (n *Network) connect(t testing.TB, from netip.Addr, edge int) net.Conn {
	conn, err := dial(n.Phones, from, n.hosts[edge%len(n.hosts)].Public(), 20*time.Second)
	must(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

// wantEcho is patient only if it expects one. It returns how long that took.
func wantEcho(t testing.TB, want bool, conn net.Conn) time.Duration {
	t.Helper()
	began, patience := time.Now(), map[bool]time.Duration{false: 100 * time.Millisecond, true: 20 * time.Second}[want]
	must(t, conn.SetDeadline(began.Add(patience)))
	_, err := conn.Write([]byte{1})
	if err == nil {
		_, err = conn.Read(make([]byte, 64))
	}
	if (err == nil) != want {
		t.Fatalf("got %v, want an echo: %v", err, want)
	}
	return time.Since(began)
}

// A busy machine can only add time, so these tests have lower bounds alone. BenchmarkRadio has both.

func TestEdgesShareAWireAndItsPaths(t *testing.T) {
	const bytes, roundTrip = 150_000, 30 * time.Millisecond
	delayer, err := FindDelayer()
	must(t, err)
	n, edges := twoEdges(t, delayer, flood)
	subnets, err := Subnets(WiredRange, 2, 2)
	must(t, err)
	for i, c := range []struct{ wire, path plan.Kbps }{{8000, 100_000}, {100_000, 8000}} {
		wire, err := n.AddSharedWire(edges, subnets[i], port, c.wire, Air{RoundTrip: roundTrip})
		must(t, err)
		phone := PhoneIn(subnets[i], 1)
		must(t, wire.SetPath(phone, c.path))
		began := time.Now()
		conns := []net.Conn{n.connect(t, phone.Address, 0), n.connect(t, phone.Address, 1)}
		if took := time.Since(began); took < 2*roundTrip {
			t.Errorf("two connections took %v", took)
		}
		for _, conn := range conns {
			_, err := io.CopyN(io.Discard, conn, bytes)
			must(t, err)
		}
		counted, err := wire.Bytes()
		if rate := plan.RateOf(2*bytes, time.Since(began)); rate > 8000 || err != nil || counted < 2*bytes {
			t.Errorf("%+v carried %d kbit/s from two edges, and counted %d bytes (%v)", c, rate, counted, err)
		}
		wantReach(t, false, n.Phones, PhoneIn(subnets[i], 0).Address, edges[0].Public())
	}
	restore, err := edges[0].CutFromPhones(port)
	must(t, err)
	phone := PhoneIn(subnets[1], 1).Address
	wantReach(t, false, n.Phones, phone, edges[0].Public())
	wantReach(t, true, n.Phones, phone, edges[1].Public())
	must(t, restore())
	wantReach(t, true, n.Phones, phone, edges[0].Public())
}

func TestPhonesOnARadioShareItsTime(t *testing.T) {
	const airtime, share = 200 * time.Millisecond, 0.5
	r, began := newWiFiRig(t, RadioSetup{Share: share}, flood), time.Now()
	solos, conns := []plan.Kbps{4000, 40_000}, []net.Conn{}
	for edge, solo := range solos {
		_, address := r.phone(t, solo)
		conns = append(conns, r.connect(t, address, edge))
	}
	for i, conn := range conns {
		_, err := io.CopyN(io.Discard, conn, int64(solos[i].Bytes(airtime)))
		must(t, err)
	}
	if took := time.Since(began); took < time.Duration(float64(2*airtime)/share) {
		t.Errorf("it took only %v", took)
	}
	if bytes, _ := r.radios[0].Bytes(); bytes < int64((solos[0] + solos[1]).Bytes(airtime)) {
		t.Errorf("the radio counted %d bytes", bytes)
	}
}

func TestARoamKeepsConnectionsUnlessTheAddressChanges(t *testing.T) {
	const roundTrip = 20 * time.Millisecond
	r := newWiFiRig(t, RadioSetup{Share: 1, Air: Air{RoundTrip: roundTrip}}, echo)
	phone, address := r.phone(t, 50_000)
	open := func() net.Conn { return r.connect(t, address, 0) }
	onDead, inGap, kept, old := open(), open(), open(), open()

	r.radios[0].SetShare(0)
	wantEcho(t, false, onDead)
	r.radios[0].SetShare(1)
	phone.Roam(nil, 0, address)
	wantEcho(t, false, inGap)
	r.radios[0].SetShare(0)
	phone.Roam(r.radios[1], 50_000, address)
	if took := wantEcho(t, true, kept); took < roundTrip {
		t.Errorf("an echo took %v", took)
	}

	address, err := phone.Lease()
	must(t, err)
	phone.Roam(r.radios[1], 50_000, address)
	wantEcho(t, false, old)
	wantEcho(t, true, open())
}

// The sender's buffer is far smaller than the burst, so its writes would wait if the radio pushed back.
func TestARadioDropsWhatItCannotHoldAndDoesNotPushBack(t *testing.T) {
	const size, onWire = 1000, 1042
	r := newWiFiRig(t, RadioSetup{Share: 1}, echo)
	phone, address := r.phone(t, 1) // which takes 8 s for each
	var conn *net.UDPConn
	must(t, r.hosts[0].Space.Do(func() (err error) {
		conn, err = net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(address, port)))
		return err
	}))
	defer conn.Close()
	must(t, conn.SetWriteBuffer(16<<10))
	must(t, conn.SetDeadline(time.Now().Add(20*time.Second)))
	for r.DelayStats().Packets < 10 { // have been decided
		_, err := conn.Write(make([]byte, size))
		must(t, err)
	}
	r.radios[0].change(func() {
		if held, want := len(phone.queue), radio.QueueBytes/onWire; held > want || held < want-2 {
			t.Errorf("it holds %d packets, want %d", held, want)
		}
	})
}

// BenchmarkRadio compares what TCP gets over a full radio with what the model gives each phone, and times an echo on an idle one.
func BenchmarkRadio(b *testing.B) {
	const period, roundTrip = 10 * time.Second, 8 * time.Millisecond
	solos := []plan.Kbps{14_000, 41_000, 90_000, 124_000, 190_000, 239_000}
	for _, loss := range []float64{0, 0.3} {
		b.Run(fmt.Sprint("loss=", loss), func(b *testing.B) {
			setup := RadioSetup{Share: 0.88, Air: Air{RoundTrip: roundTrip, LossPercent: loss}}
			r, got := newWiFiRig(b, setup, flood), make([]counter, len(solos))
			for i, solo := range solos {
				_, address := r.phone(b, solo)
				for edge := range 4 { // or TCP would now and then leave the phone's queue empty
					go func(conn net.Conn) { _, _ = io.Copy(&got[i], conn) }(r.connect(b, address, edge))
				}
			}
			time.Sleep(time.Second)
			for i := range got {
				got[i].Store(0)
			}
			for b.Loop() {
				time.Sleep(period)
			}
			var ratios []float64
			var mean float64
			for i, solo := range solos {
				due := float64(solo.Bytes(b.Elapsed())) * setup.Share / float64(len(solos)) * payloadBytes / (payloadBytes + headerBytes) * (1 - loss/100)
				ratios = append(ratios, float64(got[i].Load())/due)
				mean += ratios[i] / float64(len(solos))
			}
			b.ReportMetric(mean, "air/model")
			b.ReportMetric(slices.Min(ratios), "least-phone")
			b.ReportMetric(slices.Max(ratios), "most-phone")
		})
	}
	b.Run("echo", func(b *testing.B) {
		r := newWiFiRig(b, RadioSetup{Share: 0.88, Air: Air{RoundTrip: roundTrip}}, echo)
		_, address := r.phone(b, 124_000)
		conn := r.connect(b, address, 0)
		for b.Loop() {
			wantEcho(b, true, conn)
		}
		b.ReportMetric(float64(b.Elapsed()/time.Duration(b.N)-roundTrip)/1e6, "ms-added")
	})
}

type counter struct{ atomic.Int64 }

func (c *counter) Write(b []byte) (int, error) {
	c.Add(int64(len(b)))
	return len(b), nil
}
