package link

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strconv"
	"sync"

	core "github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/link/meter"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

var errCutShort = errors.New("the response was cut short")

// response is the conn to a stock player, for the body of one HTTP response.
//
// Any call on an http.ResponseWriter may wait for the player: the first write, for one, reads the rest of the request.
// So the link only leaves bytes here, and the handler's own goroutine writes them, holding no lock. They count as
// unsent from the moment they are left, so a handler that is stuck is left no more than a socket would be.
type response struct {
	socket *socket
	wake   chan struct{} // holds a token when there may be news for the handler

	mu sync.Mutex // guards the rest, and is never held across I/O
	pending
	unfinished bool // the body has begun, and has not all been written
}

// pending is what the link has left for the handler.
type pending struct {
	length  int // of the whole body; 0 until it begins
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

func (o *response) send(send core.Send) {
	if send.Restart {
		o.socket.restart()
	}
	o.change(func() {
		for _, message := range send.Messages {
			switch m := message.(type) {
			case *proto.Chunk:
				o.length, o.body, o.drained, o.unfinished = send.SegmentBytes, append(o.body, m.Bytes...), false, true
				o.socket.promise(len(m.Bytes))
			case *proto.Refused:
				if o.err = core.Refusal(m.Reason); o.unfinished { // it has been open too long, and it is too late for a status
					o.err = errCutShort
				}
			}
		}
	})
}

func (o *response) poll() (meter.Reading, error) {
	reading, err := o.socket.poll()
	if err != nil {
		o.close()
	} else if reading.Pending() == 0 {
		o.change(func() { o.drained = true })
	}
	return reading, err
}

// close keeps the connection for the player's next request, unless the body is unfinished.
func (o *response) close() {
	var unfinished bool
	if o.change(func() { o.err, unfinished = cmp.Or(o.err, errCutShort), o.unfinished }); unfinished {
		o.socket.abort()
	}
}

// writeTo is the handler's part. It returns once the body has all been acknowledged, so that the wire's meter sees
// every byte drain.
func (o *response) writeTo(ctx context.Context, w http.ResponseWriter) error {
	var news pending
	for left := -1; left != 0; left -= len(news.body) {
		if news = o.await(ctx, news.body); news.err != nil {
			return news.err
		}
		if len(news.body) == 0 {
			continue
		}
		if left < 0 {
			left = news.length
			w.Header().Set("Content-Length", strconv.Itoa(left))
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
	news, o.body = o.pending, spent[:0]
	return news
}
