package link

import (
	"context"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/link/meter"
	"github.com/kestrel-fabric/kestrel/internal/link/stock"
	"github.com/kestrel-fabric/kestrel/internal/plan"
	"github.com/kestrel-fabric/kestrel/internal/segment"
	"github.com/kestrel-fabric/kestrel/internal/wire"
)

// maxResponsesPerViewer allows for ffmpeg, which opens two segments of every rung before it chooses one.
const maxResponsesPerViewer = 12

var errCutShort = errors.New("the response was cut short")

type socketKey struct{}

// withSocket lets a handler find the socket under its connection.
func withSocket(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, socketKey{}, conn.(*tls.Conn).NetConn())
}

// Standing implements stock.Link.
func (l *link) Standing(id plan.ViewerID) stock.Standing {
	now := l.lock()
	defer l.mu.Unlock()
	grant, granted := l.ledger.Grant(now, id)
	return stock.Standing{Grant: grant, Granted: granted, Planned: l.ledger.Fresh(now), Draining: l.draining || l.stopping}
}

// Report implements stock.Link.
func (l *link) Report(r plan.Report) {
	l.lock()
	defer l.mu.Unlock()
	l.passOn(r)
}

// Serve implements stock.Link. It is a session of one request, which the queue cannot tell from a phone's.
func (l *link) Serve(w http.ResponseWriter, r *http.Request, id plan.ViewerID, ref segment.Ref, due time.Duration) (plan.Kbps, error) {
	out := &response{link: l, w: w, socket: r.Context().Value(socketKey{}).(*socket), left: -1, over: make(chan struct{})}
	out.socket.stopBlocking() // before the lock is taken, since it waits for any write that is blocked
	s := l.open(id, 0, out, maxResponsesPerViewer)
	frame := wire.Append(nil, &wire.Watch{Feed: ref.Feed})
	frame = wire.Append(frame, &wire.Request{ID: 1, Seq: ref.Seq, Rung: ref.Rung, Pieces: math.MaxUint32, Due: due, Manifest: true})
	if s.receive(frame) == nil {
		select {
		case <-out.over:
		case <-r.Context().Done():
		}
	}
	l.lock()
	defer l.mu.Unlock()
	s.close()
	return s.path.Measured(), out.err
}

// response is the outlet to a stock player: it unpacks the session's frames into the body of one HTTP response.
// The link's lock guards it, and the handler leaves w alone until the session is closed.
type response struct {
	link   *link
	w      http.ResponseWriter
	socket *socket
	left   int // bytes of the body still to be written; -1 until the header is
	over   chan struct{}
	ended  bool
	err    error
}

func (o *response) end(err error) {
	if !o.ended {
		o.ended, o.err = true, err
		close(o.over)
	}
}

func (o *response) Send(frame []byte) (int, error) {
	if err := wire.Each(frame, o.unpack); err != nil {
		o.end(err)
		return 0, err
	}
	if o.left < 0 {
		return 0, nil
	}
	if err := http.NewResponseController(o.w).Flush(); err != nil {
		return 0, err
	}
	return o.socket.flush()
}

func (o *response) unpack(message wire.Message) error {
	switch m := message.(type) {
	case *wire.Refused:
		if o.left >= 0 { // it has outlasted requestLife, and it is too late for a status
			return errCutShort
		}
		return stock.Refusal(m.Reason)
	case *wire.Manifest:
		manifest, err := segment.Open(m.Signed, o.link.node.Keys.ManifestKeys())
		if err != nil {
			return err
		}
		o.left = manifest.Bytes
		o.w.Header().Set("Content-Length", strconv.Itoa(o.left))
	case *wire.Chunk:
		o.left -= len(m.Bytes)
		_, err := o.w.Write(m.Bytes)
		return err
	}
	return nil
}

// Poll ends the response once it has all been acknowledged, so that the wire's meter sees every byte drain.
func (o *response) Poll() (meter.Reading, error) {
	reading, err := o.socket.poll()
	if err == nil && o.left == 0 && reading.Unacked == 0 {
		o.end(nil)
	}
	return reading, err
}

// Close keeps the connection for the player's next request, unless the body is unfinished.
func (o *response) Close() {
	switch {
	case o.left > 0 || !o.socket.blockAgain():
		o.socket.abort()
	case o.left == 0:
		o.end(nil)
	}
	o.end(errCutShort)
}
