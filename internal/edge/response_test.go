package edge

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	core "github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/stock"
	"github.com/kestrel-fabric/kestrel/internal/net/rawsock"
)

// These tests need real sockets, and so the real clock. forEver only ends one that has hung.
const forEver = 30 * time.Second

// announced tells when a handler starts to write.
type announced struct {
	http.ResponseWriter
	writing chan struct{}
}

func (w announced) announce() http.ResponseWriter {
	select {
	case w.writing <- struct{}{}:
	default:
	}
	return w.ResponseWriter
}

func (w announced) Write(b []byte) (int, error) { return w.announce().Write(b) }

func (w announced) FlushError() error { return http.NewResponseController(w.announce()).Flush() }

func (w announced) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// hlsLink runs a link that answers GET /VIEWER with a segment. It returns a way to send it text on a new connection.
func hlsLink(t *testing.T, writing chan struct{}) (send func(text string) *bufio.Reader) {
	l := newOwnLink(benchNode(t), time.Now(), &oneSegment{})
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{viewer}", func(w http.ResponseWriter, r *http.Request) {
		_ = http.NewResponseController(w).SetReadDeadline(time.Time{}) // so that no time-out hides a wait
		viewer, _ := strconv.Atoi(r.PathValue("viewer"))
		_ = l.Serve(announced{w, writing}, r, plan.ViewerID(viewer), wholeSegment)
	})
	address, _ := start(t, l, mux)
	return func(text string) *bufio.Reader {
		conn, err := tls.Dial("tcp", address, &tls.Config{InsecureSkipVerify: true})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		_ = conn.SetDeadline(time.Now().Add(forEver))
		fmt.Fprint(conn, text)
		return bufio.NewReader(conn)
	}
}

func TestNoHLSRequestHoldsUpAnother(t *testing.T) {
	const begun, honest = "GET /666 HTTP/1.1\r\nHost: x\r\n", "GET /1 HTTP/1.1\r\nHost: x\r\n\r\n"
	for name, hostile := range map[string]string{
		"a body that never comes":     begun + "Content-Length: 1\r\n\r\n",
		"half a chunk":                begun + "Transfer-Encoding: chunked\r\n\r\n5\r\nab",
		"expecting 100":               begun + "Expect: 100-continue\r\nContent-Length: 1\r\n\r\n",
		"a pipeline that goes unread": string(bytes.Repeat([]byte(begun+"\r\n"), 100)),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			writing := make(chan struct{}, 1)
			send := hlsLink(t, writing)
			send(hostile)
			<-writing
			answers := send(honest + honest)
			for range 2 { // the connection is kept
				answer, err := http.ReadResponse(answers, nil)
				if err != nil {
					t.Fatal(err)
				}
				body, err := io.ReadAll(answer.Body)
				if _ = answer.Body.Close(); err != nil || !bytes.Equal(body, benchBytes[:200_000]) {
					t.Fatalf("got %d bytes, %v", len(body), err)
				}
			}
		})
	}
}

func TestABlockedWriteHoldsUpNothingThatTheLinkCalls(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	peer, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer peer.Close()
	conn, err := (&sockets{Listener: listener, edge: newEdge(benchNode(t), time.Now(), &oneSegment{}, 1)}).Accept()
	if err != nil {
		t.Fatal(err)
	}
	s, written := conn.(*socket), make(chan error)
	_, _ = s.tcp.SetWriteBuffer(1), peer.(*net.TCPConn).SetReadBuffer(1)
	go func() {
		_, err := s.Write(benchBytes)
		written <- err
	}()
	_, _ = peer.Read(make([]byte, 1)) // so it has begun
	go func() {
		s.promise(1)
		_ = s.Use(rawsock.FD.RestartBBR)
		_, _ = s.poll()
		s.abort()
	}()
	select {
	case err := <-written:
		if err == nil {
			t.Error("the write was never blocked")
		}
	case <-time.After(forEver):
		t.Error("the link would wait for the peer")
	}
}

func TestAResponseThatHasBegunCannotBeRefused(t *testing.T) {
	n := benchNode(t)
	synctest.Test(t, func(t *testing.T) {
		l := newOwnLink(n, time.Now(), &oneSegment{})
		for pieces, want := range []error{stock.ErrNoSegment, errCutShort} {
			tcp := &net.TCPConn{}
			s := &socket{Conn: &rawsock.Conn{Conn: tcp}, tcp: tcp, link: l, caller: &caller{}}
			s.stock = &stockConn{socket: s, link: l, wake: make(chan struct{}, 1)}
			s.stock.path = l.players.Open(0, l.core, 1, s.stock)
			for range pieces {
				s.stock.send(core.Send{Messages: []proto.Message{&proto.Piece{Slices: 1, Video: []byte{1}}}})
			}
			if err := l.respond(t.Context(), httptest.NewRecorder(), s.stock, 1); !errors.Is(err, want) || l.state().Paths != 0 {
				t.Errorf("after %d pieces and no more: %v", pieces, err)
			}
		}
	})
}
