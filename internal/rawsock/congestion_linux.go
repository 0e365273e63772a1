package rawsock

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

// Choose has the connections that a listener accepts use a congestion control, whatever the machine's default.
func Choose(listener *net.TCPListener, name string) error {
	raw, err := listener.SyscallConn()
	if err != nil {
		return err
	}
	var refused error
	err = raw.Control(func(fd uintptr) { refused = choose(fd, name) })
	return errors.Join(err, refused)
}

// UsesBBR tells whether BBR is the connection's congestion control.
func (c *Conn) UsesBBR() bool {
	var name string
	_ = c.raw.Control(func(fd uintptr) { name, _ = unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION) })
	return name == "bbr"
}

// RestartBBR has BBR forget what it has measured, by changing to Reno, which every kernel allows, and back. The window stays.
func (c *Conn) RestartBBR() error {
	var refused error
	err := c.raw.Control(func(fd uintptr) { refused = errors.Join(choose(fd, "reno"), choose(fd, "bbr")) })
	return errors.Join(err, refused)
}

func choose(fd uintptr, name string) error {
	return unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
}
