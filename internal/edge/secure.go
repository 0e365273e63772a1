package edge

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net"

	"github.com/kestrel-fabric/kestrel/internal/core/link/pathrate"
	"github.com/kestrel-fabric/kestrel/internal/net/tlsrecord"
)

// secureSocket is TLS on a phone's socket. Nearly all phones speak TLS 1.3 with AES, and package tlsrecord has their records. The others
// stay with crypto/tls, which costs a little more.
type secureSocket struct {
	detachedSocket
	tls     net.Conn // nil unless it stays
	records tlsrecord.Conn
}

// takeOver follows the answer to a phone's request. If the phone has sent more than that, crypto/tls may be holding it.
func (s *secureSocket) takeOver(under *socket, conn *tls.Conn) {
	records, received, ok := under.transcript.TakeOver(conn.ConnectionState())
	if _, more, ended := bytes.Cut(received, []byte("\r\n\r\n")); ok && ended && len(more) == 0 {
		s.records = records
	} else {
		s.tls, under.detached = conn, &s.detachedSocket
	}
}

func (s *secureSocket) Read(b []byte) (int, error) {
	if s.tls != nil {
		return s.tls.Read(b)
	}
	n, err := s.records.Read(&s.detachedSocket, b)
	if alert, is := errors.AsType[tls.AlertError](err); is {
		held := s.holding()
		*held = s.records.Alert(*held, alert)
	}
	return n, err
}

func (s *secureSocket) write(b []byte) {
	if s.tls == nil {
		held := s.holding()
		*held = s.records.Append(*held, b)
	} else if _, err := s.tls.Write(b); err != nil {
		s.failed = err
	}
}

// flush sends what has been written, as far as the kernel has room.
func (s *secureSocket) flush() {
	if s.held != nil {
		*s.held = s.records.Seal(*s.held)
	}
	s.offer()
}

func (s *secureSocket) poll() (pathrate.Reading, error) {
	s.flush()
	return s.meter()
}
