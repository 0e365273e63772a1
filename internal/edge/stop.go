package edge

import (
	"context"
	"log/slog"
	"math"
	"net"
	"net/http"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// lastRequestsWithin bounds the wait of an edge that stops, since a browser opens connections that it never uses.
const lastRequestsWithin = 2 * plan.Slot

// handshakesEndWithin is the longest round trip that a stop waits for.
const handshakesEndWithin = 100 * time.Millisecond

// responsesEndWithin is for the answers that are being written.
const responsesEndWithin = 200 * time.Millisecond

// stopServing answers the connections that have been made. ffmpeg goes on to the next edge if a dial is refused, but ends for good if
// a connection brings no answer. Closing a listener resets those in a handshake or the kernel's queue, and Shutdown hangs up on those that have yet to ask.
func (e *edge) stopServing(server *http.Server, listener net.Listener) {
	refuseDials(listener)
	time.Sleep(handshakesEndWithin)
	until := time.Now().Add(lastRequestsWithin)
	waitWhile := func(waiting func() bool) {
		for waiting() && time.Now().Before(until) {
			time.Sleep(time.Millisecond)
		}
	}
	waitWhile(func() bool { return hasQueued(listener) })
	_ = listener.Close()
	server.SetKeepAlivesEnabled(false)
	time.Sleep(handshakesEndWithin) // the last to be accepted may not be counted yet
	waitWhile(func() bool { return e.unasked.Load() > 0 })

	finishing, cancel := context.WithTimeout(context.Background(), responsesEndWithin) // ffmpeg also ends if a playlist is cut off
	defer cancel()
	_, _ = server.Shutdown(finishing), server.Close()
}

// hasQueued tells whether a connection waits to be accepted.
func hasQueued(listener net.Listener) (has bool) {
	control(listener, func(fd int) {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		has = err == nil && info.Unacked > 0 // where a listener has its queue's length
	})
	return has
}

// refuseDials binds a listener to an interface that does not exist. A new dial then finds no listener, but a handshake that has begun has found its own.
func refuseDials(listener net.Listener) {
	control(listener, func(fd int) {
		if err := unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX, math.MaxInt32); err != nil {
			slog.Warn("a player that is dialling may be reset, since the kernel is older than 5.7 or forbids this", "error", err)
		}
	})
}

// control lets a function use a listener's socket, unless that is closed.
func control(listener net.Listener, use func(fd int)) {
	if socket, ok := listener.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { use(int(fd)) })
		}
	}
}
