// Package emulate builds a venue's network out of the Linux kernel's parts: a namespace for each node, veth wires
// between them, a shaper for each link and path, queues that delay packets, and filters that lose them.
//
// No namespace has a name. Each is held only by this process and its children, and the children die with it, so
// nothing is left behind however it ends.
package emulate

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"runtime"
	"strconv"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// Space is a network namespace.
type Space struct {
	file    *os.File // nil for the machine's own
	netlink *netlink.Handle
	raw     *nl.SocketHandle // for the requests that the library has no call for
	queues  uint16           // how many netfilter queues it has
}

// Machine is the namespace that this process runs in.
func Machine() (*Space, error) {
	s := &Space{}
	return s, s.connect()
}

// NewSpace makes a namespace that has only a loopback device.
func NewSpace() (*Space, error) {
	s := &Space{}
	err := onSpareThread(func() (err error) {
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			return fmt.Errorf("make a network namespace: %w", err)
		}
		if s.file, err = os.Open("/proc/thread-self/ns/net"); err != nil {
			return err
		}
		if err := s.connect(); err != nil {
			return err
		}
		// A kernel may have no IPv6 to turn off.
		_ = sysctl("ipv6/conf/default/disable_ipv6", "1")
		// BBR ignores the least train length below, and over any real round trip it sends trains of two packets, which
		// cost twice the CPU. This makes every round trip count as short. Kernels before 5.18 do not have it.
		_ = sysctl("ipv4/tcp_tso_rtt_log", "31")
		_ = sysctl("core/somaxconn", "8192") // as in kestrel-link.sysctl; some kernels do not let a user's namespace have its own
		return errors.Join(
			// A path is idle between segments, and must not start from nothing for each.
			sysctl("ipv4/tcp_slow_start_after_idle", "0"),
			// A connection keeps two trains in the shaper. One opened while its link was busy would choose short ones,
			// and get a fifth of an older connection's share for the rest of its life.
			sysctl("ipv4/tcp_min_tso_segs", strconv.Itoa(longTrainBytes/payloadBytes)),
			sysctl("ipv4/ip_forward", "0"),
			// What a lossy link sends comes in by another device than the answers leave by.
			sysctl("ipv4/conf/all/rp_filter", "0"), sysctl("ipv4/conf/default/rp_filter", "0"),
			s.netlink.LinkSetUp(loopback),
		)
	})
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

var loopback = &netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: 1}}

func sysctl(key, value string) error { return os.WriteFile("/proc/sys/net/"+key, []byte(value), 0) }

// connect opens the netlink sockets, which stay tied to the calling thread's namespace.
func (s *Space) connect() (err error) {
	if s.netlink, err = netlink.NewHandle(unix.NETLINK_ROUTE); err != nil {
		return err
	}
	socket, err := nl.Subscribe(unix.NETLINK_ROUTE)
	if err == nil {
		s.raw = &nl.SocketHandle{Socket: socket}
	}
	return err
}

func (s *Space) request(kind, flags int) *nl.NetlinkRequest {
	r := nl.NewNetlinkRequest(kind, flags)
	r.Sockets = map[int]*nl.SocketHandle{unix.NETLINK_ROUTE: s.raw}
	return r
}

// onSpareThread runs f on a thread that is thrown away afterwards, so f may move it to another namespace.
func onSpareThread(f func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() == unix.Getpid() { // the runtime cannot throw the first thread away
			defer runtime.UnlockOSThread()
			result <- onSpareThread(f)
			return
		}
		result <- f()
	}()
	return <-result
}

// Do runs f inside the namespace. Sockets that it opens stay there; goroutines that it starts do not.
func (s *Space) Do(f func() error) error {
	return onSpareThread(func() error {
		if err := s.enter(); err != nil {
			return fmt.Errorf("enter a network namespace: %w", err)
		}
		return f()
	})
}

// enter moves the calling thread. It holds the file meanwhile, since a dial may outlast its request and meet Close.
func (s *Space) enter() error {
	if s.file == nil {
		return nil
	}
	held, err := s.file.SyscallConn()
	if err != nil {
		return err
	}
	closed := held.Control(func(fd uintptr) { err = unix.Setns(int(fd), unix.CLONE_NEWNET) })
	return errors.Join(closed, err)
}

// Dial opens a TCP connection from inside the namespace. The address is numeric, and from may be the zero Addr.
func (s *Space) Dial(ctx context.Context, from netip.Addr, address string) (conn net.Conn, err error) {
	var dialer net.Dialer
	if from.IsValid() {
		dialer.LocalAddr = &net.TCPAddr{IP: from.AsSlice()}
	}
	err = s.Do(func() (err error) {
		conn, err = dialer.DialContext(ctx, "tcp4", address)
		return err
	})
	return conn, err
}

// Close lets go of the namespace. The kernel removes it with its last process and socket.
func (s *Space) Close() {
	if s.netlink != nil {
		s.netlink.Close()
	}
	if s.raw != nil {
		s.raw.Close()
	}
	if s.file != nil {
		_ = s.file.Close()
	}
}

// ShortenTrains gives the namespace Linux's own settings for the length of TCP's trains.
func (s *Space) ShortenTrains() error {
	return s.Do(func() error {
		return errors.Join(sysctl("ipv4/tcp_tso_rtt_log", "9"), sysctl("ipv4/tcp_min_tso_segs", "2"))
	})
}
