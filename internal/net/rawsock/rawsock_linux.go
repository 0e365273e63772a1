package rawsock

import (
	"cmp"
	"io"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// call makes a system call on a buffer, which must not be empty.
func call(trap, fd uintptr, b []byte, flags uintptr) (int, unix.Errno) {
	for {
		n, _, errno := unix.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)), flags, 0, 0)
		if errno == 0 {
			return int(n), 0
		} else if errno != unix.EINTR {
			return 0, errno
		}
	}
}

func (c *Conn) Read(b []byte) (n int, err error) {
	if len(b) == 0 {
		return 0, nil
	}
	var errno unix.Errno
	err = c.raw.Read(func(fd uintptr) bool {
		n, errno = call(unix.SYS_RECVFROM, fd, b, 0)
		return errno != unix.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, os.NewSyscallError("recvfrom", errno)
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

func (c *Conn) Write(b []byte) (written int, err error) {
	var failed error
	err = c.raw.Write(func(fd uintptr) bool {
		var n int
		n, failed = send(fd, b[written:])
		written += n
		return failed != nil || written == len(b)
	})
	return written, cmp.Or(err, failed)
}

// Offer writes as much as the kernel has room for now.
func (c *Conn) Offer(b []byte) (written int, err error) {
	var failed error
	err = c.raw.Control(func(fd uintptr) { written, failed = send(fd, b) })
	return written, cmp.Or(err, failed)
}

// send writes until the kernel has all of b or no more room.
func send(fd uintptr, b []byte) (written int, err error) {
	for written < len(b) {
		n, errno := call(unix.SYS_SENDTO, fd, b[written:], unix.MSG_NOSIGNAL)
		if errno == unix.EAGAIN {
			break
		} else if errno != 0 {
			return written, os.NewSyscallError("sendto", errno)
		}
		written += n
	}
	return written, nil
}

// Unread tells whether bytes have arrived that have not been read.
func (c *Conn) Unread() bool {
	var bytes int32
	_ = c.raw.Control(func(fd uintptr) {
		_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, fd, unix.SIOCINQ, uintptr(unsafe.Pointer(&bytes)))
	})
	return bytes > 0
}
