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

// ffmpeg goes on to the next edge if a dial fails, but ends for good if a connection that it has made brings no answer. Closing a
// listener resets those that are in the kernel's queue, and Shutdown hangs up on those that have yet to send a request. So an edge
// that stops first has the kernel begin no more, and then waits for the first request of each that has begun.
const (
	// connectsWithin is the round trip that is allowed for TCP's handshake.
	connectsWithin = media.PartTime / 2
	// lastRequestsWithin bounds the wait, since a browser opens connections that it never uses.
	lastRequestsWithin = 2 * plan.Slot
)

func (e *edge) stopServing(server *http.Server, listener net.Listener) {
	control(listener, ignoreDials)
	until := time.Now().Add(lastRequestsWithin)
	for waiting := true; waiting && time.Now().Before(until); {
		time.Sleep(connectsWithin)
		waiting = false
		control(listener, func(fd int) { waiting = queued(fd) })
		waiting = waiting || e.unasked.Load() > 0
	}
	finishing, cancel := context.WithTimeout(context.Background(), media.PartTime) // ffmpeg also ends if a playlist is cut off
	defer cancel()
	_, _, _ = listener.Close(), server.Shutdown(finishing), server.Close()
}

func control(listener net.Listener, use func(fd int)) {
	if socket, ok := listener.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { use(int(fd)) }) // it fails only once the listener is closed
		}
	}
}

// ignoreDials drops each SYN. Its sender repeats it a second later, and is then refused.
func ignoreDials(listener int) {
	const flagsAt, syn = 13, 0x02
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: flagsAt},
		{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: syn, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
		{Code: unix.BPF_RET | unix.BPF_K, K: 1<<32 - 1},
	}
	// If this fails, dials are accepted until the listener closes.
	_ = unix.SetsockoptSockFprog(listener, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})
}

// queued tells whether a connection waits to be accepted. A listener has their count in that field.
func queued(listener int) bool {
	info, err := unix.GetsockoptTCPInfo(listener, unix.IPPROTO_TCP, unix.TCP_INFO)
	return err == nil && info.Unacked > 0
}
