package link

import (
	"crypto/tls"
	"net"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/gorilla/websocket"

	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

// Only a real connection shows whether the core's count of a frame's bytes can pass for an acknowledgement.
func TestAPhoneThatAcknowledgesNothingIsClosed(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	n := benchNodeIn(t, dir)
	authority, err := trust.OpenAuthority(filepath.Join(dir, node.AuthorityFolder))
	if err != nil {
		t.Fatal(err)
	}
	token, _ := authority.Ticket("1", time.Hour)
	l := newLink(n, &oneSegment{heard: time.Now()})
	listener, _ := net.Listen("tcp", "127.0.0.1:0")
	go l.run(t.Context())
	go func() { _ = l.serveOn(t.Context(), listener, http.NewServeMux()) }()
	d := websocket.Dialer{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, NetDial: func(n, a string) (net.Conn, error) {
		c, err := net.Dial(n, a)
		if err == nil {
			_ = c.(*net.TCPConn).SetReadBuffer(4096)
		}
		return c, err
	}}
	d.Subprotocols = proto.Subprotocols(&proto.Hello{Version: proto.Version, Ticket: token})
	ws, _, err := d.Dial("wss://"+listener.Addr().String()+proto.PathURL, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer ws.Close()
	for _, m := range []proto.Message{&proto.Watch{Viewing: 1, Feed: "main", SignalKbps: 100_000},
		&proto.Request{ID: 1, Pieces: 1<<32 - 1}, &proto.Request{ID: 2, Seq: 1, Pieces: 1<<32 - 1}} {
		_ = ws.WriteMessage(websocket.BinaryMessage, proto.Append(nil, m))
	}
	for _, want := range []int{1, 0} {
		for began := time.Now(); l.state().Paths != want; time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > forEver {
				t.Fatalf("it never had %d paths", want)
			}
		}
	}
}
