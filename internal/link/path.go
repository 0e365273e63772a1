package link

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"time"

	"github.com/gorilla/websocket"

	"github.com/kestrel-fabric/kestrel/internal/core/link/meter"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

var upgrader = websocket.Upgrader{
	ReadBufferSize: 512, WriteBufferSize: 1024, HandshakeTimeout: helloWithin,
	// A page from one link opens paths to the others. The ticket is in no cookie, so another site has none to ride on.
	CheckOrigin: func(*http.Request) bool { return true },
}

func (l *link) servePath(w http.ResponseWriter, r *http.Request) {
	ws, err := upgrader.Upgrade(w, r, nil)
	if err != nil {
		return // Upgrade has answered
	}
	go l.readPath(ws) // so that the HTTP server lets go of its buffers
}

func (l *link) readPath(ws *websocket.Conn) {
	out := &path{ws: ws, socket: ws.NetConn().(*tls.Conn).NetConn().(*socket)}
	defer out.Close()
	ws.SetReadLimit(proto.MaxPhoneFrame)
	id, stamp, err := l.greet(ws)
	if err != nil {
		reason := err.Error()
		_ = ws.WriteControl(websocket.CloseMessage,
			websocket.FormatCloseMessage(websocket.ClosePolicyViolation, reason[:min(len(reason), 120)]), time.Now().Add(time.Second))
		return
	}
	out.socket.leaveLobby()
	out.socket.stopBlocking()
	s := l.open(id, stamp, out, maxSessionsPerViewer)
	defer s.end()
	pong := ws.PingHandler()
	ws.SetPingHandler(func(data string) error { return errors.Join(s.receive(nil), pong(data)) }) // counted like any frame
	ws.SetPongHandler(func(string) error { return s.receive(nil) })
	for {
		_, frame, err := ws.ReadMessage()
		if err == nil {
			err = s.receive(frame)
		}
		if errors.Is(err, errFlood) {
			l.metrics.floods.Inc()
		}
		if err != nil {
			return
		}
	}
}

// greet reads a phone's Hello and checks its ticket.
func (l *link) greet(ws *websocket.Conn) (id plan.ViewerID, stamp time.Duration, err error) {
	_ = ws.SetReadDeadline(time.Now().Add(helloWithin))
	_, frame, err := ws.ReadMessage()
	if err != nil {
		return 0, 0, err
	}
	var hello *proto.Hello
	_ = proto.Each(frame, func(m proto.Message) error {
		hello, _ = m.(*proto.Hello)
		return io.EOF
	})
	if hello == nil || hello.Version != proto.Version {
		return 0, 0, fmt.Errorf("this link speaks version %d", proto.Version)
	}
	if id, err = l.verify(hello.Ticket); err != nil {
		return 0, 0, err
	}
	return id, hello.Stamp, ws.SetReadDeadline(time.Time{})
}

// path is the outlet to a phone at the end of a WebSocket. The link encrypts its frames under the lock, which saves a
// goroutine's wake-up for each. That cannot wait for the phone: the socket stops blocking for good before the session
// opens, so whoever else holds TLS's lock for writing (the reader, with a pong or a key update) only copies bytes.
type path struct {
	ws     *websocket.Conn
	socket *socket
}

// Send writes the WebSocket's header itself. The library would write it apart from the frame, which costs both ends
// a TLS record more.
func (p *path) Send(frame []byte) (int, error) {
	const wholeAndBinary, length16, length64 = 0x82, 126, 127
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	message := append((*buffer)[:0], wholeAndBinary)
	switch length := len(frame); {
	case length < length16:
		message = append(message, byte(length))
	case length <= math.MaxUint16:
		message = binary.BigEndian.AppendUint16(append(message, length16), uint16(length))
	default:
		message = binary.BigEndian.AppendUint64(append(message, length64), uint64(length))
	}
	message = append(message, frame...)
	*buffer = message[:0]
	if _, err := p.ws.NetConn().Write(message); err != nil {
		return 0, err
	}
	return p.socket.promise(0), p.socket.flush()
}

func (p *path) Poll() (meter.Reading, error) { return p.socket.poll() }

func (p *path) Close() { p.socket.abort() }
