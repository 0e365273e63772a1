package locator

import (
	"encoding/binary"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A packet may wait in its socket while the locator is paused, and another locator hears newer ones. So it is dated by the kernel.

func stampArrivals(conn syscall.Conn) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1) }) // every Linux has it
	}
}

// receive reads a datagram of UDP, or of a Unix socket.
func receive(conn net.Conn, buffer []byte) (n int, from *net.UDPAddr, arrived time.Time, err error) {
	var control [64]byte
	var stamp unix.Timeval
	var controls int
	if local, is := conn.(*net.UnixConn); is {
		n, controls, _, _, err = local.ReadMsgUnix(buffer, control[:])
	} else {
		n, controls, _, from, err = conn.(*net.UDPConn).ReadMsgUDP(buffer, control[:])
	}
	if messages, _ := unix.ParseSocketControlMessage(control[:controls]); len(messages) > 0 {
		if _, short := binary.Decode(messages[0].Data, binary.NativeEndian, &stamp); short == nil {
			return n, from, time.Unix(stamp.Unix()), err
		}
	}
	return n, from, time.Now(), err
}
