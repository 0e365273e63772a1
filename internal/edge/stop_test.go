package edge

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// closeNoted is a listener that says when it has been closed.
type closeNoted struct {
	net.Listener
	note context.CancelFunc
}

func (l closeNoted) Close() error {
	defer l.note()
	return l.Listener.Close()
}

// ffmpeg ends for good if a new connection brings no answer. The edge waits only briefly, so on busy cores some tries may miss.
func TestBugAnEdgeThatStopsAnswersAConnectionThatItHasAccepted(t *testing.T) {
	n := benchNode(t)
	var err error
	for range 10 {
		if err = askAsItStops(t, newOwnLink(n, time.Now(), &oneSegment{heard: time.Now()}).edge); err == nil {
			return
		}
	}
	t.Error(err)
}

func askAsItStops(t *testing.T, e *edge) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	rig.Must(t, err)
	ctx, stop := context.WithCancel(t.Context())
	closed, note := context.WithCancel(t.Context())
	go func() { _ = e.serveOn(ctx, closeNoted{listener, note}, always(http.NewServeMux())) }()
	conn, err := tls.Dial("tcp", listener.Addr().String(), &tls.Config{InsecureSkipVerify: true})
	stop()
	rig.Must(t, err)
	defer conn.Close()
	<-closed.Done()
	_, _ = io.WriteString(conn, "GET / HTTP/1.1\r\nHost: edge\r\n\r\n") // reading fails too
	answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return err
	}
	return answer.Body.Close()
}
