package emulate

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func TestMain(m *testing.M) {
	if Allowed() {
		os.Exit(m.Run())
	}
	code, err := Rerun(context.Background())
	if err != nil {
		fmt.Println(err)
		code = 1
	}
	os.Exit(code)
}

const port = 443

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// rig is one link that serves its port with handle.
type rig struct {
	*Network
	link *Host
	wire *Wire
}

func newRig(t *testing.T, rate plan.Kbps, air Air, handle func(net.Conn)) rig {
	return newDelayedRig(t, rate, "", air, handle)
}

func newDelayedRig(t *testing.T, rate plan.Kbps, delayer Delayer, air Air, handle func(net.Conn)) rig {
	n, err := NewNetwork(delayer)
	must(t, err)
	t.Cleanup(n.Close)
	n.LongTrains = true
	link, err := n.AddHost()
	must(t, err)
	wire, err := n.AddWire(link, port, rate, air)
	must(t, err)
	serve(t, link.Space, handle)
	return rig{n, link, wire}
}

func serve(t testing.TB, s *Space, handle func(net.Conn)) {
	var listener net.Listener
	must(t, s.Do(func() (err error) {
		listener, err = net.Listen("tcp4", fmt.Sprint(":", port))
		return err
	}))
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				handle(conn)
				_ = conn.Close()
			}()
		}
	}()
}

func flood(conn net.Conn) {
	for block := make([]byte, 64<<10); ; {
		if _, err := conn.Write(block); err != nil {
			return
		}
	}
}

func echo(conn net.Conn) { _, _ = io.Copy(conn, conn) }

// dial gives up after patience. A test that expects success is patient, so that a busy machine does not fail it.
func dial(s *Space, from, to netip.Addr, patience time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	return s.Dial(ctx, from, netip.AddrPortFrom(to, port).String())
}

func wantReach(t *testing.T, want bool, s *Space, from, to netip.Addr) {
	t.Helper()
	patience := 200 * time.Millisecond
	if want {
		patience = 20 * time.Second
	}
	conn, err := dial(s, from, to, patience)
	if err == nil {
		_ = conn.Close()
	}
	if (err == nil) != want {
		t.Fatalf("dialling %s from %s: %v, want success: %v", to, from, err, want)
	}
}

// fetch has each viewer read so many bytes at once, and returns the rate of all together.
func (r rig) fetch(t *testing.T, bytes int, viewers ...int) plan.Kbps {
	began := time.Now()
	var all sync.WaitGroup
	for _, viewer := range viewers {
		all.Go(func() {
			conn, err := dial(r.Phones, PhoneAt(viewer).Address, r.link.Public(), 20*time.Second)
			if err == nil {
				_, err = io.CopyN(io.Discard, conn, int64(bytes))
				_ = conn.Close()
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
	rate := plan.RateOf(bytes*len(viewers), time.Since(began))
	t.Logf("viewers %v: %d kbit/s", viewers, rate)
	return rate
}

// A busy machine can only lower a rate, so these are upper bounds alone.
func TestLinksAndPathsAreHeldToTheirRates(t *testing.T) {
	r := newRig(t, 20_000, Air{}, flood)
	// 1 and 257 share a bucket.
	for viewer, ceiling := range map[int]plan.Kbps{1: 4000, 257: 100_000, 2: 100_000} {
		must(t, r.wire.SetPath(PhoneAt(viewer), ceiling))
	}
	if rate := r.fetch(t, 200_000, 1); rate > 4000 {
		t.Errorf("a path of 4000 kbit/s carried %d", rate)
	}
	if rate := r.fetch(t, 500_000, 2, 257); rate > 20_000 {
		t.Errorf("a link of 20000 kbit/s carried %d", rate)
	}
	must(t, r.wire.SetPath(PhoneAt(2), 2000))
	if rate := r.fetch(t, 100_000, 2); rate > 2000 {
		t.Errorf("a path lowered to 2000 kbit/s carried %d", rate)
	}
	must(t, r.wire.SetRate(5000))
	if rate := r.fetch(t, 250_000, 257); rate > 5000 {
		t.Errorf("a link lowered to 5000 kbit/s carried %d", rate)
	}
	if bytes, err := r.wire.Bytes(); err != nil || bytes < 1_550_000 {
		t.Errorf("the wire counted %d bytes (%v), fewer than were read", bytes, err)
	}
}

func TestAPhoneNeedsAPath(t *testing.T) {
	r := newRig(t, 20_000, Air{}, echo)
	phone := PhoneAt(70_000)
	for _, ceiling := range []plan.Kbps{0, 1000, 0, 1000} {
		must(t, r.wire.SetPath(phone, ceiling))
		wantReach(t, ceiling > 0, r.Phones, phone.Address, r.link.Public())
	}
	wantReach(t, false, r.Phones, phone.Address, r.link.Address)

	restore, err := r.wire.Silence()
	must(t, err)
	wantReach(t, false, r.Phones, phone.Address, r.link.Public())
	must(t, restore())
	wantReach(t, true, r.Phones, phone.Address, r.link.Public())
}

func TestDropCutsOnlyTheNamedPeers(t *testing.T) {
	r := newRig(t, 20_000, Air{}, echo)
	cut, err := r.AddHost()
	must(t, err)
	serve(t, cut.Space, echo)
	spared, err := r.AddHost()
	must(t, err)

	restore, err := r.link.Uplink.Drop(Traffic{Peers: []netip.Addr{cut.Address}})
	must(t, err)
	wantReach(t, false, cut.Space, cut.Address, r.link.Address)
	wantReach(t, false, r.link.Space, r.link.Address, cut.Address)
	wantReach(t, true, spared.Space, spared.Address, r.link.Address)
	must(t, restore())
	wantReach(t, true, cut.Space, cut.Address, r.link.Address)
}

func BenchmarkSetUpKestrelHall(b *testing.B) {
	for b.Loop() {
		n, err := NewNetwork("")
		must(b, err)
		for range 60 {
			h, err := n.AddHost()
			must(b, err)
			wire, err := n.AddWire(h, port, 300_000, Air{})
			must(b, err)
			for viewer := range 375 {
				must(b, wire.SetPath(PhoneAt(viewer*24), 20_000))
			}
		}
		n.Close()
	}
}
