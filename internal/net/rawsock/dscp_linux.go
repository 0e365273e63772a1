package rawsock

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

// Mark has the connections that a listener accepts send their packets with a DSCP, over IPv4 and IPv6 alike.
func Mark(listener *net.TCPListener, dscp int) error {
	raw, err := listener.SyscallConn()
	if err != nil {
		return err
	}
	const ecnBits = 2
	var v4, v6 error
	err = raw.Control(func(fd uintptr) {
		v4 = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_TOS, dscp<<ecnBits)
		if listener.Addr().(*net.TCPAddr).IP.To4() == nil {
			v6 = unix.SetsockoptInt(int(fd), unix.IPPROTO_IPV6, unix.IPV6_TCLASS, dscp<<ecnBits)
		}
	})
	return errors.Join(err, v4, v6)
}
