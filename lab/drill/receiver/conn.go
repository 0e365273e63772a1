package receiver

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Path is what a connection runs over.
type Path struct {
	// Ceiling gives the path's rate now, headers included, which must be above 0.
	Ceiling func() plan.Kbps
	// Lossy says that packets may be lost. To allow for that costs one more system call for each read.
	Lossy bool
	// Framed says that the program can use only whole frames, and that its peer fills all of a frame's TLS records but the last.
	Framed bool
	// Writes, if set, counts the writes to the socket.
	Writes *atomic.Int64
}

const (
	headerBytes = 66 // Ethernet, IP and TCP
	// A read has room for the longest train.
	readBytes = 64 << 10
	// Beyond mostBuffered the bytes stay in the kernel, so that TCP stops a link whose phone is not reading.
	mostBuffered = 1 << 20
)

// Conn is a net.Conn that its Receiver reads. A write never waits, and fails if the kernel has no room for it.
type Conn struct {
	receiver      *Receiver
	path          Path
	local, remote net.Addr
	packetBytes   int // of payload

	place int // in the receiver's waitlist, from 1; 0 if it is not there. The receiver's lock guards it.

	mu sync.Mutex // guards the rest, and is taken before the receiver's
	fd int        // -1 once it is closed
	// The program has read buffer up to read, and may read it up to released. It is nil while it would be empty.
	buffer         []byte
	read, released int
	readable       sync.Cond
	err            error // follows the last byte
	held           bool  // it is in the receiver's waitlist
	began, isTLS   bool  // the first byte has come, and was that of a TLS handshake
	clock          clock
	pulled         time.Time // when the socket was last read
	repairs        repairs
	deadline       time.Time
	alarm          *time.Timer // for the deadline
}

// Adopt takes over a connection on which nothing has been read. It closes tcp, whose socket would still wake Go's poller.
func (r *Receiver) Adopt(tcp *net.TCPConn, path Path) (*Conn, error) {
	defer tcp.Close()
	c := &Conn{receiver: r, path: path, local: tcp.LocalAddr(), remote: tcp.RemoteAddr(), fd: -1, pulled: time.Now()}
	c.readable.L = &c.mu
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil, err
	}
	var refused error
	if err := raw.Control(func(fd uintptr) { c.fd, refused = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }); err != nil || refused != nil {
		return nil, fmt.Errorf("adopt a socket: %w", errors.Join(err, refused))
	}
	info, err := unix.GetsockoptTCPInfo(c.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	c.packetBytes = int(info.Advmss)
	fd := c.fd
	r.locked(func() { r.conns[int32(fd)] = c })
	err = errors.Join(err,
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1),
		unix.EpollCtl(r.epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)}),
	)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("adopt a socket: %w", err), c.Close())
	}
	return c, nil
}

func (c *Conn) unwatch() { _ = unix.EpollCtl(c.receiver.epoll, unix.EPOLL_CTL_DEL, c.fd, nil) }

func (c *Conn) bytesPerSecond() float64 {
	return float64(c.path.Ceiling()) * 125 * float64(c.packetBytes) / float64(c.packetBytes+headerBytes)
}

// pull takes in what the kernel has, and puts it on the clock.
func (c *Conn) pull() {
	// The kernel stamps an arrival with the machine's date, which says nothing if that has been set since.
	before, waited := c.pulled, 0
	c.pulled = time.Now()
	dateSet := (c.pulled.Round(0).Sub(before) - c.pulled.Sub(before)).Abs() > time.Millisecond
	if c.path.Lossy {
		waited = c.waited()
	}
	for more := true; more && c.err == nil && len(c.buffer)-c.read < mostBuffered; {
		room := c.room()
		n, arrived, err := receive(c.fd, room)
		if err != nil {
			c.err = err
			c.unwatch()
		}
		c.buffer, more = c.buffer[:len(c.buffer)+n], n == len(room)
		if !c.began && n > 0 {
			c.began, c.isTLS = true, room[0] == tlsHandshake
		}
		free := min(waited, n)
		if free > 0 || dateSet { // nor is its stamp that of a repair
			arrived = time.Now()
		}
		if waited -= free; n > 0 {
			c.clock.add(arrived, n-free, c.bytesPerSecond())
		}
	}
	c.release(time.Now())
}

func (c *Conn) waited() int {
	var info unix.TCPInfo
	size := uint32(unix.SizeofTCPInfo)
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(c.fd), unix.IPPROTO_TCP, unix.TCP_INFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
		return 0
	}
	return c.repairs.waited(info.Bytes_received, info.Data_segs_in-info.Rcv_ooopack, c.packetBytes)
}

// room is where the next bytes go.
func (c *Conn) room() []byte {
	if c.buffer == nil {
		c.buffer = c.receiver.takeBuffer()
	}
	if cap(c.buffer)-len(c.buffer) < readBytes {
		c.buffer = slices.Grow(c.buffer[:copy(c.buffer, c.buffer[c.read:])], readBytes)
		c.read, c.released = 0, c.released-c.read
	}
	return c.buffer[len(c.buffer):cap(c.buffer)]
}

