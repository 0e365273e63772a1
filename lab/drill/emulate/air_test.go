package emulate

import (
	"encoding/binary"
	"io"
	"math"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// eachDelayer runs a test with every delayer that this kernel has. `make netem` runs it on a kernel that has netem.
func eachDelayer(t *testing.T, test func(*testing.T, Delayer)) {
	_, err := FindDelayer()
	must(t, err)
	for _, delayer := range []Delayer{Netem, NFQueue} {
		t.Run(string(delayer), func(t *testing.T) {
			if err := delayer.try(); err != nil {
				t.Skip(err)
			}
			test(t, delayer)
		})
	}
}

// A busy machine can only lengthen a trip. So the lower bounds are tight, and the upper ones leave it 80 ms.
func TestAPhoneGetsTheRoundTripAndTheJitter(t *testing.T) {
	eachDelayer(t, func(t *testing.T, delayer Delayer) {
		const phones, tripsEach, slack = 128, 4, 80 * time.Millisecond
		air := Air{RoundTrip: 200 * time.Millisecond, Jitter: 400 * time.Millisecond}
		r := newDelayedRig(t, 20_000, delayer, air, echo)
		trips := make([]time.Duration, phones*tripsEach)
		var all sync.WaitGroup
		for viewer := range phones {
			must(t, r.wire.SetPath(PhoneAt(viewer), 10_000))
		}
		for viewer := range phones {
			all.Go(func() {
				conn, err := dial(r.Phones, PhoneAt(viewer).Address, r.link.Public(), time.Minute)
				if err != nil {
					t.Error(err)
					return
				}
				defer conn.Close()
				for trip := range tripsEach {
					time.Sleep(air.Jitter) // or it might wait behind the phone's last acknowledgement
					began := time.Now()
					conn.Write([]byte{1})
					if _, err := conn.Read(make([]byte, 1)); err != nil {
						t.Error(err)
					}
					trips[viewer*tripsEach+trip] = time.Since(began)
				}
			})
		}
		all.Wait()
		slices.Sort(trips)
		for _, share := range []float64{0, 0.1, 0.5, 0.9} {
			got, want := trips[int(share*float64(len(trips)))], air.RoundTrip+time.Duration(share*float64(air.Jitter))
			chance := time.Duration(fiveSigma(share, len(trips)) * float64(air.Jitter))
			t.Logf("%.0f%% of round trips were under %v, for %v", 100*share, got, want)
			if got < want-chance || got > want+chance+slack {
				t.Errorf("that is not within %v", chance)
			}
		}
		if stats := r.DelayStats(); stats.Overflowed > 0 || stats.Err != nil {
			t.Errorf("the delayer says %+v", stats)
		}
	})
}

// fiveSigma bounds how far a share p of n trials strays by chance, in all but about one run in a million.
func fiveSigma(p float64, n int) float64 { return 5 * math.Sqrt(p*(1-p)/float64(n)) }

func listenUDP(t *testing.T, s *Space, address netip.Addr, port uint16) (conn *net.UDPConn) {
	must(t, s.Do(func() (err error) {
		conn, err = net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(address, port)))
		return err
	}))
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

// burstPackets fit in a socket's buffer and in a path's queue, so none is lost because the test is slow to read.
const burstPackets = 100

func sendBurst(t *testing.T, from, to *net.UDPConn) {
	for i := range uint16(burstPackets) {
		_, err := from.WriteTo(binary.BigEndian.AppendUint16(nil, i), to.LocalAddr())
		must(t, err)
	}
}

// readBurst returns the numbers of a burst's packets as they come, until none has for two seconds.
func readBurst(conn *net.UDPConn) (numbers []uint16) {
	for b := make([]byte, 2); len(numbers) < burstPackets; numbers = append(numbers, binary.BigEndian.Uint16(b)) {
		conn.SetReadDeadline(time.Now().Add(2 * time.Second))
		if _, err := conn.Read(b); err != nil {
			break
		}
	}
	return numbers
}

func TestJitterKeepsAPhonesPacketsInOrder(t *testing.T) {
	eachDelayer(t, func(t *testing.T, delayer Delayer) {
		r := newDelayedRig(t, 20_000, delayer, Air{Jitter: 200 * time.Millisecond}, echo)
		link := listenUDP(t, r.link.Space, r.link.Public(), port)
		sendBurst(t, listenUDP(t, r.Phones, PhoneAt(0).Address, port), link)
		numbers, swaps := readBurst(link), 0
		for i := 1; i < len(numbers); i++ {
			if numbers[i] < numbers[i-1] {
				swaps++
			}
		}
		// A shuffle gives about 50. The kernel itself may swap a few, when the sender moves to another core.
		if len(numbers) != burstPackets || swaps > 10 {
			t.Errorf("the packets came as %v", numbers)
		}
	})
}

