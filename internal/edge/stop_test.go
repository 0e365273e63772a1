package edge

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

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
func TestAnEdgeThatStopsAnswersAConnectionThatItHasAccepted(t *testing.T) { askAsItStops(t, true) }

func TestAnEdgeThatStopsAnswersAConnectionInTheKernelsQueue(t *testing.T) { askAsItStops(t, false) }

// The kernel holds such a listener's connections in their handshakes until their first bytes come, as a distant player's last packet would.
func TestAnEdgeThatStopsFinishesAHandshakeAndRefusesNewOnes(t *testing.T) {
	e := newOwnLink(benchNode(t), time.Now(), &oneSegment{heard: time.Now()}).edge
	listener, err := e.listen("127.0.0.1:0")
	rig.Must(t, err)
	defer listener.Close()
	control(listener, func(fd int) { rig.Must(t, unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, 60)) })
	tcp, err := net.Dial("tcp", listener.Addr().String())
	rig.Must(t, err)
	conn := tls.Client(tcp, &tls.Config{InsecureSkipVerify: true})
	defer conn.Close()

	ctx, stop := context.WithCancel(t.Context())
	stop()
	lastMoment := sync.OnceFunc(func() {
		if _, err := net.Dial("tcp", listener.Addr().String()); !errors.Is(err, unix.ECONNREFUSED) {
			t.Errorf("a dial just before the port closes gives %v, so it could be reset", err)
		}
		if err := getRoot(conn); err != nil {
			t.Error(err)
		}
	})
	rig.Must(t, e.serveOn(ctx, closingListener{listener.(*net.TCPListener), lastMoment}, always(http.NewServeMux())))
}

// closingListener calls a function before it closes.
type closingListener struct {
	*net.TCPListener
	before func()
}

func (l closingListener) Close() error {
	l.before()
	return l.TCPListener.Close()
}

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
	rig.Must(t, getRoot(conn))
}

func getRoot(conn net.Conn) error {
	_, _ = io.WriteString(conn, "GET / HTTP/1.1\r\nHost: edge\r\n\r\n") // reading fails too
	answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return err
	}
	return answer.Body.Close()
}