// receive reads a socket without waiting, and tells when the last of the bytes arrived.
func receive(fd int, into []byte) (n int, arrived time.Time, err error) {
	var control struct {
		unix.Cmsghdr
		at unix.Timespec
	}
	vector := unix.Iovec{Base: &into[0]}
	vector.SetLen(len(into))
	message := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
	message.SetControllen(int(unsafe.Sizeof(control)))
	got, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, uintptr(fd), uintptr(unsafe.Pointer(&message)), 0)
	switch arrived = time.Now(); {
	case errno == unix.EAGAIN || errno == unix.EINTR:
		return 0, arrived, nil
	case errno != 0:
		return 0, arrived, os.NewSyscallError("recvmsg", errno)
	case got == 0:
		return 0, arrived, io.EOF
	case control.Type == unix.SCM_TIMESTAMPNS:
		arrived = arrived.Add(-time.Duration(max(0, arrived.UnixNano()-control.at.Nano())))
	}
	return int(got), arrived, nil
}

// release lets the program have what the clock has passed, and notes when there will be more.
func (c *Conn) release(now time.Time) {
	rate, before := c.bytesPerSecond(), c.released
	passed := len(c.buffer) - c.clock.hidden(now, rate)
	for c.nextStop() <= passed {
		if c.byRecords() {
			c.released = c.nextStop()
		} else {
			c.released = passed
		}
	}
	r, next, wasHeld := c.receiver, c.nextStop(), c.held
	if c.held = next <= len(c.buffer); c.held {
		r.locked(func() { r.holding.set(c, now.Add(time.Duration(float64(next-passed)/rate*float64(time.Second)))) })
	} else if wasHeld {
		r.locked(func() { r.holding.remove(c) })
	}
	if c.released > before || c.err != nil {
		c.readable.Broadcast()
	}
}

const tlsHandshake, tlsHeaderBytes, fullRecordBytes = 22, 5, 16<<10 + 17

// byRecords tells whether only whole TLS records are released. A reader can do nothing with a part of one, and would be
// woken for nothing.
func (c *Conn) byRecords() bool { return c.isTLS && c.err == nil }

// nextStop is the least that released can grow to. It may lie beyond what has come. A framed path does not stop after a full record
// that has bytes behind it, so its reader wakes once for a frame. The rare frame that ends with a full record waits for the next.
func (c *Conn) nextStop() int {
	if !c.byRecords() {
		return c.released + 1
	}
	for stop := c.released; ; {
		if stop+tlsHeaderBytes > len(c.buffer) {
			return stop + tlsHeaderBytes
		}
		length := int(binary.BigEndian.Uint16(c.buffer[stop+3:]))
		stop += tlsHeaderBytes + length
		if !c.path.Framed || length != fullRecordBytes || stop >= len(c.buffer) || stop-c.read > mostBuffered/2 {
			return stop
		}
	}
}

func (c *Conn) Read(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for {
		switch {
		case c.fd < 0:
			return 0, net.ErrClosed
		case !c.deadline.IsZero() && time.Until(c.deadline) <= 0:
			return 0, os.ErrDeadlineExceeded
		case c.read < c.released:
			n := copy(b, c.buffer[c.read:c.released])
			if c.read += n; c.read == len(c.buffer) {
				c.dropBuffer()
			}
			return n, nil
		case c.err != nil && c.read == len(c.buffer):
			return 0, c.err
		}
		c.readable.Wait()
	}
}

func (c *Conn) dropBuffer() {
	if r := c.receiver; c.buffer != nil {
		r.locked(func() { r.spare = append(r.spare, c.buffer[:0]) })
	}
	c.buffer, c.read, c.released = nil, 0, 0
}

// Unread tells whether there are bytes that the program would have read by now, had it had the processor.
func (c *Conn) Unread() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.fd >= 0 && c.receiver.overdue() {
		c.pull()
	}
	return c.read < c.released
}

// Offer writes as much as the kernel has room for now.
func (c *Conn) Offer(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.fd < 0 {
		return 0, net.ErrClosed
	}
	if c.path.Writes != nil {
		c.path.Writes.Add(1)
	}
	n, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(c.fd), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)), unix.MSG_NOSIGNAL, 0, 0)
	switch errno {
	case 0:
		return int(n), nil
	case unix.EAGAIN:
		return 0, nil
	}
	return 0, os.NewSyscallError("sendto", errno)
}

func (c *Conn) Write(b []byte) (int, error) {
	n, err := c.Offer(b)
	if err == nil && n < len(b) {
		err = io.ErrShortWrite
	}
	return n, err
}

// Close implements net.Conn.
func (c *Conn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.fd < 0 {
		return net.ErrClosed
	}
	c.unwatch()
	c.receiver.locked(func() {
		c.receiver.holding.remove(c)
		delete(c.receiver.conns, int32(c.fd))
	})
	err := unix.Close(c.fd)
	c.fd = -1
	c.dropBuffer()
	c.readable.Broadcast()
	return err
}

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.alarm != nil {
		c.alarm.Stop()
	}
	if c.deadline = t; !t.IsZero() {
		c.alarm = time.AfterFunc(time.Until(t), func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.readable.Broadcast()
		})
	}
	return nil
}

// SetWriteDeadline does nothing, since no write waits.
func (c *Conn) SetWriteDeadline(time.Time) error { return nil }

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(t time.Time) error { return c.SetReadDeadline(t) }

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr { return c.local }

// RemoteAddr implements net.Conn.
func (c *Conn) RemoteAddr() net.Addr { return c.remote }
