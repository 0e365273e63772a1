// Package datagram reads datagrams with what the kernel knows of them: when they came, and to which address.
package datagram

import (
	"encoding/binary"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// StampArrivals has the kernel time each packet, which may wait in its socket while the program is paused.
func StampArrivals(conn syscall.Conn) { turnOn(conn, unix.SOL_SOCKET, unix.SO_TIMESTAMP) }

// NoteDestinations has the kernel say to which of the machine's addresses each packet was sent. Its sender takes an answer from no other.
func NoteDestinations(conn syscall.Conn) {
	turnOn(conn, unix.IPPROTO_IP, unix.IP_PKTINFO)
	turnOn(conn, unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO)
}

func turnOn(conn syscall.Conn, level, option int) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), level, option, 1) }) // it fails only for a family that the socket lacks
	}
}

// Sender is whom to answer. AsAsked is the control message that sends from the address that it used.
type Sender struct {
	Address *net.UDPAddr
	AsAsked []byte
}

// Receive reads a datagram of UDP, or of a Unix socket.
func Receive(conn net.Conn, buffer []byte) (n int, from Sender, arrived time.Time, err error) {
	var control [256]byte
	var controls int
	if local, is := conn.(*net.UnixConn); is {
		n, controls, _, _, err = local.ReadMsgUnix(buffer, control[:])
	} else {
		n, controls, _, from.Address, err = conn.(*net.UDPConn).ReadMsgUDP(buffer, control[:])
	}
	arrived = time.Now()
	messages, _ := unix.ParseSocketControlMessage(control[:controls])
	for _, m := range messages {
		if stamp, is := decode[unix.Timeval](m, unix.SOL_SOCKET, unix.SCM_TIMESTAMP); is {
			arrived = time.Unix(stamp.Unix())
		} else if to, is := decode[unix.Inet4Pktinfo](m, unix.IPPROTO_IP, unix.IP_PKTINFO); is {
			from.AsAsked = unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: to.Spec_dst})
		} else if to, is := decode[unix.Inet6Pktinfo](m, unix.IPPROTO_IPV6, unix.IPV6_PKTINFO); is {
			from.AsAsked = unix.PktInfo6(&unix.Inet6Pktinfo{Addr: to.Addr})
		}
	}
	return n, from, arrived, err
}

func decode[T any](m unix.SocketControlMessage, level, kind int32) (value T, is bool) {
	_, short := binary.Decode(m.Data, binary.NativeEndian, &value)
	return value, m.Header.Level == level && m.Header.Type == kind && short == nil
}
