package emulate

import (
	"cmp"
	"errors"
	"fmt"
	"net"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// ResetConnections aborts every TCP connection in the namespace, as a firewall does that has lost its table. It needs a kernel
// with CONFIG_INET_DIAG_DESTROY.
func (s *Space) ResetConnections() error {
	return s.Do(func() error {
		sockets, err := netlink.SocketDiagTCP(unix.AF_INET)
		reset := 0
		for _, socket := range sockets {
			if id := socket.ID; socket.State == netlink.TCP_ESTABLISHED {
				err = netlink.SocketDestroy(&net.TCPAddr{IP: id.Source, Port: int(id.SourcePort)}, &net.TCPAddr{IP: id.Destination, Port: int(id.DestinationPort)})
				if err == nil { // or else it may have ended meanwhile
					reset++
				}
			}
		}
		if reset == 0 {
			return fmt.Errorf("reset the connections: %w", cmp.Or(err, errors.New("there are none")))
		}
		return nil
	})
}
