package edge

import (
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"golang.org/x/sys/unix"

	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

// A fan stops watching, pockets the phone and walks out of the hall, so no FIN ever comes. The link must find that out, by
// writing to the path or by TCP's keep-alives. Otherwise the socket, the viewer and its place in the roster are kept until the
// link restarts, and a controller takes only so many viewers from one link's roster.
func TestAnIdlePhoneThatHasVanishedIsDropped(t *testing.T) {
	t.Parallel()
	h := newHall(t)
	h.tell(func(time.Duration) { h.node.Venue().Links[0].Public = freeport.Address(t) })
	go func() { _ = h.serve(t.Context(), always(http.NewServeMux())) }() // so that it listens as it does in a venue

	var tcp *net.TCPConn
	d := dialer(proto.Subprotocols(h.hello(1), tap(1)))
	d.NetDial = func(network, address string) (net.Conn, error) {
		c, err := net.Dial(network, address)
		tcp, _ = c.(*net.TCPConn)
		return c, err
	}
	var ws *websocket.Conn
	for began := time.Now(); ws == nil; time.Sleep(10 * time.Millisecond) {
		var err error
		if ws, _, err = d.Dial("wss://"+h.node.Venue().Links[0].Public+proto.PathURL, nil); err != nil && time.Since(began) > forEver {
			t.Fatal(err)
		}
	}
	defer ws.Close()
	if _, err := readVideo(ws, segmentBytes); err != nil {
		t.Fatal(err)
	}
	if err := ws.WriteMessage(websocket.BinaryMessage, proto.Append(nil, &proto.Subscription{Viewing: 2})); err != nil {
		t.Fatal(err)
	}
	time.Sleep(time.Second)

	// From now on the phone's kernel sees no packet, and so answers none. It sends none either.
	raw, err := tcp.SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	_ = tcp.SetKeepAlive(false)
	dropAll := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}
	_ = raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &dropAll})
	})
	if err != nil {
		t.Skip("this kernel cannot filter a socket: ", err)
	}

	const patience = 45 * time.Second
	for began := time.Now(); h.state().Paths > 0; time.Sleep(100 * time.Millisecond) {
		keptAlive := ask(h.link, func(time.Duration) (yes bool) {
			for fd := range h.workers[0].phones {
				on, _ := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_KEEPALIVE)
				yes = on != 0
			}
			return yes
		})
		if keptAlive { // the kernel will end it
			return
		}
		if time.Since(began) > patience {
			t.Fatalf("%v after the phone vanished the link has %d paths, %d viewers in its roster, and no keep-alive", patience, h.state().Paths, len(h.roster()))
		}
	}
}
