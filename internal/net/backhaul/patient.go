package backhaul

import (
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"
)

// A node that is short of processor time answers late. A caller that then gives up loses its connection, and one that polls by the clock opens
// another for each call that is pending. A handshake costs as much as several calls, so the node would never catch up.
//
// So a poll is not sent while the same one is unanswered, and a call that its caller gives up goes on, to keep its connection. Both hold
// only while the other machine acknowledges the call. One that is down or cut off is called as often as ever.

const (
	// longestCall bounds a call that its caller has given up.
	longestCall = 8 * time.Second
	// ackTime is how soon a machine that is there has acknowledged a connection or a call.
	ackTime = 200 * time.Millisecond
	// mostDrained is the longest answer that is read only to keep its connection.
	mostDrained = 1 << 20
)

// Patient is a transport for polls of other nodes, by TLS. To its callers, a node that it holds a call back from is just late.
type Patient struct {
	*http.Transport
	pending sync.Map // has, for each poll, a channel that is closed when the same may be sent again
}

// poll stands for all calls that are alike.
type poll struct {
	method, host, path string
	bytes              int64
}

// NewPatient takes over a transport.
func NewPatient(t *http.Transport) *Patient {
	t.TLSHandshakeTimeout = longestCall
	return &Patient{Transport: t}
}

// RoundTrip implements http.RoundTripper.
func (p *Patient) RoundTrip(r *http.Request) (*http.Response, error) {
	release, err := p.awaitTurn(r)
	if err != nil {
		return nil, err
	}
	var reached reach
	ctx, end := context.WithCancel(httptrace.WithClientTrace(context.WithoutCancel(r.Context()), reached.trace()))
	type result struct {
		response *http.Response
		err      error
	}
	answered := make(chan result, 1)
	go func() {
		response, err := p.Transport.RoundTrip(r.WithContext(ctx))
		release()
		answered <- result{response, err}
	}()
	checks, limit := time.NewTicker(ackTime), time.After(longestCall)
	for {
		select {
		case a := <-answered:
			checks.Stop()
			context.AfterFunc(r.Context(), end)
			return a.response, a.err
		case <-checks.C:
			if !reached.holds() {
				release()
			}
		case <-r.Context().Done():
			go func() {
				defer end()
				defer checks.Stop()
				for reached.holds() {
					select {
					case a := <-answered:
						if a.err == nil {
							defer time.AfterFunc(ackTime, end).Stop()
							_, _ = io.CopyN(io.Discard, a.response.Body, mostDrained)
							_ = a.response.Body.Close()
						}
						return
					case <-limit:
						return
					case <-checks.C:
					}
				}
			}()
			return nil, context.Cause(r.Context())
		}
	}
}

// awaitTurn returns once no call like this one is pending.
func (p *Patient) awaitTurn(r *http.Request) (release func(), _ error) {
	alike, over := poll{r.Method, r.URL.Host, r.URL.Path, r.ContentLength}, make(chan struct{})
	for {
		other, pending := p.pending.LoadOrStore(alike, over)
		if !pending {
			return sync.OnceFunc(func() { p.pending.Delete(alike); close(over) }), nil
		}
		select {
		case <-other.(chan struct{}):
		case <-r.Context().Done():
			return nil, context.Cause(r.Context())
		}
	}
}

// reach follows how far a call has got.
type reach struct {
	connected atomic.Bool
	conn      atomic.Pointer[tls.Conn]
}

func (r *reach) trace() *httptrace.ClientTrace {
	return &httptrace.ClientTrace{
		TLSHandshakeStart: func() { r.connected.Store(true) },
		GotConn: func(got httptrace.GotConnInfo) {
			secure, _ := got.Conn.(*tls.Conn)
			r.conn.Store(secure)
		},
	}
}

// holds tells whether the other machine has the call, or the connection that it waits for.
func (r *reach) holds() bool {
	if conn := r.conn.Load(); conn != nil {
		return Received(conn.NetConn(), ackTime)
	}
	return r.connected.Load()
}
