package link

import (
	"errors"
	"net/http"
	"strconv"

	"github.com/kestrel-fabric/kestrel/internal/link/meter"
	"github.com/kestrel-fabric/kestrel/internal/link/stock"
	"github.com/kestrel-fabric/kestrel/internal/segment"
	"github.com/kestrel-fabric/kestrel/internal/wire"
)

var errCutShort = errors.New("the response was cut short")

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
