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
