package link

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"sync"

	"github.com/kestrel-fabric/kestrel/internal/core/link/meter"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/link/hlsserver"
)

var errCutShort = errors.New("the response was cut short")

// response is the outlet to a stock player, for the body of one HTTP response.
//
// Any call on an http.ResponseWriter may wait for the player: the first write, for one, reads the rest of the request.
// So the link only leaves bytes here, and the handler's own goroutine writes them, holding no lock. They count as
// unacknowledged from the moment they are left, so a handler that is stuck is left no more than its path's window.
type response struct {
	socket *socket
	wake   chan struct{} // holds a token when there may be news for the handler

	mu sync.Mutex // guards the rest, and is never held across I/O
	pending
	unfinished bool // the body has begun, and has not all been written
}

// pending is what the link has left for the handler.
type pending struct {
	signed  []byte // the manifest, which comes once, before any of the body
	body    []byte
	drained bool  // the player has acknowledged all that was left so far
	err     error // why nothing more will come
}

func newResponse(s *socket) *response { return &response{socket: s, wake: make(chan struct{}, 1)} }

// change makes a change that the handler must hear of.
func (o *response) change(f func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	f()
	select {
	case o.wake <- struct{}{}:
	default:
	}
}

func (o *response) Send(frame []byte) (bytes int, err error) {
	o.change(func() {
		before := len(o.body)
		err = proto.Each(frame, o.unpack)
		o.err, bytes = cmp.Or(o.err, err), o.socket.promise(len(o.body)-before)
	})
	return bytes, err
}

func (o *response) unpack(message proto.Message) error {
	switch m := message.(type) {
	case *proto.Refused:
		if o.unfinished { // it has outlasted requestLife, and it is too late for a status
			return errCutShort
		}
		return hlsserver.Refusal(m.Reason)
	case *proto.Manifest:
		o.signed, o.unfinished = slices.Clone(m.Signed), true
	case *proto.Chunk:
		o.body, o.drained = append(o.body, m.Bytes...), false
	}
	return nil
}

func (o *response) Poll() (meter.Reading, error) {
	reading, err := o.socket.poll()
	if err == nil && reading.Unacked == 0 {
		o.change(func() { o.drained = true })
	}
	return reading, err
}

// Close keeps the connection for the player's next request, unless the body is unfinished.
func (o *response) Close() {
	var unfinished bool
	if o.change(func() { o.err, unfinished = cmp.Or(o.err, errCutShort), o.unfinished }); unfinished {
		o.socket.abort()
	}
}

// writeTo is the handler's part. It returns once the body has all been acknowledged, so that the wire's meter sees
// every byte drain.
func (o *response) writeTo(ctx context.Context, w http.ResponseWriter, keys []ed25519.PublicKey) error {
	var news pending
	for left := -1; left != 0; left -= len(news.body) {
		if news = o.await(ctx, news.body); news.err != nil {
			return news.err
		}
		if news.signed != nil {
			manifest, err := media.Open(news.signed, keys)
			if err != nil {
				return err
			}
			left = manifest.Bytes
			w.Header().Set("Content-Length", strconv.Itoa(left))
		} else if len(news.body) == 0 {
			continue
		}
		_, err := w.Write(news.body)
		if err = errors.Join(err, http.NewResponseController(w).Flush(), o.socket.flush()); err != nil {
			return err
		}
	}
	o.change(func() { o.unfinished = false })
	for !news.drained && news.err == nil {
		news = o.await(ctx, nil)
	}
	return nil
}

// await takes what the link has left, and gives it a spent buffer for more.
func (o *response) await(ctx context.Context, spent []byte) (news pending) {
	select {
	case <-o.wake:
	case <-ctx.Done():
		return pending{err: errCutShort}
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	news, o.signed, o.body = o.pending, nil, spent[:0]
	return news
}
