package link

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"testing"
	"time"

	core "github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// These tests need real sockets, and so the real clock. forEver only ends one that has hung.
const forEver = 30 * time.Second

// announced tells when a handler starts to write.
type announced struct {
	http.ResponseWriter
	writing chan struct{}
}

func (w announced) Write(b []byte) (int, error) {
	select {
	case w.writing <- struct{}{}:
	default:
	}
	return w.ResponseWriter.Write(b)
}

func (w announced) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// hlsLink runs a link that answers GET /VIEWER with a segment. It returns a way to send it text on a new connection.
func hlsLink(t *testing.T, writing chan struct{}) (send func(text string) *bufio.Reader) {
	l := newLink(benchNode(t), &oneSegment{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{viewer}", func(w http.ResponseWriter, r *http.Request) {
		_ = http.NewResponseController(w).SetReadDeadline(time.Time{}) // so that no time-out hides a wait
		viewer, _ := strconv.Atoi(r.PathValue("viewer"))
		_ = l.Serve(announced{w, writing}, r, plan.ViewerID(viewer), media.Ref{Feed: "main"}, core.Hints{})
	})
	go l.run(t.Context())
	go func() { _ = l.serveOn(t.Context(), listener, mux) }()
	return func(text string) *bufio.Reader {
		conn, err := tls.Dial("tcp", listener.Addr().String(), &tls.Config{InsecureSkipVerify: true})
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

// TLS answers a key update from the reader's goroutine, so a write can be blocked when the link turns to a socket.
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
	conn, err := sockets{listener, newAdmission()}.Accept()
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
		s.stopBlocking()
		s.promise(1)
		_ = s.flush()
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
	refused := &proto.Refused{Reason: proto.TooMany}
	fresh, begun := newResponse(&socket{}), newResponse(&socket{})
	if fresh.send(core.Send{Messages: []proto.Message{refused}}); !errors.Is(fresh.err, core.Refusal(proto.TooMany)) {
		t.Errorf("before the header: %v", fresh.err)
	}
	if begun.send(core.Send{Messages: []proto.Message{&proto.Chunk{Bytes: []byte{1}}, refused}}); !errors.Is(begun.err, errCutShort) {
		t.Errorf("in the middle of the body: %v", begun.err)
	}
}
