package rawsock

import (
	"cmp"
	"io"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// FD is a socket that Go's runtime does not watch, so nothing that happens to it wakes the process. No call on it waits.
type FD uintptr

// Detach closes c, and leaves its connection open as an FD.
func (c *Conn) Detach() (FD, error) {
	var copied int
	var refused error
	err := c.raw.Control(func(fd uintptr) { copied, refused = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	_ = c.Close()
	return FD(copied), cmp.Or(err, refused)
}

// Use calls f with c's socket, unless that is closed. f must not keep it.
func (c *Conn) Use(f func(FD) error) error {
	var failed error
	err := c.raw.Control(func(fd uintptr) { failed = f(FD(fd)) })
	return cmp.Or(err, failed)
}

// Read returns unix.EAGAIN if nothing has arrived. b must not be empty.
func (fd FD) Read(b []byte) (int, error) {
	n, errno := call(unix.SYS_RECVFROM, uintptr(fd), b, 0)
	switch {
	case errno != 0:
		return 0, errno
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

// Offer writes as much as the kernel has room for now.
func (fd FD) Offer(b []byte) (int, error) { return send(uintptr(fd), b) }

// Info fills in what the kernel knows of the connection.
func (fd FD) Info(info *unix.TCPInfo) error {
	size := uint32(unix.SizeofTCPInfo)
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.IPPROTO_TCP, unix.TCP_INFO,
		uintptr(unsafe.Pointer(info)), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
		return os.NewSyscallError("getsockopt", errno)
	}
	return nil
}

// Abort closes the connection, and drops what the kernel has yet to send.
func (fd FD) Abort() {
	_ = unix.SetsockoptLinger(int(fd), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	_ = unix.Close(int(fd))
}

// Poller finds, in one system call, which of many sockets can be read. It is for a loop that runs on a tick, and never
// waits. The zero Poller is ready for use. It is not safe for concurrent use.
type Poller struct {
	epoll  int
	events []unix.EpollEvent // room for every socket; nil until there is an epoll
	count  int
	ready  []FD
}

// Add watches a socket, which must be removed before it is closed.
func (p *Poller) Add(fd FD) (err error) {
	if p.events == nil {
		if p.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
			return err
		}
	}
	p.events = slices.Grow(p.events[:0], p.count+1)
	if err = unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, int(fd), &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)}); err == nil {
		p.count++
	}
	return err
}

// Remove undoes Add.
func (p *Poller) Remove(fd FD) {
	if unix.EpollCtl(p.epoll, unix.EPOLL_CTL_DEL, int(fd), nil) == nil {
		p.count--
	}
}

// Ready lists the sockets that have bytes to read, or have failed. The list is good until the next call.
func (p *Poller) Ready() []FD {
	p.ready = p.ready[:0]
	if p.count == 0 {
		return nil
	}
	events := p.events[:p.count]
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	for i := 0; errno == 0 && i < int(n); i++ {
		p.ready = append(p.ready, FD(events[i].Fd))
	}
	return p.ready
}
