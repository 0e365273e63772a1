package viewer

import (
	"crypto/tls"
	"errors"

	"github.com/gorilla/websocket"

	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/rawsock"
)

// mostUnframed leaves room for one frame, with all that TLS and WebSocket add to it.
const mostUnframed = 2 * proto.MaxLinkFrame

var (
	errNotReading = errors.New("the link is not reading")
	errNoFrames   = errors.New("the link sends bytes, but no frame")
)

// socket is the TCP connection under a path's TLS. It keeps one link from holding up the phone's other paths.
type socket struct {
	*rawsock.Conn
	unframed int // bytes read since the last whole frame; only the path's reader uses it
}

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
	n, err := s.Offer(b)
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
