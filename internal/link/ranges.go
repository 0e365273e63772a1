package link

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/link/meter"
	"github.com/kestrel-fabric/kestrel/internal/segment"
	"github.com/kestrel-fabric/kestrel/internal/wire"
)

// ranges is a path's keep-alive HTTP/1.1 connection, on which pieces are asked for and sent. It shares the session's
// meter, so the path has one window. The link's lock guards it.
type ranges struct {
	conn   *tls.Conn
	socket *socket
	header []byte // of a response that has not begun
	closed bool
}

// serveRanges checks the ticket once, and ties the connection to the viewer's session.
func (l *link) serveRanges(w http.ResponseWriter, r *http.Request) {
	id, err := l.Admit(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "))
	if err != nil {
		http.Error(w, err.Error(), http.StatusUnauthorized)
		return
	}
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	_ = conn.SetDeadline(time.Time{})
	out := &ranges{conn: conn.(*tls.Conn), socket: conn.(*tls.Conn).NetConn().(*socket)}
	_, err = io.WriteString(conn, "HTTP/1.1 204 No Content\r\n\r\n")
	out.socket.leaveLobby()
	out.socket.stopBlocking()
	l.lock()
	defer l.mu.Unlock()
	v := l.viewers[id]
	if err != nil || v == nil || len(v.sessions) == 0 {
		out.socket.abort()
		return
	}
	s := v.sessions[len(v.sessions)-1]
	go s.readRanges(out, buffered.Reader)
}

func (s *session) readRanges(out *ranges, in *bufio.Reader) {
	for open := true; open; {
		r, err := http.ReadRequest(in)
		now := s.link.lock()
		if open = err == nil && !out.closed && !s.closed; open && s.ranges != out { // the phone has gone over to its spare
			s.closeRanges()
			s.ranges = out
		}
		if open = open && s.requestRange(now, r) == nil; !open && s.ranges == out {
			s.closeRanges()
		}
		s.link.mu.Unlock()
	}
	out.socket.abort()
}

func (s *session) requestRange(now time.Duration, r *http.Request) error {
	var m wire.Request
	var viewing, from, to int
	if _, err := fmt.Sscanf(r.URL.Path+" "+r.Header.Get("Range")+" "+r.Header.Get("Kestrel"), wire.RangesURL+"/%d/%d/%d bytes=%d-%d %d %d %d %t",
		&viewing, &m.Seq, &m.Rung, &from, &to, &m.ID, &m.Cut, &m.Due, &m.Manifest); err != nil {
		return err
	}
	if viewing != s.viewing || m.Seq < 0 || m.Rung < 0 || from < 0 || to < from || to >= int(m.Cut) || m.Cut > segment.MaxBytes {
		return http.ErrNotSupported
	}
	all, piece := m.Cut.All(), m.Cut.PieceBytes()
	m.Pieces = all.Head(to/piece+1) &^ all.Head(from/piece)
	s.ranges.header = fmt.Appendf(nil, "HTTP/1.1 206 Partial Content\r\nContent-Range: bytes %d-%d/%d\r\nContent-Length: %d\r\n\r\n",
		from, to, m.Cut, to+1-from)
	l := s.link
	l.chatter(meter.AckCost)
	s.dropRequests()
	s.say(now, s.news(now, s.request(now, &m, l.frame[:0])))
	l.pump(now)
	return nil
}

func (s *session) closeRanges() {
	if s.ranges != nil {
		s.dropRequests()
		s.ranges.socket.abort()
		s.ranges.closed, s.ranges = true, nil
	}
}

// writeBody sends a part of a response, and returns its cost on the wire.
func (s *session) writeBody(now time.Duration, part []byte) int {
	s.link.frame, s.ranges.header = part, nil
	_, err := s.ranges.conn.Write(part)
	bytes, failed := s.ranges.socket.flush()
	if err != nil || failed != nil {
		s.closeRanges()
		return 0
	}
	s.path.Wrote(now, bytes)
	return meter.Cost(bytes)
}

// pollRanges adds the connection's bytes in flight to the WebSocket's.
func (s *session) pollRanges(reading *meter.Reading) {
	if s.ranges == nil {
		return
	}
	if r, err := s.ranges.socket.poll(); err == nil {
		reading.Unacked, reading.Choked = reading.Unacked+r.Unacked, reading.Choked || r.Choked
	}
}
