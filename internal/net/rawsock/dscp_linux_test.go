package rawsock

import (
	"net"
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAcceptedConnectionsAreMarked(t *testing.T) {
	for _, c := range []struct {
		listen, dial  string
		level, option int
	}{
		{"127.0.0.1:0", "127.0.0.1", unix.IPPROTO_IP, unix.IP_TOS},
		{":0", "127.0.0.1", unix.IPPROTO_IP, unix.IP_TOS},
		{"[::1]:0", "::1", unix.IPPROTO_IPV6, unix.IPV6_TCLASS},
	} {
		t.Run(c.listen, func(t *testing.T) {
			listener, err := net.Listen("tcp", c.listen)
			if err != nil {
				t.Skip("this machine has no such address:", err)
			}
			defer listener.Close()
			if err = Mark(listener.(*net.TCPListener), 34); err != nil {
				t.Fatal(err)
			}
			far, err := net.Dial("tcp", netip.AddrPortFrom(netip.MustParseAddr(c.dial), listener.Addr().(*net.TCPAddr).AddrPort().Port()).String())
			if err != nil {
				t.Fatal(err)
			}
			defer far.Close()
			tcp, err := listener.(*net.TCPListener).AcceptTCP()
			if err != nil {
				t.Fatal(err)
			}
			defer tcp.Close()
			near, err := Wrap(tcp)
			if err != nil {
				t.Fatal(err)
			}
			var class int
			err = near.Use(func(fd FD) (err error) {
				class, err = unix.GetsockoptInt(int(fd), c.level, c.option)
				return err
			})
			if err != nil || class>>2 != 34 {
				t.Errorf("its DSCP is %d, want 34: %v", class>>2, err)
			}
		})
	}
}
