// Package rawsock reads and writes TCP sockets without telling Go's scheduler of each system call.
//
// These calls never block, yet every ordinary one wakes the runtime's monitor thread in case it does. A process that
// wakes a thousand times a second for a few calls each spends a fifth of its time on that.
package rawsock

import (
	"net"
	"syscall"
)

// Conn is a TCP connection. Deadlines and Close work as usual.
type Conn struct {
	net.Conn
	raw syscall.RawConn
}

// Wrap takes over a connection.
func Wrap(conn *net.TCPConn) (*Conn, error) {
	raw, err := conn.SyscallConn()
	return &Conn{conn, raw}, err
}

// Socket is a connection that can be written to without waiting, and asked whether it has bytes waiting. A Conn is one.
type Socket interface {
	net.Conn
	// Offer writes as much as there is room for now.
	Offer(b []byte) (written int, err error)
	// Unread tells whether bytes have arrived that have not been read.
	Unread() bool
}

// SocketOf returns a TCP connection wrapped, a Socket as it is, and nil for any other.
func SocketOf(conn net.Conn) (Socket, error) {
	if tcp, ok := conn.(*net.TCPConn); ok {
		return Wrap(tcp)
	}
	socket, _ := conn.(Socket)
	return socket, nil
}

// Over is Wrap for a connection of any kind. One that cannot be wrapped is returned as it is.
func Over(conn net.Conn) net.Conn {
	if tcp, ok := conn.(*net.TCPConn); ok {
		if c, err := Wrap(tcp); err == nil {
			return c
		}
	}
	return conn
}
