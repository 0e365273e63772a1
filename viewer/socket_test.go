package viewer

import (
	"crypto/ed25519"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/gorilla/websocket"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestAWriteNeverWaitsForALinkThatIsNotReading(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	socket, err := (&conn{viewer: &Viewer{}}).dial(t.Context(), "tcp", listener.Addr().String())
	must(t, err)
	defer socket.Close()
	must(t, socket.SetWriteDeadline(time.Now().Add(20*time.Second))) // ends a write that does wait
	for frame := make([]byte, 4096); err == nil; {
		_, err = socket.Write(frame)
	}
	if !errors.Is(err, errNotReading) {
		t.Errorf("the writes ended with %v", err)
	}
}

func TestAFloodWithNoFrameInItEndsTheConnection(t *testing.T) {
	link := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ws, err := (&websocket.Upgrader{}).Upgrade(w, r, nil)
		if err != nil {
			return
		}
		defer ws.Close()
		for pong := make([]byte, 125); err == nil; {
			err = ws.WriteMessage(websocket.PongMessage, pong)
		}
	}))
	defer link.Close()
	v, err := Open(Config{Ticket: "any", ManifestKeys: []ed25519.PublicKey{make([]byte, ed25519.PublicKeySize)}, OnSegment: func(*Segment) {}})
	must(t, err)
	defer v.Close()
	r := &route{}
	r.conn = &conn{viewer: v, path: Path{Address: link.URL}, route: r}
	if err := r.conn.serve(t.Context()); !errors.Is(err, errNoFrames) {
		t.Errorf("the connection ended with %v", err)
	}
}
