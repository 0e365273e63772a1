package peer

import (
	"context"
	"log/slog"
	"net"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// silenceMs is how long a peer's kernel may acknowledge nothing before the connection is given up.
	silenceMs  = 1500
	sweepEvery = 250 * time.Millisecond
)

// stayImpatient makes every connection between controllers fail soon after it is cut, so that it is dialled again.
//
// Left to itself, a connection comes back at TCP's next retry, which after a cut of 7 s is 6 s away. If the leader
// fails meanwhile, the other two cannot elect. etcd means to time its connections out, but the dialer that would do so
// is never used (it is set as Transport.Dial, which DialContext overrides), and there is no way to give it another.
// So this finds etcd's sockets among the process's files.
func (p *Peers) stayImpatient(ctx context.Context) {
	for {
		ports := map[int]bool{}
		for _, c := range p.node.Venue().Controllers {
			_, port, _ := net.SplitHostPort(c.Peer)
			if number, err := strconv.Atoi(port); err == nil {
				ports[number] = true
			}
		}
		if err := hurry(ports); err != nil {
			slog.Warn("a connection to a controller may be slow to come back after a cut", "error", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(sweepEvery):
		}
	}
}

// hurry sets short time-outs on every socket that has one of the ports at either end. A file may be closed and its
// number reused meanwhile; that fails, or hurries a socket that did not need it, and neither does harm.
func hurry(ports map[int]bool) error {
	files, err := os.ReadDir("/proc/self/fd")
	for _, file := range files {
		fd, _ := strconv.Atoi(file.Name())
		far, err := unix.Getpeername(fd)
		if err != nil {
			continue
		}
		if near, _ := unix.Getsockname(fd); !ports[portOf(far)] && !ports[portOf(near)] {
			continue
		}
		// An end that only reads has nothing to be acknowledged but its probes.
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1)
		for option, value := range map[int]int{unix.TCP_KEEPIDLE: 1, unix.TCP_KEEPINTVL: 1, unix.TCP_USER_TIMEOUT: silenceMs} {
			if old, err := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, option); err == nil && old != value { // setting restarts the timer
				_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, option, value)
			}
		}
	}
	return err
}

func portOf(address unix.Sockaddr) int {
	switch a := address.(type) {
	case *unix.SockaddrInet4:
		return a.Port
	case *unix.SockaddrInet6:
		return a.Port
	}
	return -1
}
