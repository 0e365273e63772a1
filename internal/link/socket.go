package link

import (
	"errors"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	core "github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/link/meter"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/rawsock"
)

const (
	// A socket holds what the kernel would not take. Over chokedBytes it gets no more video, and over maxHeldBytes,
	// which is far more than a path leaves unsent, it fails.
	chokedBytes, maxHeldBytes = 128 << 10, 2 << 20
	// An honest phone sends under a tenth of this. It bounds the floods that hold no message to count: empty
	// WebSocket frames, TLS's own records, and the bodies of requests.
	heardBytesPerSecond, heardBurstBytes = 16 << 10, 128 << 10
)

var errNotReading = errors.New("the phone is not reading")

// sockets is a listener whose connections are sockets, and have passed admission.
type sockets struct {
	net.Listener
	admission *admission
}

func (l sockets) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		s := &socket{tcp: conn.(*net.TCPConn), admission: l.admission, heard: rate.NewLimiter(heardBytesPerSecond, heardBurstBytes)}
		if s.Conn, err = rawsock.Wrap(s.tcp); err == nil {
			s.bbr = s.UsesBBR()
			s.caller = l.admission.enter(conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr(), s.tcp)
		}
		if s.caller != nil {
			return s, nil
		}
		_ = s.tcp.SetLinger(0)
		_ = s.tcp.Close()
	}
}

// socket is a TCP connection under TLS that can stop blocking. Writes then gather until flush, which makes all the
// records of a frame one system call, and which leaves with the socket whatever the kernel has no room for.
//
// The driver calls promise, flush, poll and abort, so none of them waits for a Write that is blocked.
type socket struct {
	*rawsock.Conn
	tcp       *net.TCPConn
	admission *admission
	caller    *caller
	heard     *rate.Limiter
	bbr       bool

	// mu guards what follows, since the reader's goroutine writes too: pongs, close frames, and TLS's alerts and key
	// updates. It is never held while waiting. TLS's own lock keeps writes in order.
	mu        sync.Mutex
	gathering bool
	held      *[]byte      // nil when there is nothing
	promised  int          // bytes that count as written already, and that Write has yet to be given
	info      unix.TCPInfo // scratch
	written   uint64       // all that the kernel has taken, or that a blocked Write has for it
}

var buffers = sync.Pool{New: func() any { return new([]byte) }}

func (s *socket) leaveLobby() { s.admission.leave(s.caller, s.tcp) }

func (s *socket) Close() error {
	s.leaveLobby()
	return s.Conn.Close()
}

func (s *socket) Read(b []byte) (int, error) {
	n, err := s.Conn.Read(b)
	if !s.heard.AllowN(time.Now(), n) {
		return 0, core.ErrFlood
	}
	return n, err
}

func (s *socket) stopBlocking() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.gathering = true
}

// blockAgain undoes stopBlocking. A socket that still holds bytes cannot, and is aborted.
func (s *socket) blockAgain() {
	s.mu.Lock()
	holding := s.held != nil
	s.gathering, s.promised = holding, 0
	s.mu.Unlock()
	if holding {
		s.abort()
	}
}

func (s *socket) Write(b []byte) (int, error) {
	s.mu.Lock()
	if s.gathering {
		defer s.mu.Unlock()
		return s.gather(b)
	}
	before := s.written
	s.written += uint64(len(b)) // after a short write the connection is of no more use
	s.mu.Unlock()
	if err := s.admission.awaitTurn(s.caller, before, len(b)); err != nil {
		return 0, err
	}
	return s.Conn.Write(b)
}

func (s *socket) gather(b []byte) (int, error) {
	if s.held == nil {
		s.held = buffers.Get().(*[]byte)
	}
	if len(*s.held)+len(b) > maxHeldBytes {
		return 0, errNotReading
	}
	*s.held = append(*s.held, b...)
	s.promised = max(0, s.promised-len(b))
	return len(b), nil
}

// promise says that so many bytes are about to be written.
func (s *socket) promise(bytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.promised += bytes
}

// flush hands the kernel what it will take.
func (s *socket) flush() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.push()
}

func (s *socket) push() error {
	if s.held == nil {
		return nil
	}
	n, err := s.Offer(*s.held)
	if err != nil {
		return err
	}
	s.written += uint64(n)
	if *s.held = (*s.held)[:copy(*s.held, (*s.held)[n:])]; len(*s.held) == 0 {
		if cap(*s.held) <= maxHeldBytes/4 {
			buffers.Put(s.held)
		}
		s.held = nil
	}
	return nil
}

// poll aborts the connection if it fails.
func (s *socket) poll() (meter.Reading, error) {
	reading, err := s.read()
	if err != nil {
		s.abort()
	}
	return reading, err
}

func (s *socket) read() (meter.Reading, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	info := &s.info
	if err := errors.Join(s.push(), s.Info(info)); err != nil {
		return meter.Reading{}, err
	}
	unacked, unsent := max(0, int(int64(s.written-info.Bytes_acked))), int(info.Notsent_bytes)
	r := meter.Reading{
		Unsent: unsent + s.promised, InFlight: max(0, unacked-unsent-int(info.Sacked*info.Snd_mss)), Resent: int(info.Bytes_retrans),
		RTT:  min(time.Duration(info.Rtt)*time.Microsecond, time.Second),
		Kbps: plan.Kbps(info.Delivery_rate / 125), LeastRTT: min(time.Duration(info.Min_rtt)*time.Microsecond, time.Second),
		Choked: info.Notsent_bytes > 0 && info.Snd_wnd < 2*min(info.Snd_mss, 1500),
	}
	window := int(info.Snd_cwnd) * int(info.Snd_mss)
	if r.AllowedKbps = min(plan.RateOf(window, r.RTT), plan.Kbps(info.Pacing_rate/125)); !s.bbr {
		r.WindowBytes = window
	}
	if s.held != nil {
		r.Unsent += len(*s.held)
		r.Choked = r.Choked || len(*s.held) > chokedBytes
	}
	return r, nil
}

// restart has BBR start afresh. A connection that cannot is only slower now and then.
func (s *socket) restart() {
	if s.bbr {
		_ = s.RestartBBR()
	}
}

// abort closes the connection. Video still in the kernel is dropped, as it would take wire time that no budget covers.
func (s *socket) abort() {
	s.mu.Lock()
	if s.gathering {
		_ = s.tcp.SetLinger(0)
	}
	s.mu.Unlock()
	_ = s.Close() // wakes whoever is reading or writing, and waits only for them to run
}
