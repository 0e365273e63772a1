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

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// heldListener leaves connections in the kernel's queue until it is released.
type heldListener struct {
	*net.TCPListener
	released context.Context
}

func (l heldListener) Accept() (net.Conn, error) {
	<-l.released.Done()
	return l.TCPListener.Accept()
}

// ffmpeg ends for good if a new connection brings no answer.
func TestBugAnEdgeThatStopsAnswersAConnectionThatItHasAccepted(t *testing.T) { askAsItStops(t, true) }

func TestBugAnEdgeThatStopsAnswersAConnectionInTheKernelsQueue(t *testing.T) { askAsItStops(t, false) }

func askAsItStops(t *testing.T, accepted bool) {
	e := newOwnLink(benchNode(t), time.Now(), &oneSegment{heard: time.Now()}).edge
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	rig.Must(t, err)
	ctx, stop := context.WithCancel(t.Context())
	released, release := context.WithCancel(t.Context())
	go func() { _ = e.serveOn(ctx, heldListener{listener, released}, always(http.NewServeMux())) }()
	tcp, err := net.Dial("tcp", listener.Addr().String())
	rig.Must(t, err)
	conn := tls.Client(tcp, &tls.Config{InsecureSkipVerify: true})
	defer conn.Close()
	if accepted {
		release()
		rig.Must(t, conn.Handshake())
	}
	stop()
	time.Sleep(media.PartTime)
	release()
	_, _ = io.WriteString(conn, "GET / HTTP/1.1\r\nHost: edge\r\n\r\n") // reading fails too
	answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
	rig.Must(t, err)
	rig.Must(t, answer.Body.Close())
}
