package viewer

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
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

type wrapped struct{ net.Conn }

func (w wrapped) NetConn() net.Conn { return w.Conn }

func TestAnAppsOwnConnectionIsAskedForUnreadBytesAndCannotHoldUpAWrite(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	v := &Viewer{config: Config{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		tcp, err := Path{}.DialContext(ctx, network, address)
		return wrapped{tcp}, err
	}}}
	dialled, err := (&conn{viewer: v}).dial(t.Context(), "tcp", listener.Addr().String())
	must(t, err)
	defer dialled.Close()
	link, err := listener.Accept()
	must(t, err)
	defer link.Close()
	_, err = link.Write([]byte("ab"))
	must(t, err)
	_, err = dialled.Read(make([]byte, 1))
	must(t, err)
	if !dialled.(*socket).Unread() {
		t.Error("the second byte is not seen")
	}
	defer time.AfterFunc(20*time.Second, func() { _ = dialled.Close() }).Stop() // ends a write that does wait
	for frame := make([]byte, 4096); err == nil; {
		_, err = dialled.Write(frame)
	}
	if !errors.Is(err, os.ErrDeadlineExceeded) {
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
	v, err := Open(Config{Ticket: "any", ManifestKeys: []ed25519.PublicKey{make([]byte, ed25519.PublicKeySize)}, OnPart: func(*Part) {}})
	must(t, err)
	defer v.Close()
	r := &route{}
	r.conns = map[EdgeID]*conn{0: {viewer: v, path: Path{Address: link.URL}, route: r}}
	if err := r.conns[0].serve(t.Context()); !errors.Is(err, errNoFrames) {
		t.Errorf("the connection ended with %v", err)
	}
}
