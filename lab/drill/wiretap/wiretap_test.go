package wiretap

import (
	"bytes"
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/gorilla/websocket"

	"github.com/kestrel-fabric/kestrel/viewer"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// The link echoes each frame after a ping. Both ends' small buffers cut the longer frames into fragments.
func TestTapsSeeWholeFramesBothWaysAndAlterOnlyThoseReceived(t *testing.T) {
	link := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ws, err := (&websocket.Upgrader{WriteBufferSize: 300}).Upgrade(w, r, nil)
		if err != nil {
			return
		}
		defer ws.Close()
		for _, frame, err := ws.ReadMessage(); err == nil; _, frame, err = ws.ReadMessage() {
			_ = ws.WriteMessage(websocket.PingMessage, []byte("ping"))
			echo, _ := ws.NextWriter(websocket.BinaryMessage)
			_, _ = echo.Write(frame[:len(frame)/2])
			_, _ = echo.Write(frame[len(frame)/2:])
			_ = echo.Close()
		}
	}))
	defer link.Close()
	config := viewer.Config{
		TLS:   &tls.Config{RootCAs: link.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs, MinVersion: tls.VersionTLS13},
		Paths: []viewer.Path{{Address: link.Listener.Addr().String()}},
	}
	var seen [][]byte
	New(&config, func(viewer.LinkID) Hook { return func(frame []byte) { copy(frame, bytes.ToUpper(frame)) } })
	New(&config, func(viewer.LinkID) Hook { return func(frame []byte) { seen = append(seen, slices.Clone(frame)) } })
	dialer := websocket.Dialer{NetDialContext: config.DialContext, WriteBufferSize: 512}
	ws, response, err := dialer.DialContext(t.Context(), "ws"+config.Paths[0].Address[len("http"):], nil)
	must(t, err)
	defer response.Body.Close()
	defer ws.Close()
	for _, repeats := range []int{1, 70, 1000, 70_000} {
		seen = nil
		want := bytes.Repeat([]byte("AB"), repeats)
		must(t, ws.WriteMessage(websocket.BinaryMessage, bytes.ToLower(want)))
		_, got, err := ws.ReadMessage()
		must(t, err)
		if !bytes.Equal(got, want) || !slices.EqualFunc(seen, [][]byte{want, want}, bytes.Equal) {
			t.Errorf("of %d bytes, %.9q came back, and the second tap saw %.9q", len(want), got, seen)
		}
	}
}

func TestAnUntappedPathIsLeftAlone(t *testing.T) {
	paths := []viewer.Path{{Address: "link:443"}}
	if got := New(&viewer.Config{}, func(viewer.LinkID) Hook { return nil }).Paths(paths); !slices.Equal(got, paths) {
		t.Errorf("got %v", got)
	}
}
