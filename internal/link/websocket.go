package link

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net/http"
	"time"

	"github.com/gorilla/websocket"

	core "github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/link/meter"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

var upgrader = websocket.Upgrader{
	ReadBufferSize: 512, WriteBufferSize: 1024, HandshakeTimeout: helloWithin, Subprotocols: []string{proto.Subprotocol},
	// A page from one link opens paths to the others. The ticket is in no cookie, so another site has none to ride on.
	CheckOrigin: func(*http.Request) bool { return true },
}

// servePath opens the WebSocket even for a bad ticket: a browser shows its page the reason for a close, and nothing of an
// HTTP error.
func (l *link) servePath(w http.ResponseWriter, r *http.Request) {
	ws, err := upgrader.Upgrade(w, r, nil)
	if err != nil {
		return // Upgrade has answered
	}
	go l.readPath(ws, proto.Greeting(websocket.Subprotocols(r))) // so that the HTTP server lets go of its buffers
}

func (l *link) readPath(ws *websocket.Conn, greeting []byte) {
	out := &webSocket{ws: ws, socket: ws.NetConn().(*tls.Conn).NetConn().(*socket)}
	defer out.close()
	ws.SetReadLimit(proto.MaxPhoneFrame)
	id, stamp, rest, err := l.greet(greeting)
	if err != nil {
		reason := err.Error()
		_ = ws.WriteControl(websocket.CloseMessage,
			websocket.FormatCloseMessage(websocket.ClosePolicyViolation, reason[:min(len(reason), 120)]), time.Now().Add(time.Second))
		return
	}
	out.socket.leaveLobby()
	out.socket.stopBlocking()
	var p *core.Path
	l.arrive(id, func(now time.Duration) { p = l.core.Open(now, id, stamp, out, rest...) })
	defer l.tell(func(now time.Duration) { l.core.Closed(now, p) })
	receive := func(messages ...proto.Message) (err error) {
		l.tell(func(now time.Duration) { err = l.core.Receive(now, p, messages...) })
		return err
	}
	pong := ws.PingHandler()
	ws.SetPingHandler(func(data string) error { return errors.Join(receive(), pong(data)) }) // counted like any frame
	ws.SetPongHandler(func(string) error { return receive() })
	for err == nil {
		var messages []proto.Message
		if messages, err = readFrame(ws); err == nil {
			err = receive(messages...)
		}
	}
	if errors.Is(err, core.ErrFlood) {
		l.metrics.floods.Inc()
	}
}

// arrive is tell for an event that may bring a new viewer, whose dial is then given back.
func (l *link) arrive(id plan.ViewerID, event func(now time.Duration)) {
	l.tell(func(now time.Duration) {
		known := l.core.Knows(id)
		if event(now); !known && l.core.Knows(id) {
			l.admission.refund()
		}
	})
}

func readFrame(ws *websocket.Conn) ([]proto.Message, error) {
	_, frame, err := ws.ReadMessage()
	if err != nil {
		return nil, err
	}
	return decode(frame)
}

func decode(frame []byte) (messages []proto.Message, err error) {
	err = proto.Each(frame, func(m proto.Message) error {
		messages = append(messages, m)
		return nil
	})
	return messages, err
}

// greet checks the Hello that starts a phone's greeting, and returns the messages after it.
func (l *link) greet(greeting []byte) (id plan.ViewerID, stamp time.Duration, rest []proto.Message, err error) {
	messages, err := decode(greeting)
	var hello *proto.Hello
	if len(messages) > 0 {
		hello, _ = messages[0].(*proto.Hello)
	}
	if err != nil || hello == nil || hello.Version != proto.Version {
		return 0, 0, nil, fmt.Errorf("this link speaks version %d", proto.Version)
	}
	id, err = l.verify(hello.Ticket)
	return id, hello.Stamp, messages[1:], err
}

// webSocket is the conn to a phone. Writing to it cannot wait for the phone: the socket stops blocking for good before the
// path opens, so whoever else holds TLS's lock for writing (the reader, with a pong or a key update) only copies bytes.
type webSocket struct {
	ws     *websocket.Conn
	socket *socket
}

// send writes the WebSocket's header itself. The library would write it apart from the frame, which costs both ends
// a TLS record more.
func (w *webSocket) send(send core.Send) {
	const wholeAndBinary, length16, length64 = 0x82, 126, 127
	const room = 10 // for the longest header
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	message := append((*buffer)[:0], make([]byte, room)...)
	for _, m := range send.Messages {
		message = proto.Append(message, m)
	}
	*buffer = message[:0]
	header := append(make([]byte, 0, room), wholeAndBinary)
	switch length := len(message) - room; {
	case length < length16:
		header = append(header, byte(length))
	case length <= math.MaxUint16:
		header = binary.BigEndian.AppendUint16(append(header, length16), uint16(length))
	default:
		header = binary.BigEndian.AppendUint64(append(header, length64), uint64(length))
	}
	message = message[room-len(header):]
	copy(message, header)
	if send.Restart {
		w.socket.restart()
	}
	if _, err := w.ws.NetConn().Write(message); err != nil || !send.More && w.socket.flush() != nil {
		w.close()
	}
}

func (w *webSocket) poll() (meter.Reading, error) { return w.socket.poll() }

func (w *webSocket) close() { w.socket.abort() }