func TestAPhoneGetsTheLossEachWay(t *testing.T) {
	const phones, share = 100, 0.1
	r := newRig(t, 100_000, Air{LossPercent: 100 * share}, echo)
	front := listenUDP(t, r.link.Space, r.link.Public(), port)
	var up, down atomic.Int64
	var all sync.WaitGroup
	for viewer := range phones {
		must(t, r.wire.SetPath(PhoneAt(viewer), 100_000))
		phone, link := listenUDP(t, r.Phones, PhoneAt(viewer).Address, port), listenUDP(t, r.link.Space, r.link.Public(), 0)
		sendBurst(t, phone, link)
		sendBurst(t, front, phone)
		all.Go(func() { up.Add(int64(len(readBurst(link)))) })
		all.Go(func() { down.Add(int64(len(readBurst(phone)))) })
	}
	all.Wait()
	const sent = phones * burstPackets
	for way, came := range map[string]int64{"to the link": up.Load(), "to the phones": down.Load()} {
		lost := 1 - float64(came)/sent
		t.Logf("%.2f%% of %d packets %s were lost, for %.0f%%", 100*lost, sent, way, 100*share)
		if chance := fiveSigma(share, sent); math.Abs(lost-share) > chance {
			t.Errorf("that is not within %.1f", 100*chance)
		}
	}
}

// A packet socket sees what the filters that lose packets see, where a train is one packet.
func TestLossShortensALinksTrainsAndPhonesThenSendNone(t *testing.T) {
	delayer, err := FindDelayer()
	must(t, err)
	for lossPercent, want := range map[float64]map[string][2]int{
		0:    {"the link": {2 * mtu, longTrainBytes}, "the phone": {shortTrainBytes, longTrainBytes}},
		0.01: {"the link": {mtu - 1, mtu}, "the phone": {mtu, 2 * mtu}},
	} {
		air := Air{RoundTrip: 50 * time.Millisecond, LossPercent: lossPercent}
		r := newDelayedRig(t, 1_000_000, delayer, air, answer)
		conn := r.connect(t, 0, 1_000_000)
		taps := map[string]int{"the link": tap(t, r.link.Space)}
		ask(t, conn, 100) // which opens the window
		taps["the phone"] = tap(t, r.Phones)
		ask(t, conn, 40)
		_, err = conn.Write(make([]byte, 10_000))
		must(t, err)
		_, err = io.CopyN(io.Discard, conn, 10_000)
		must(t, err)
		for end, tap := range taps {
			if largest := slices.Max(sizesAt(tap)); largest <= want[end][0] || largest > want[end][1] {
				t.Errorf("with %+v, the largest packet that came to %s had %d bytes", air, end, largest)
			}
		}
	}
}

func TestLossShortensTheBaselinesTrainsAsMuch(t *testing.T) {
	lossy, paced, baseline := Air{LossPercent: 0.01}, &Network{LongTrains: true}, &Network{}
	if got, want := baseline.trainBytes(1_000_000, lossy), paced.trainBytes(1_000_000, lossy); got != want {
		t.Errorf("its trains have %d bytes, and a link's %d", got, want)
	}
}

// sizesAt lists the sizes of the packets that a tap has kept, and a 0.
func sizesAt(tap int) (sizes []int) {
	for n, packet := 0, make([]byte, 1<<16); n >= 0; n, _ = unix.Read(tap, packet) {
		sizes = append(sizes, n)
	}
	return sizes
}

// tap opens a socket that gets a copy of each IP packet that comes into the namespace.
func tap(t *testing.T, s *Space) (socket int) {
	must(t, s.Do(func() (err error) {
		socket, err = unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK, int(nl.Swap16(unix.ETH_P_IP)))
		return err
	}))
	t.Cleanup(func() { _ = unix.Close(socket) })
	return socket
}

func TestTheLinkChoosesItsCongestionControl(t *testing.T) {
	r := newRig(t, 20_000, Air{}, echo)
	var listener *net.TCPListener
	must(t, r.link.Space.Do(func() (err error) {
		listener, err = net.ListenTCP("tcp", &net.TCPAddr{Port: port + 1})
		return err
	}))
	defer listener.Close()
	raw, err := listener.SyscallConn()
	must(t, err)
	must(t, raw.Control(func(fd uintptr) {
		must(t, unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")) // which every kernel has
	}))
	phone, err := r.Phones.Dial(t.Context(), PhoneAt(0).Address, netip.AddrPortFrom(r.link.Public(), port+1).String())
	must(t, err)
	defer phone.Close()
	conn, err := listener.Accept()
	must(t, err)
	defer conn.Close()
	if names, err := r.link.Space.CongestionControls(port + 1); err != nil || !slices.Equal(names, []string{"reno"}) {
		t.Errorf("a link that chose reno uses %v (%v)", names, err)
	}
}
