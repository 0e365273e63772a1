package edge

import (
	"net"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	core "github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/link/pathrate"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/net/rawsock"
	"github.com/kestrel-fabric/kestrel/internal/net/tlsrecord"
)

// An honest phone sends under a tenth of this. It bounds the floods that hold no message to count: empty
// WebSocket frames, TLS's own records, and the bodies of requests.
const heardBytesPerSecond, heardBurstBytes = 16 << 10, 128 << 10

// sockets is a listener whose connections are sockets, and have passed admission.
type sockets struct {
	net.Listener
	edge     *edge
	accepted int
}

// acceptsInARow take about as long as a key exchange, with the reading of their hellos. The kernel may have thousands.
const acceptsInARow = 8

func (l *sockets) Accept() (net.Conn, error) {
	for {
		if l.accepted++; l.accepted%acceptsInARow == 0 {
			runtime.Gosched()
		}
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		from := conn.RemoteAddr().(*net.TCPAddr).AddrPort()
		s := &socket{tcp: conn.(*net.TCPConn), from: from.Addr(), link: l.edge.linkOf(from.Addr()).anyShard(from.Port()), heard: rate.NewLimiter(heardBytesPerSecond, heardBurstBytes)}
		if s.Conn, err = rawsock.Wrap(s.tcp); err == nil {
			s.bbr = s.UsesBBR()
			s.caller = s.link.admission.enter(s.from, s.tcp)
		}
		if s.caller != nil {
			l.edge.unasked.Add(1)
			s.unasked.Store(true)
			return s, nil
		}
		_ = s.tcp.SetLinger(0)
		_ = s.tcp.Close()
	}
}

// socket is a TCP connection under TLS. While it carries HTTP it blocks as any other does. The tick may call promise, poll
// and abort meanwhile, so none of them waits for a Write.
type socket struct {
	*rawsock.Conn
	tcp    *net.TCPConn
	from   netip.Addr
	link   *link // as of its arrival
	caller *caller
	heard  *rate.Limiter
	bbr    bool
	// transcript is kept for as long as the connection may be about to become a phone's path.
	transcript tlsrecord.Transcript

	// written is all that the kernel has taken, or that a blocked Write has for it. promised is the video that the core has
	// sent, and that Write has yet to be given.
	written, promised atomic.Int64
	ticketed          atomic.Pointer[rate.Limiter] // the allowance of the viewer whose ticket it last showed
	unasked           atomic.Bool                  // it counts in the edge's
	exchanging        atomic.Bool                  // it has one of the handshakes' cores
	paid              atomic.Bool                  // the answer that is being written has had its turn in a pageWriter

	writing sync.Mutex // keeps the bytes in order, and guards corked
	corked  *[]byte    // nil unless writes gather there

	// These are for whoever reads the socket.
	visited  bool            // it has asked for a page or a list
	stock    *stockConn      // nil until it has asked for video by HLS
	detached *detachedSocket // takes over Read and Write once it is a phone's path, if that stays with crypto/tls
}

func (s *socket) leaveLobby() { s.link.admission.leave(s.caller, s.tcp) }

func (s *socket) visit() {
	if !s.visited {
		s.visited = true
		s.link.admission.visit()
	}
}

// asked says that the connection's first request has come, or never will.
func (s *socket) asked() {
	if s.unasked.Swap(false) {
		s.link.unasked.Add(-1)
	}
}

func (s *socket) Close() error {
	s.asked()
	s.endExchange()
	s.leaveLobby()
	return s.Conn.Close()
}

func (s *socket) Read(b []byte) (int, error) {
	if s.detached != nil {
		return s.detached.Read(b)
	}
	n, err := s.Conn.Read(b)
	if n > 0 && !s.heard.AllowN(time.Now(), n) {
		return 0, core.ErrFlood
	}
	s.transcript.Received(b[:n])
	return n, err
}

