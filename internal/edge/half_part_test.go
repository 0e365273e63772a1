package edge

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/edge/cache"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// heavyPart is the length of a part at 4.8 Mbit/s.
const heavyPart = 120_000

// withdrawable is a oneSegment of such parts, which can lose its video.
type withdrawable struct {
	oneSegment
	gone atomic.Bool
}

func (s *withdrawable) View(int) cache.View { return s }

func (s *withdrawable) Parts(now time.Duration, ref media.Ref) ([]*media.Part, bool) {
	if s.gone.Load() {
		return nil, false
	}
	parts, _ := s.oneSegment.Parts(now, ref)
	for _, part := range parts {
		part.Video, part.Bytes = benchBytes[:heavyPart], heavyPart
	}
	return parts, true
}

// ffmpeg opens its next segment early and reads it late. It never recovers from half a part.
func TestASegmentThatIsWithdrawnBeforeItIsReadEndsBetweenTwoParts(t *testing.T) {
	t.Parallel()
	if knownbug.MayFail(t, "N-players-15", "ends within a part") {
		return
	}
	store, mux := &withdrawable{}, http.NewServeMux()
	l := newOwnLink(benchNode(t), time.Now(), store)
	mux.HandleFunc("GET /", func(w http.ResponseWriter, r *http.Request) {
		if l.Serve(w, r, 1, wholeSegment) != nil {
			panic(http.ErrAbortHandler)
		}
	})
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
	time.Sleep(time.Second)
	store.gone.Store(true)
	if body, err := io.ReadAll(answer.Body); len(body)%heavyPart != 0 {
		t.Errorf("it ends within a part, after %d bytes: %v", len(body), err)
	}
}
