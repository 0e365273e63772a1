package rawsock

import (
	"encoding/binary"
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

// RestartBBR has BBR forget what it has measured, by changing to Reno, which every kernel allows, and back. The window
// stays. It does nothing to a connection that does not use BBR.
func (c *Conn) RestartBBR() error {
	var refused error
	err := c.raw.Control(func(fd uintptr) {
		if name, _ := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION); name == "bbr" {
			refused = errors.Join(choose(fd, "reno"), choose(fd, name))
		}
	})
	return errors.Join(err, refused)
}

func choose(fd uintptr, name string) error {
	return unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
}

// AppLimited reads tcpi_delivery_rate_app_limited, a bit field that unix.TCPInfo has no name for. It is the first
// bit of the eighth byte, counted from the end at which the machine's words begin.
func AppLimited(info *unix.TCPInfo) bool {
	first := byte(1)
	if binary.NativeEndian.Uint16([]byte{0, 1}) == 1 {
		first = 0x80
	}
	return (*[8]byte)(unsafe.Pointer(info))[7]&first != 0
}
