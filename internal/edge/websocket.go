package edge

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"time"

	"github.com/gorilla/websocket"

	core "github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/edge/hlsserver"
	"github.com/kestrel-fabric/kestrel/internal/net/inbound"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

var errClosedByPhone = errors.New("the phone has closed its WebSocket, or sent text")

var upgrader = websocket.Upgrader{
	ReadBufferSize: 512, WriteBufferSize: 1024, HandshakeTimeout: helloWithin, Subprotocols: []string{proto.Subprotocol},
	// A page from one link opens paths to the others. The ticket is in no cookie, so another site has none to ride on.
	CheckOrigin: func(*http.Request) bool { return true },
}

// servePath opens the WebSocket even for a bad ticket: a browser shows its page the reason for a close, and nothing of an
// HTTP error.
func (l *link) servePath(w http.ResponseWriter, r *http.Request) {
	var header http.Header
	if !l.placed() {
		header = http.Header{discovery.RefusalHeader: {discovery.Unplaced}}
	}
	ws, err := upgrader.Upgrade(w, r, header)
	if err != nil {
		return // Upgrade has answered
	}
	s, conn := socketOf(r), inbound.Accepted(ws.NetConn())
	pass, hello, rest, err := l.greet(r.Context(), proto.Greeting(websocket.Subprotocols(r)))
	if err == nil && !l.placed() {
		err = l.refuseUnplaced(r)
	}
	if err != nil {
		code, reason := websocket.ClosePolicyViolation, err.Error()
		if errors.Is(err, hlsserver.ErrNoVerdict) {
			code = websocket.CloseTryAgainLater
		}
		_ = ws.WriteControl(websocket.CloseMessage,
			websocket.FormatCloseMessage(code, reason[:min(len(reason), 120)]), time.Now().Add(time.Second))
		_ = s.Close()
		return
	}
	s.leaveLobby()
	fd, err := s.Detach()
	if err != nil {
		return
	}
	at, shared := l.locate(s.from, pass.Viewer)
	if _, own := l.ownLink(); shared && !own {
		l = l.link(at.Radio)
	}
	phone := &webSocket{link: l, from: s.from, pass: pass, gate: gate{edge: l.edge, rights: pass.Rights}}
	phone.detachedSocket = detachedSocket{fd: fd, heard: s.heard, bbr: s.bbr, written: s.written.Load(), writes: &l.writes}
	phone.takeOver(s, conn.(*tls.Conn))
	l.post(l.arrival(s, pass.Viewer, func(now time.Duration) {
		phone.core = l.core
		if l.worker.Load().watch(phone) != nil {
			fd.Abort()
			return
		}
		phone.parting.offset = now - hello.Stamp
		phone.noteReports(rest)
		phone.path = l.core.Open(now, pass.Viewer, hello, phone, rest...)
		phone.rate(at)
	}))
}

// arrival wraps an event that may bring a new viewer, whose dial is then given back, unless the plan has it waiting.
func (l *link) arrival(s *socket, id plan.ViewerID, event func(now time.Duration)) func(now time.Duration) {
	return func(now time.Duration) {
		known := l.core.Knows(id)
		event(now)
		if !known && l.core.Knows(id) && !l.core.Standing(now, id).Grant.Waiting {
			s.link.admission.refund()
		}
	}
}

func decode(frame []byte) (messages []proto.Message, err error) {
	err = proto.Each(frame, func(m proto.Message) error {
		messages = append(messages, m)
		return nil
	})
	return messages, err
}

// greet checks the Hello that starts a phone's greeting, and returns the messages after it.
func (l *link) greet(ctx context.Context, greeting []byte) (pass trust.Pass, hello *proto.Hello, rest []proto.Message, err error) {
	messages, err := decode(greeting)
	if len(messages) > 0 {
		hello, _ = messages[0].(*proto.Hello)
	}
	if hello != nil && hello.Version != proto.PhoneVersion {
		return pass, nil, nil, fmt.Errorf("this link speaks version %d, and this client version %d: upgrade the older", proto.PhoneVersion, hello.Version)
	}
	if err != nil || hello == nil {
		return pass, nil, nil, fmt.Errorf("this link speaks version %d", proto.PhoneVersion)
	}
	pass, err = l.verify(ctx, hello.Ticket)
	return pass, hello, messages[1:], err
}

// webSocket is the conn to a phone. The library opens it, but can read only by blocking and copies all that it writes, so
// the frames are made and read in frames.go.
type webSocket struct {
	secureSocket
	gate
	link    *link
	core    *core.Link // which stays for as long as it has a path
	pass    trust.Pass
	path    *core.Path
	frames  frameReader
	from    netip.Addr
	rating  uint64 // of the last solo rate that its path was told
	parting parting
}

// read gives the core all that the phone has sent. The time is read after each frame, or a stop of this process in between would
// make the phone's clock seem further on than it is, and its grants younger.
func (w *webSocket) read() error {
	w.readable = true
	defer w.flush() // pongs, and TLS's own answers
	return w.frames.read(&w.secureSocket, func(opcode byte, payload []byte) (err error) {
		var messages []proto.Message
		switch opcode {
		case websocket.BinaryMessage:
			messages, err = decode(payload)
		case websocket.PingMessage:
			w.write(append(appendHeader(nil, websocket.PongMessage, len(payload)), payload...))
		case websocket.PongMessage:
		default:
			return errClosedByPhone
		}
		if err != nil {
			return err
		}
		w.noteReports(messages)
		return w.core.Receive(w.link.now(), w.path, messages...)
	})
}

func (w *webSocket) send(send core.Send) {
	if send.Restart && w.bbr {
		_ = w.fd.RestartBBR() // a connection that cannot is only slower now and then
	}
	worker := w.link.worker.Load()
	worker.scratch = appendHeader(worker.scratch[:0], websocket.BinaryMessage, send.MessageBytes)
	for _, m := range send.Messages {
		fields, video := proto.AppendFields(worker.scratch, m)
		w.write(fields)
		w.write(video)
		worker.scratch = fields[:0]
	}
	w.write(worker.scratch) // the header of a frame with no messages
	w.flush()
}

// close drops the video that is still in the kernel, as it would take wire time that no budget covers.
func (w *webSocket) close() {
	worker := w.link.worker.Load()
	if w.link.now() < w.parting.until {
		worker.goodbyes.Note(w.pass.Viewer)
	}
	worker.unwatch(w.fd)
	w.fd.Abort()
}
