// Package relay carries whole segments, and the news of them, from origins to links, between links, and between
// origins.
//
// Two nodes share one lasting connection: mutual TLS, an HTTP upgrade that names the version, and then frames of
// wire messages, each after its length. The serving side pulses often while it owes an answer, so a node that is
// paused or cut off is told from a busy one within tens of milliseconds, and the segment is fetched elsewhere.
package relay

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/backhaul"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// URL is where a node accepts relay connections.
const URL = "/v1/supply"

var protocol = fmt.Sprintf("kestrel-supply/%d", proto.Version)

const (
	maxFrameBytes = 256 << 10
	// stretchBytes is how much of a large segment can stand in front of a small one.
	stretchBytes = 64 << 10
	// busyPulse and idlePulse are the longest silences of a serving side that owes an answer, and of one that does not.
	busyPulse = 15 * time.Millisecond
	idlePulse = 500 * time.Millisecond
	// deadAfter is the silence after which a connection is replaced. TCP alone would take minutes.
	deadAfter = 3 * time.Second
)

// socket lies under TLS, which by itself makes a system call for every record of 16 KiB.
type socket struct {
	net.Conn
	in     io.Reader
	corked atomic.Bool // whether writes gather in out until the next flush
	mu     sync.Mutex  // guards out: TLS also writes while it reads
	out    []byte
}

func newSocket(c net.Conn) *socket {
	backhaul.Tune(c)
	return &socket{Conn: c, in: c}
}

func (s *socket) Read(b []byte) (int, error) { return s.in.Read(b) }

func (s *socket) Write(b []byte) (int, error) {
	if !s.corked.Load() {
		return s.Conn.Write(b)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.out = append(s.out, b...)
	return len(b), nil
}

func (s *socket) flush() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for part := range slices.Chunk(s.out, 2*stretchBytes) { // so that the deadline is for progress, however much there is
		s.SetWriteDeadline(time.Now().Add(deadAfter))
		if _, err := s.Conn.Write(part); err != nil {
			return err
		}
	}
	if s.out = s.out[:0]; cap(s.out) > 4*stretchBytes {
		s.out = nil
	}
	return nil
}

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return newSocket(c), nil
}

// Listen opens the listener that a Server must be served on.
func Listen(address string, config *tls.Config) (net.Listener, error) {
	l, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	return tls.NewListener(listener{l}, config), nil
}

// readFrame handles the messages of the next frame. They may keep its bytes.
func readFrame(r *bufio.Reader, handle func(proto.Message) error) error {
	frame, err := proto.ReadFramed(r, nil, maxFrameBytes)
	if err != nil {
		return err
	}
	return proto.Each(frame, handle)
}
