package edge

import (
	"crypto/tls"
	"net"
	"net/http"
	"testing"
	"time"
)

func TestATickLetsHandshakesBeginByTheTimeSinceTheLastUpToABound(t *testing.T) {
	for since, want := range map[time.Duration]int{0: 1, 4 * time.Millisecond: 8, 16 * time.Millisecond: 32, time.Second: mostHandshakes} {
		begun := newHandshakes(2)
		for range cap(begun) {
			begun <- struct{}{}
		}
		if begun.allow(since); cap(begun)-len(begun) != want {
			t.Errorf("after %v, %d may begin, want %d", since, cap(begun)-len(begun), want)
		}
	}
}

// impatient hangs up after its first write, and then lets the server begin.
type impatient struct {
	*net.TCPConn
	serve func()
}

func (c impatient) Write(b []byte) (int, error) {
	n, err := c.TCPConn.Write(b)
	if err == nil && c.CloseWrite() == nil {
		go c.serve()
	}
	return n, err
}

func TestACallerThatHasHungUpCostsNoKeyExchange(t *testing.T) {
	l := newOwnLink(benchNode(t), time.Now(), &oneSegment{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	serve := func() {
		time.Sleep(100 * time.Millisecond) // a busy kernel may put off even a loopback's packets
		_ = l.serveOn(t.Context(), listener, always(http.NewServeMux()))
	}
	client := tls.Client(impatient{conn.(*net.TCPConn), serve}, &tls.Config{InsecureSkipVerify: true})
	if _ = client.Handshake(); client.ConnectionState().CipherSuite != 0 {
		t.Error("the edge has answered its hello")
	}
}
