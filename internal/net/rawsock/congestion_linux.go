package rawsock

import (
	"errors"
	"net"
	"unsafe"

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
func (fd FD) RestartBBR() error {
	return errors.Join(choose(uintptr(fd), "reno"), choose(uintptr(fd), "bbr"))
}

func choose(fd uintptr, name string) error {
	_, _, errno := unix.RawSyscall6(unix.SYS_SETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION,
		uintptr(unsafe.Pointer(unsafe.StringData(name))), uintptr(len(name)), 0)
	if errno != 0 {
		return errno
	}
	return nil
}
