package edge

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"
)

func TestAPlayerGetsAllThatWasSentOfASegmentThatIsGivenUp(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	player, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer player.Close()
	conn, err := (&sockets{Listener: listener, edge: newEdge(benchNode(t), time.Now(), &oneSegment{}, 1)}).Accept()
	if err != nil {
		t.Fatal(err)
	}
	c, part := &stockConn{socket: conn.(*socket), unfinished: true}, benchBytes[:1000]
	c.socket.promise(len(part))
	_, _ = c.socket.Write(part)
	c.close()
	if got, err := io.ReadAll(player); err != nil || len(got) != len(part) {
		t.Errorf("it reads %d bytes of %d: %v", len(got), len(part), err)
	}
}

func TestASegmentWaitsForAPlayerThatReadsItLater(t *testing.T) {
	t.Parallel()
	l, mux := newOwnLink(benchNode(t), time.Now(), &oneSegment{}), http.NewServeMux()
	mux.HandleFunc("GET /", func(w http.ResponseWriter, r *http.Request) { _ = l.Serve(w, r, 1, wholeSegment) })
	address, _ := start(t, l, mux)
	smallWindow := &net.Dialer{Control: func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 8<<10) })
	}}
	player, err := tls.DialWithDialer(smallWindow, "tcp", address, &tls.Config{InsecureSkipVerify: true})
	if err != nil {
		t.Fatal(err)
	}
	defer player.Close()
	_ = player.SetDeadline(time.Now().Add(2 * forEver))
	fmt.Fprint(player, "GET / HTTP/1.1\r\nHost: x\r\n\r\n")
	answer, err := http.ReadResponse(bufio.NewReader(player), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	time.Sleep(longestGap * 3 / 2)
	if body, err := io.ReadAll(answer.Body); err != nil || len(body) != segmentBytes {
		t.Errorf("it gets %d bytes: %v", len(body), err)
	}
}
