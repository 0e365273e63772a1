package receiver

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http/httptest"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const ms = time.Millisecond

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// pair connects over loopback, where every byte arrives at once: the largest gift that a shaper could make.
func pair(t *testing.T, ceiling plan.Kbps) (phone *Conn, link net.Conn) {
	r, err := New(nil)
	must(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	tcp, err := net.Dial("tcp", listener.Addr().String())
	must(t, err)
	phone, err = r.Adopt(tcp.(*net.TCPConn), Path{Ceiling: func() plan.Kbps { return ceiling }, Lossy: true})
	must(t, err)
	link, err = listener.Accept()
	must(t, err)
	t.Cleanup(func() { _, _, _ = phone.Close(), link.Close(), r.Close() })
	return phone, link
}

func secured(t *testing.T, phone, link net.Conn) (_, _ net.Conn) {
	server := httptest.NewTLSServer(nil)
	server.Close()
	client, secure := tls.Client(phone, &tls.Config{InsecureSkipVerify: true}), tls.Server(link, server.TLS) //nolint:gosec // it is its own peer
	go func() { _ = secure.Handshake() }()
	must(t, client.Handshake())
	return client, secure
}

// Each burst follows a rest, in which nothing may be saved up. A busy machine can only make bytes later.
func TestNoByteComesOver4KiBAheadOfTheCeiling(t *testing.T) {
	const ceiling = plan.Kbps(8000)
	for name, wrap := range map[string]func(*testing.T, net.Conn, net.Conn) (_, _ net.Conn){
		"plain, as the baseline's": func(_ *testing.T, phone, link net.Conn) (_, _ net.Conn) { return phone, link },
		"TLS":                      secured,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tcp, link := pair(t, ceiling)
			phone, link := wrap(t, tcp, link)
			for _, size := range []int{100, 6000, 40_000, 300_000} {
				time.Sleep(30 * ms)
				sent, got := make([]byte, size), make([]byte, size)
				_, _ = rand.Read(sent)
				began := time.Now()
				go func() { _, _ = link.Write(sent) }()
				for read := 0; read < size; {
					n, err := phone.Read(got[read:])
					must(t, err)
					if read += n; read > ceiling.Bytes(time.Since(began))+4<<10 {
						t.Fatalf("%d of %d bytes had come after %v", read, size, time.Since(began))
					}
				}
				if !bytes.Equal(got, sent) {
					t.Fatalf("a burst of %d bytes was altered", size)
				}
			}
		})
	}
}

func TestTheEndFollowsTheLastByteEvenInTheMiddleOfARecord(t *testing.T) {
	phone, link := pair(t, 8000)
	sent := append([]byte{tlsHandshake, 3, 3, 0x40, 0}, make([]byte, 10_000)...)
	_, err := link.Write(sent)
	must(t, errors.Join(err, link.Close()))
	if got, err := io.ReadAll(phone); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("%d bytes came: %v", len(got), err)
	}
}

func TestBytesThatTheClockHoldsAreNotUnread(t *testing.T) {
	phone, link := pair(t, 1)
	_, err := link.Write(make([]byte, 10_000))
	must(t, err)
	_, err = io.ReadFull(phone, make([]byte, 1))
	must(t, err)
	if !phone.Unread() {
		t.Error("the rest of the first packet is not seen")
	}
	phone.receiver.mu.Lock()
	phone.path.Ceiling = func() plan.Kbps { return 0 } // stops the clock
	phone.receiver.mu.Unlock()
	time.Sleep(3 * Tick)
	if n, err := phone.Read(make([]byte, 10_000)); n > 4<<10 || err != nil || phone.Unread() {
		t.Errorf("%d bytes came (%v), and more are said to wait: %v", n, err, phone.Unread())
	}
}

func TestADeadlineOrACloseEndsARead(t *testing.T) {
	phone, _ := pair(t, 8000)
	time.AfterFunc(10*ms, func() { _ = phone.SetReadDeadline(time.Now()) })
	if _, err := phone.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("at a deadline: %v", err)
	}
	must(t, phone.SetDeadline(time.Time{}))
	time.AfterFunc(10*ms, func() { _ = phone.Close() })
	if _, err := phone.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("at a close: %v", err)
	}
}

func TestAPhoneThatDoesNotReadStopsItsLink(t *testing.T) {
	_, link := pair(t, 10_000_000)
	must(t, link.SetWriteDeadline(time.Now().Add(300*ms)))
	if n, err := link.Write(make([]byte, 64<<20)); err == nil {
		t.Errorf("all %d bytes were taken", n)
	}
}

func TestTicksThatDoNotComeCountAsStalled(t *testing.T) {
	phone, link := pair(t, 8000)
	r := phone.receiver
	r.mu.Lock()
	time.Sleep(100 * ms)
	r.mu.Unlock()
	_, err := link.Write([]byte{1})
	must(t, err)
	_, err = phone.Read(make([]byte, 1))
	must(t, err)
	if got := r.Stalled(); got < 100*ms-Tick-StalledAfter {
		t.Errorf("it stalled for %v", got)
	}
}

func TestBytesThatWaitedBehindALostPacketAreNotChargedAgain(t *testing.T) {
	var r repairs
	for _, step := range []struct {
		what          string
		bytes         uint64
		packets, want int
	}{
		{"a train of ten", 10_000, 10, 0},
		{"two short packets", 10_300, 12, 0},
		{"a second copy, and the twenty that came after the first", 31_300, 13, 20_000},
		{"another train", 41_300, 23, 0},
	} {
		if got := r.waited(step.bytes, uint32(step.packets), 1000); got != step.want {
			t.Errorf("of %s, %d bytes had waited", step.what, got)
		}
	}
}

func TestAFramedPathStopsOnlyWhereAFrameMayEnd(t *testing.T) {
	record := func(length int) []byte {
		return append([]byte{23, 3, 3, byte(length >> 8), byte(length)}, make([]byte, length)...)
	}
	full, short := record(fullRecordBytes), record(100)
	for name, c := range map[string]struct {
		framed bool
		come   []byte
		want   int
	}{
		"not framed":             {false, slices.Concat(full, short), len(full)},
		"a frame and the next":   {true, slices.Concat(full, full, short, full), 2*len(full) + len(short)},
		"a part of a frame":      {true, slices.Concat(full, short[:50]), len(full) + len(short)},
		"a full record, and end": {true, full, len(full)},
	} {
		if got := (&Conn{path: Path{Framed: c.framed}, isTLS: true, buffer: c.come}).nextStop(); got != c.want {
			t.Errorf("%s: it stops at %d, not %d", name, got, c.want)
		}
	}
}
