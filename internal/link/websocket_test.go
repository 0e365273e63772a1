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

// servePaths starts a link that has one segment, and returns it with the URL of its paths and a good Hello.
func servePaths(t *testing.T) (l *link, url string, hello *proto.Hello) {
	dir := t.TempDir()
	n := benchNodeIn(t, dir)
	authority, err := trust.OpenAuthority(filepath.Join(dir, node.AuthorityFolder))
	if err != nil {
		t.Fatal(err)
	}
	token, _ := authority.Ticket("1", time.Hour)
	l = newLink(n, &oneSegment{heard: time.Now()})
	listener, _ := net.Listen("tcp", "127.0.0.1:0")
	go l.run(t.Context())
	go func() { _ = l.serveOn(t.Context(), listener, http.NewServeMux()) }()
	return l, "wss://" + listener.Addr().String() + proto.PathURL, &proto.Hello{Version: proto.Version, Ticket: proto.Shown(token)}
}

func TestTheGreetingAloneBringsVideoOrAReason(t *testing.T) {
	t.Parallel()
	_, url, hello := servePaths(t)
	greet := func(hello *proto.Hello) []string {
		return proto.Subprotocols(hello, &proto.Watch{Viewing: 1, Feed: "main"}, &proto.Request{ID: 1, Pieces: 1})
	}
	for name, offered := range map[string][]string{
		"good": greet(hello), "bad ticket": greet(&proto.Hello{Version: proto.Version, Ticket: "x"}), "none": nil, "not base64": {proto.Subprotocol, "!"},
	} {
		ws, _, err := (&websocket.Dialer{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, Subprotocols: offered}).Dial(url, nil)
		if err != nil {
			t.Fatal(name, err)
		}
		if offered != nil && ws.Subprotocol() != proto.Subprotocol { // or a browser would not open it
			t.Errorf("%s: the link chose %q", name, ws.Subprotocol())
		}
		_ = ws.SetReadDeadline(time.Now().Add(forEver))
		for video := false; err == nil && !video; {
			var messages []proto.Message
			if messages, err = readFrame(ws); err == nil {
				_, video = messages[0].(*proto.Chunk)
			}
		}
		if name == "good" && err != nil || name != "good" && !websocket.IsCloseError(err, websocket.ClosePolicyViolation) {
			t.Errorf("%s: it ended with %v", name, err)
		}
		_ = ws.Close()
	}
}

// Only a real connection shows whether the core's count of a frame's bytes can pass for an acknowledgement.
func TestAPhoneThatAcknowledgesNothingIsClosed(t *testing.T) {
	t.Parallel()
	l, url, hello := servePaths(t)
	d := websocket.Dialer{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, NetDial: func(n, a string) (net.Conn, error) {
		c, err := net.Dial(n, a)
		if err == nil {
			_ = c.(*net.TCPConn).SetReadBuffer(4096)
		}
		return c, err
	}}
	d.Subprotocols = proto.Subprotocols(hello)
	ws, _, err := d.Dial(url, nil)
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
