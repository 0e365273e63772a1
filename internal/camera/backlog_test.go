package camera

import (
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// The server has 6 s in store, and so the gap, and then goes on at about the camera's pace.
func TestAGapInARelaysStoreKeepsItsLength(t *testing.T) {
	t.Parallel()
	const gap = "select='not(between(t,3.4,4.6))'"
	stream := ff(t, nil, flashes+beeps+"-t 30 -vf "+gap+" -af a"+gap+" -fps_mode passthrough"+x264+"-tune zerolatency -c:a aac -f mpegts -")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = flusher{w}.Write(stream[:len(stream)/5])
		for some := range slices.Chunk(stream[len(stream)/5:], len(stream)/300) {
			sleep.For(r.Context(), time.Second/10)
			_, _ = flusher{w}.Write(some)
		}
	}))
	defer server.Close()
	var m movie
	coder := transcoder{fps: frameRate, ladder: oneRung, preset: "ultrafast", log: slog.Default()}
	if err := coder.run(t.Context(), httpInput(server.URL), m.record(8)); !errors.Is(err, errEnough) {
		t.Fatalf("the source ended early: %v", err)
	}
	m.wantInStep(t, 8, 0)
}