func (s *socket) Write(b []byte) (int, error) {
	if s.detached != nil {
		held := s.detached.holding()
		*held = append(*held, b...)
		return len(b), nil
	}
	s.endExchange()
	s.transcript.Sent(b)
	before := s.written.Add(int64(len(b))) - int64(len(b)) // after a short write the connection is of no more use
	if video := min(s.promised.Load(), int64(len(b))); video > 0 {
		s.promised.Add(-video)
	} else if !s.paid.Load() && !s.link.admission.spend(s.ticketed.Load(), len(b)) {
		if err := s.link.admission.awaitTurn(s.caller, uint64(before), len(b)); err != nil {
			return 0, err
		}
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.corked != nil {
		*s.corked = append(*s.corked, b...)
		return len(b), nil
	}
	return s.Conn.Write(b)
}

// cork has writes gather until uncork. HTTP and TLS would make five system calls of one part, each with a short packet at its end.
func (s *socket) cork() {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.corked = buffers.Get().(*[]byte)
}

// uncork waits as Write does. If it fails it closes the connection, which ends the request.
func (s *socket) uncork() {
	s.writing.Lock()
	defer s.writing.Unlock()
	if len(*s.corked) > 0 {
		if _, err := s.Conn.Write(*s.corked); err != nil {
			_ = s.Conn.Close()
		}
	}
	*s.corked = (*s.corked)[:0]
	buffers.Put(s.corked)
	s.corked = nil
}

// promise says that so many bytes are about to be written, and that the link's budget has covered them.
func (s *socket) promise(bytes int) { s.promised.Add(int64(bytes)) }

func (s *socket) poll() (r pathrate.Reading, err error) {
	err = s.Use(func(fd rawsock.FD) (err error) {
		r, err = readMeter(fd, s.written.Load(), s.bbr)
		return err
	})
	r.Unsent += int(s.promised.Load())
	return r, err
}

// abandoned tells whether the caller has hung up. In a storm, handshakes with phones that have tired of waiting would keep the next waiting as long.
func (s *socket) abandoned() bool {
	var info unix.TCPInfo
	return s.Use(func(fd rawsock.FD) error { return fd.Info(&info) }) != nil || info.State != unix.BPF_TCP_ESTABLISHED
}

// sentAll tells whether nothing is waiting for the wire.
func (s *socket) sentAll() bool {
	if s.promised.Load() > 0 {
		return false
	}
	r, err := s.poll()
	return err == nil && r.Unsent == 0
}

// abort closes the connection. Video still in the kernel is dropped, as it would take wire time that no budget covers.
func (s *socket) abort() {
	_ = s.tcp.SetLinger(0)
	_ = s.Close() // wakes whoever is reading or writing, and waits only for them to run
}

// readMeter asks the kernel about a connection that has been given so many bytes.
func readMeter(fd rawsock.FD, written int64, bbr bool) (pathrate.Reading, error) {
	var info unix.TCPInfo
	if err := fd.Info(&info); err != nil {
		return pathrate.Reading{}, err
	}
	unacked, unsent := max(0, int(written-int64(info.Bytes_acked))), int(info.Notsent_bytes)
	r := pathrate.Reading{
		Unsent: unsent, InFlight: max(0, unacked-unsent-int(info.Sacked*info.Snd_mss)), Resent: int(info.Bytes_retrans),
		RTT:  min(time.Duration(info.Rtt)*time.Microsecond, time.Second),
		Kbps: plan.Kbps(info.Delivery_rate / 125), LeastRTT: min(time.Duration(info.Min_rtt)*time.Microsecond, time.Second),
		Choked: info.Notsent_bytes > 0 && info.Snd_wnd < 2*min(info.Snd_mss, 1500),
	}
	window := int(info.Snd_cwnd) * int(info.Snd_mss)
	if r.AllowedKbps = min(plan.RateOf(window, r.RTT), plan.Kbps(info.Pacing_rate/125)); !bbr {
		r.WindowBytes = window
	}
	return r, nil
}
