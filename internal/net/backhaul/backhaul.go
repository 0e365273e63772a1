// Package backhaul tunes the TCP connections between nodes.
//
// Their messages are short, so a lost packet is often the last one, and nothing after it shows that it is missing.
// TCP then waits at least 200 ms, which suits the internet and is nearly all that a slot may take.
package backhaul

import (
	"net"
	"syscall"
	"time"
)

// leastResendWait is added to the measured round trip.
const leastResendWait = 20 * time.Millisecond

// Tune has a connection resend lost packets soon. On Linux before 6.15, and on other systems, it does nothing.
func Tune(conn net.Conn) { control(conn, tune) }

// mostUnsentBytes keeps a gigabit busy for a quarter of a millisecond.
const mostUnsentBytes = 32 << 10

// QueueLittle has the kernel take little more than it can send at once. The rest waits in the process, where news can pass it and
// it can be cancelled. Except on Linux, it does nothing.
func QueueLittle(conn net.Conn) { control(conn, queueLittle) }

// Received tells whether the other machine has acknowledged all that was written, or anything within some time. Its program may be too
// busy to answer, but the connection is sound. Except on Linux, it is false.
func Received(conn net.Conn, within time.Duration) (ok bool) {
	control(conn, func(fd uintptr) { ok = received(fd, within) })
	return ok
}

func control(conn net.Conn, set func(fd uintptr)) {
	if socket, ok := conn.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(set)
		}
	}
}
