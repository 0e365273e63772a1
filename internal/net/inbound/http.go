package inbound

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math"
	"net"
	"net/http"
	"sync/atomic"
	"unicode"
)

// net/http bounds a header's bytes, but each field that it or a handler parses costs about 100 more. So 20 kB of tiny
// fields take half a megabyte, for as long as the request lasts.
const (
	// maxHeaderBytes allows for a phone's greeting, which takes up to 11 kB.
	maxHeaderBytes = 16 << 10
	// maxFields counts lines, and the items of queries, lists and cookies. A browser sends about 50, and up to 180 cookies.
	maxFields = 256
)

var errTooManyFields = errors.New("the request's header has too many fields")

// Serve is server.Serve with a bound on each request's header. It changes the server, which must have a Handler.
//
// The server's hooks and Hijack get connections that wrap the listener's. Accepted gives those back.
func Serve(server *http.Server, listener net.Listener) error {
	handler, withConn, changed := server.Handler, server.ConnContext, server.ConnState
	server.MaxHeaderBytes = maxHeaderBytes
	server.ErrorLog = slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug) // anyone can cause most of what it logs
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		if withConn != nil {
			ctx = withConn(ctx, c)
		}
		return context.WithValue(ctx, connKey{}, c)
	}
	server.ConnState = func(c net.Conn, state http.ConnState) {
		if state == http.StateHijacked {
			c.(*requests).uncounted.Store(math.MaxInt64)
		}
		if changed != nil {
			changed(c, state)
		}
	}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := r.Context().Value(connKey{}).(*requests)
		if r.ContentLength >= 0 {
			c.uncounted.Store(r.ContentLength)
		} else { // only net/http will know where this body ends, so no header may follow it
			c.uncounted.Store(math.MaxInt64)
			w.Header().Set("Connection", "close")
		}
		if secure, ok := c.Conn.(*tls.Conn); ok {
			r.TLS = new(secure.ConnectionState())
		}
		handler.ServeHTTP(w, r)
	})
	return server.Serve(requestListener{listener})
}

type connKey struct{}

// ConnOf is the connection that a request of Serve's came on, as its listener gave it. It is nil for other requests.
func ConnOf(r *http.Request) net.Conn {
	c, _ := r.Context().Value(connKey{}).(net.Conn)
	return Accepted(c)
}

// Accepted is a connection of Serve's as its listener gave it.
func Accepted(c net.Conn) net.Conn {
	if c, ok := c.(*requests); ok {
		return c.Conn
	}
	return c
}

type requestListener struct{ net.Listener }

func (l requestListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &requests{Conn: c}, nil
}

// requests counts the fields of each header on a connection, as the server reads it.
//
// Every byte is counted but those that Serve has said are a body. A Read ends where a header does, so the server has no
// byte after a header until Serve has said what follows it.
type requests struct {
	net.Conn
	uncounted atomic.Int64 // what is left of a body
	ahead     []byte       // what came after the end of a header, and is yet to be read
	fields    int
	line      []byte // the start of the present line, in lower case, unless it has nothing in it
}

// cookieLine begins the one line in which only semicolons count. Nothing parses a cookie's value, and many hold lists.
const cookieLine = "cookie:"

func (c *requests) Read(b []byte) (n int, err error) {
	if body := c.uncounted.Load(); body > 0 {
		n, err = c.next(b[:min(int64(len(b)), body)])
		c.uncounted.Add(int64(-n))
		return n, err
	}
	if c.fields > maxFields {
		return 0, errTooManyFields
	}
	if len(c.ahead) > 0 {
		n = copy(b, c.ahead[:c.count(c.ahead[:min(len(b), len(c.ahead))])])
		c.ahead = c.ahead[n:]
		return n, nil
	}
	read, err := c.Conn.Read(b)
	if n = c.count(b[:read]); n < read {
		c.ahead = bytes.Clone(b[n:read])
		return n, nil // an error comes again
	}
	return n, err
}

func (c *requests) next(b []byte) (int, error) {
	if len(c.ahead) == 0 {
		return c.Conn.Read(b)
	}
	n := copy(b, c.ahead)
	c.ahead = c.ahead[n:]
	return n, nil
}

// count says how much of b may be passed on: up to the end of a header, or to the field that is one too many.
func (c *requests) count(b []byte) int {
	for i, char := range b {
		switch {
		case char == '\n' && len(c.line) == 0:
			c.fields = 0
			return i + 1
		case char == '\n' || char == ';' || (char == '&' || char == ',') && string(c.line) != cookieLine:
			if c.fields++; c.fields > maxFields {
				return i + 1
			}
		}
		if char == '\n' {
			c.line = c.line[:0]
		} else if char != '\r' && len(c.line) < len(cookieLine) {
			c.line = append(c.line, byte(unicode.ToLower(rune(char))))
		}
	}
	return len(b)
}

// CloseWrite lets the server finish an answer to a request whose body it has not read.
func (c *requests) CloseWrite() error {
	if closer, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return closer.CloseWrite()
	}
	return nil
}
