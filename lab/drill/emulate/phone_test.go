package emulate

import (
	"io"
	"math"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/net/rawsock"
	"github.com/kestrel-fabric/kestrel/lab/drill/receiver"
)

// These tests measure what a phone of the crowd gets, with the shaper, the delay, the loss and its receiver all at work.

const ms = time.Millisecond

// answer sends so many kB as each byte that it is sent says, and one byte for a 0.
func answer(conn net.Conn) {
	for ask := make([]byte, 1); ; {
		if _, err := conn.Read(ask); err != nil {
			return
		}
		_, _ = conn.Write(make([]byte, max(1, 1000*int(ask[0]))))
	}
}

// ask returns how long it takes to ask for so many kB and get them.
func ask(t *testing.T, conn net.Conn, kB byte) time.Duration {
	began := time.Now()
	_, err := conn.Write([]byte{kB})
	if err == nil {
		_, err = io.ReadFull(conn, make([]byte, max(1, 1000*int(kB))))
	}
	if err != nil {
		t.Error(err)
	}
	return time.Since(began)
}

func (r rig) connect(t *testing.T, viewer int, ceiling plan.Kbps) *net.TCPConn {
	must(t, r.wire.SetPath(PhoneAt(viewer), ceiling))
	conn, err := dial(r.Phones, PhoneAt(viewer).Address, r.link.Public(), time.Minute)
	must(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return conn.(*net.TCPConn)
}

func received(t *testing.T, tcp *net.TCPConn, ceiling plan.Kbps) net.Conn {
	r, err := receiver.New(nil)
	must(t, err)
	conn, err := r.Adopt(tcp, receiver.Path{Ceiling: func() plan.Kbps { return ceiling }, Lossy: true})
	must(t, err)
	t.Cleanup(func() { _, _ = conn.Close(), r.Close() })
	return conn
}

// quickest asks a dozen times, with a rest before each. A busy machine can only lengthen a time, so the least is the
// emulation's own.
func quickest(t *testing.T, conn net.Conn, kB byte, rest time.Duration) time.Duration {
	var times []time.Duration
	for range 12 {
		time.Sleep(rest)
		times = append(times, ask(t, conn, kB))
	}
	return slices.Min(times)
}

func TestASlowPhoneGetsItsRoundTripAndNoGiftFromATrain(t *testing.T) {
	const ceiling, roundTrip, burstKB = plan.Kbps(3000), 10 * ms, 40
	const slack = tick + receiver.Tick + 15*ms
	delayer, err := FindDelayer()
	must(t, err)
	for name, lossPercent := range map[string]float64{"long trains": 0, "loss": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newDelayedRig(t, 300_000, delayer, Air{RoundTrip: roundTrip, LossPercent: lossPercent}, answer)
			phone, bare := received(t, r.connect(t, 0, ceiling), ceiling), r.connect(t, 1, ceiling)
			if got := quickest(t, phone, 0, ms); got < roundTrip || got > roundTrip+slack {
				t.Errorf("a round trip of %v took %v", roundTrip, got)
			}
			least, whole := roundTrip+ceiling.Time(burstKB*1000-4<<10), roundTrip+ceiling.Payload().Time(burstKB*1000)
			unheld := make(chan time.Duration)
			go func() { unheld <- quickest(t, bare, burstKB, whole) }()
			got, gift := quickest(t, phone, burstKB, whole), <-unheld
			t.Logf("%d kB should take %v. They took %v, and %v with the shaper alone", burstKB, whole, got, gift)
			if got < least || got > whole+slack {
				t.Errorf("that is not between %v and %v", least, whole+slack)
			}
			if lossPercent == 0 && gift >= least {
				t.Error("the shaper made no gift, so this has tested nothing")
			}
		})
	}
}

func tcpInfo(t *testing.T, conn net.Conn) (info unix.TCPInfo) {
	raw, err := conn.(*net.TCPConn).SyscallConn()
	must(t, err)
	must(t, raw.Control(func(fd uintptr) { must(t, rawsock.FD(fd).Info(&info)) }))
	return info
}

// TCP at each end counts single packets, whatever the trains. A packet socket sees a train as one.
func TestTrainsLoseTheirShareOfPacketsAndOnlyThoseThatAreHitAreCut(t *testing.T) {
	const phones, share = 20, 0.02
	served := make(chan net.Conn, phones)
	r := newRig(t, 1_000_000, Air{LossPercent: 100 * share}, func(conn net.Conn) {
		served <- conn
		answer(conn)
	})
	var conns []net.Conn
	for viewer := range phones {
		conns = append(conns, r.connect(t, viewer, 100_000))
	}
	wire := tap(t, r.Phones)
	var all sync.WaitGroup
	for _, conn := range conns {
		all.Go(func() {
			for range 10 {
				ask(t, conn, 250)
			}
		})
	}
	all.Wait()
	sent, came := 0, 0
	for _, conn := range conns {
		sent, came = sent+int(tcpInfo(t, <-served).Data_segs_out), came+int(tcpInfo(t, conn).Data_segs_in)
	}
	lost := 1 - float64(came)/float64(sent)
	t.Logf("%.2f%% of %d packets were lost, for %.0f%%", 100*lost, sent, 100*share)
	if chance := fiveSigma(share, sent); math.Abs(lost-share) > chance {
		t.Errorf("that is not within %.2f", 100*chance)
	}
	if sizes := sizesAt(wire); slices.Max(sizes) <= mtu || slices.Max(sizes) > 2*mtu {
		t.Errorf("the longest train had %d bytes", slices.Max(sizes))
	}
}
