package crowd

import (
	"context"
	"errors"
	"net"
	"sync"
	"syscall"

	"github.com/kestrel-fabric/kestrel/lab/drill/emulate"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// dialFrom makes connections that the links' shapers know as this phone's.
func dialFrom(phone emulate.Phone) func(ctx context.Context, network, address string) (net.Conn, error) {
	if phone.Port == 0 {
		return viewer.Path{LocalAddress: phone.Address}.DialContext
	}
	return (&net.Dialer{KeepAlive: -1, Control: ownPorts(phone)}).DialContext
}

// ownPorts binds a phone's sockets to its block of ports, by which the links' shapers know it. Each new connection to
// a link takes the next port, since the last one may still be closing.
func ownPorts(phone emulate.Phone) func(network, address string, raw syscall.RawConn) error {
	var mu sync.Mutex
	dialled := map[string]int{}
	return func(_, address string, raw syscall.RawConn) error {
		mu.Lock()
		local := &syscall.SockaddrInet4{Addr: phone.Address.As4(), Port: int(phone.Port) + dialled[address]%emulate.PhonePorts}
		dialled[address]++
		mu.Unlock()
		var failed error
		err := raw.Control(func(fd uintptr) {
			failed = errors.Join(syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1), syscall.Bind(int(fd), local))
		})
		return errors.Join(err, failed)
	}
}
