package viewer

import (
	"crypto/tls"
	"errors"
	"net"
	"time"

	"github.com/gorilla/websocket"

	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/net/rawsock"
)

// mostUnframed leaves room for one frame, with all that TLS and WebSocket add to it.
const mostUnframed = 2 * proto.MaxLinkFrame

// writeWithin bounds a write to a connection that is not plain TCP, where there is no writing without waiting.
const writeWithin = 100 * time.Millisecond

var (
	errNotReading = errors.New("the link is not reading")
	errNoFrames   = errors.New("the link sends bytes, but no frame")
)

// socket is the connection under a path's TLS. It keeps one link from holding up the phone's other paths.
type socket struct {
	net.Conn
	tcp      rawsock.Socket // Conn itself, or what lies under it; nil if that cannot be found
	unframed int            // bytes read since the last whole frame; only the path's reader uses it
}

func newSocket(dialled net.Conn) (s *socket, err error) {
	s = &socket{Conn: dialled}
	for under := dialled; ; {
		if s.tcp, err = rawsock.SocketOf(under); s.tcp != nil && under == dialled {
			s.Conn = s.tcp
		}
		layer, layered := under.(interface{ NetConn() net.Conn })
		if s.tcp != nil || !layered {
			return s, err
		}
		under = layer.NetConn()
	}
}

// Unread tells whether the kernel holds bytes that have not been read.
func (s *socket) Unread() bool { return s.tcp != nil && s.tcp.Unread() }

func socketOf(ws *websocket.Conn) *socket {
	under := ws.NetConn()
	if secure, ok := under.(*tls.Conn); ok {
		under = secure.NetConn()
	}
	return under.(*socket)
}

// Write never waits, since frames are written under the Viewer's lock, and queue behind the reader's answers to pings.
// A phone sends under a kilobyte a second, so a link that lets the kernel's buffer fill has long stopped reading.
func (s *socket) Write(b []byte) (int, error) {
	if s.Conn != net.Conn(s.tcp) {
		_ = s.SetWriteDeadline(time.Now().Add(writeWithin))
		return s.Conn.Write(b)
	}
	n, err := s.tcp.Offer(b)
	if err == nil && n < len(b) {
		err = errNotReading
	}
	return n, err
}

// Read fails on a flood that holds no frame. The phone waits for a path that has bytes unread, and would never act again.
func (s *socket) Read(b []byte) (int, error) {
	if s.unframed > mostUnframed {
		return 0, errNoFrames
	}
	n, err := s.Conn.Read(b)
	s.unframed += n
	return n, err
}
