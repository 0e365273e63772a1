package viewer

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// bind ties a new socket to the path's interface.
func (p Path) bind(_, _ string, raw syscall.RawConn) error {
	var failed error
	err := raw.Control(func(fd uintptr) {
		if p.LocalAddress.IsValid() { // leaves the choice of port to connect, which has many more to choose from
			failed = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
		}
		if p.Interface != "" && failed == nil {
			failed = unix.BindToDevice(int(fd), p.Interface)
		}
	})
	return errors.Join(err, failed)
}
