package edge

import (
	"context"
	"net"
	"net/http"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// lastRequestsWithin bounds the wait of an edge that stops, since a browser opens connections that it never uses.
const lastRequestsWithin = 2 * plan.Slot

// stopServing answers the connections that have been made. ffmpeg goes on to the next edge if a dial is refused, but ends for good if
// a connection brings no answer. Closing a listener resets those in the kernel's queue, and Shutdown hangs up on those that have yet to ask.
func (e *edge) stopServing(server *http.Server, listener net.Listener) {
	until := time.Now().Add(lastRequestsWithin)
	waitWhile := func(waiting func() bool) {
		for waiting() && time.Now().Before(until) {
			time.Sleep(time.Millisecond)
		}
	}
	waitWhile(func() bool { return hasQueued(listener) })
	_ = listener.Close()
	time.Sleep(media.PartTime / 2) // the last to be accepted may not be counted yet
	server.SetKeepAlivesEnabled(false)
	waitWhile(func() bool { return e.unasked.Load() > 0 })

	finishing, cancel := context.WithTimeout(context.Background(), media.PartTime) // ffmpeg also ends if a playlist is cut off
	defer cancel()
	_, _ = server.Shutdown(finishing), server.Close()
}

// hasQueued tells whether a connection waits to be accepted.
func hasQueued(listener net.Listener) (has bool) {
	socket, ok := listener.(syscall.Conn)
	if !ok {
		return false
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // it fails only once the listener is closed
			info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
			has = err == nil && info.Unacked > 0 // where a listener has its queue's length
		})
	}
	return has
}
