package viewer

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/segment"
	"github.com/kestrel-fabric/kestrel/internal/wire"
)

// ranges turns a path's requests into range GETs, one at a time, on a keep-alive connection. A response is read until
// it reaches a piece that has been cancelled, and only then costs the connection. The Viewer's lock guards it.
type ranges struct {
	conn    *tls.Conn // nil while it is being made
	spare   *tls.Conn // takes over at once, so that a tap waits for no handshake
	viewing int
	want    wire.Request // its Pieces are those that have not arrived
	due     time.Time
	// Of the open response: its request, the pieces yet to come, those cancelled since, and the next byte.
	open    wire.Request
	spoiled segment.Pieces
	offset  int
}

// take tells whether a message is dealt with here rather than on the WebSocket.
func (r *ranges) take(message wire.Message) bool {
	switch m := message.(type) {
	case *wire.Watch:
		if m.Viewing != r.viewing {
			r.viewing, r.want = m.Viewing, wire.Request{}
		}
	case *wire.Request:
		old := r.want
		if r.want, r.due = *m, time.Now().Add(m.Due); old.ID == m.ID {
			r.want.Pieces, r.want.Manifest = old.Pieces|m.Pieces, old.Manifest || m.Manifest
		}
		return true
	case *wire.Cancel:
		if m.ID == r.want.ID {
			r.want.Pieces, r.spoiled = r.want.Pieces&^m.Pieces, r.spoiled|m.Pieces
		}
		return true
	}
	return false
}

// step gives up a response that is of no more use, or asks for the next run of pieces.
func (r *ranges) step(host string) {
	switch {
	case r.conn == nil:
	case r.open.Pieces != 0:
		if r.open.ID != r.want.ID || r.spoiled.Has(r.open.Pieces.First()) {
			r.hangUp()
			r.step(host)
		}
	case r.want.Pieces != 0:
		m := r.want
		m.Pieces &^= m.Pieces + 1<<m.Pieces.First() // the first run
		from, _ := m.Cut.Span(m.Pieces.First())
		_, to := m.Cut.Span(m.Pieces.Last())
		r.open, r.spoiled, r.offset = m, 0, from
		_ = r.conn.SetWriteDeadline(time.Now().Add(writeWithin))
		if _, err := fmt.Fprintf(r.conn, "GET %s/%d/%d/%d HTTP/1.1\r\nHost: %s\r\nRange: bytes=%d-%d\r\nKestrel: %d %d %d %t\r\n\r\n",
			wire.RangesURL, r.viewing, m.Seq, m.Rung, host, from, to-1, m.ID, m.Cut, time.Until(r.due), m.Manifest); err != nil {
			r.hangUp()
		}
	}
}

func (r *ranges) hangUp() {
	_ = r.conn.SetReadDeadline(time.Now()) // the reader closes it, outside the lock
	r.conn, r.spare, r.open = r.spare, nil, wire.Request{}
}

// arrived counts the next bytes of the open response.
func (r *ranges) arrived(run []byte) *wire.Chunk {
	chunk, cut := &wire.Chunk{ID: r.open.ID, Offset: r.offset, Bytes: run}, r.open.Cut
	whole := cut.All()
	if r.offset += len(run); r.offset < int(cut) {
		whole = whole.Head(r.offset / cut.PieceBytes())
	}
	r.want.Pieces &^= r.open.Pieces & whole &^ r.spoiled
	r.want.Manifest = r.want.Manifest && !r.open.Manifest
	r.open.Pieces &^= whole
	return chunk
}

// keepRanges has one connection ready for as long as the WebSocket lasts, and resumes TLS for each new one.
func (c *conn) keepRanges(ctx context.Context) {
	config := c.viewer.config.TLS.Clone()
	config.ServerName, _, _ = net.SplitHostPort(c.path.Address)
	config.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	for buffer := make([]byte, 16<<10); ctx.Err() == nil; {
		if !c.serveRanges(ctx, config, buffer) {
			time.Sleep(firstPause)
		}
	}
}

func (c *conn) serveRanges(ctx context.Context, config *tls.Config, buffer []byte) (connected bool) {
	tcp, err := c.dial(ctx, "tcp", c.path.Address)
	if err != nil {
		return false
	}
	defer tcp.Close()
	defer context.AfterFunc(ctx, func() { _ = tcp.Close() })()
	v, r, conn := c.viewer, &c.ranges, tls.Client(tcp, config)
	_ = conn.SetDeadline(time.Now().Add(greetWithin))
	fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\n\r\n", wire.RangesURL, c.path.Address, v.config.Ticket)
	in := bufio.NewReaderSize(conn, len(buffer))
	if response, err := http.ReadResponse(in, nil); err != nil || response.StatusCode != http.StatusNoContent {
		return false
	}
	_ = conn.SetDeadline(time.Time{})
	v.do(func(time.Duration) {
		if ctx.Err() == nil && r.conn != nil {
			r.spare = conn
		} else if ctx.Err() == nil {
			r.conn, r.open = conn, wire.Request{}
		}
	})
	defer v.do(func(time.Duration) {
		if r.conn == conn {
			r.hangUp()
		} else if r.spare == conn {
			r.spare = nil
		}
	})
	for {
		response, err := http.ReadResponse(in, nil)
		for n := 0; err == nil; {
			n, err = response.Body.Read(buffer)
			v.do(func(now time.Duration) {
				if r.conn == conn && r.open.Pieces != 0 && n > 0 {
					v.phone.Receive(now, c.path.Link, r.arrived(buffer[:n]))
				}
				v.phone.Advance(now)
			})
		}
		if err != io.EOF {
			return true
		}
	}
}
