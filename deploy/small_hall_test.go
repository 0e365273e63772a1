package deploy

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig/cluster"
)

// securityHall is a venue with the default ladder, one controller, two origins and three links of 300 Mbit/s, as
// `kestrel init` leaves it. No node runs yet. Edit, unless nil, may change the venue first.
func securityHall(t *testing.T, edit func(*venue.Venue)) *hall {
	v := cluster.Venue(t, 1, 3, 300_000)
	if edit != nil {
		edit(v)
	}
	return newHall(t, v)
}

// securityStart starts the named nodes, and waits until each one's process answers.
func securityStart(h *hall, names ...string) {
	h.Start(names...)
	h.Await("/healthz", names...)
}

// securityServe is securityStart, and then waits until each is ready.
func securityServe(h *hall, names ...string) {
	securityStart(h, names...)
	h.AwaitReady(names...)
}

func securityPeakMB(h *hall, name string) int { return h.PeakMB(name) }

// securityDialer calls from the nth of many addresses on loopback, none of which is 127.0.0.1.
func securityDialer(n int) *net.Dialer {
	return &net.Dialer{Timeout: 5 * time.Second, LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, byte(1+n/250), byte(1+n%250))}}
}

// securityDial connects, by TLS unless config is nil. The connection lasts until the test ends.
func securityDial(t *testing.T, from *net.Dialer, address string, config *tls.Config) (conn net.Conn, err error) {
	if config == nil {
		conn, err = from.Dial("tcp", address)
	} else {
		conn, err = tls.DialWithDialer(from, "tcp", address, config)
	}
	if err != nil {
		return nil, err
	}
	t.Cleanup(func() { conn.Close() })
	return conn, nil
}

// securityGet makes a request on a connection that stays open.
func securityGet(conn net.Conn, path string) error {
	_ = conn.SetDeadline(time.Now().Add(2 * time.Second)) // a closed connection fails the write
	if _, err := fmt.Fprintf(conn, "HEAD %s HTTP/1.1\r\nHost: hall\r\n\r\n", path); err != nil {
		return err
	}
	response, err := http.ReadResponse(bufio.NewReader(conn), &http.Request{Method: http.MethodHead})
	if err != nil {
		return err
	}
	return response.Body.Close()
}
