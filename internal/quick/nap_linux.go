package quick

import (
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

type Napper struct {
	file *os.File
	raw  syscall.RawConn
}

func NewNapper() *Napper {
	fd, _ := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	f := os.NewFile(uintptr(fd), "nap")
	raw, _ := f.SyscallConn()
	return &Napper{f, raw}
}

func (n *Napper) Nap(d time.Duration) {
	if d > 0 {
		t := unix.NsecToTimespec(int64(d))
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&t)), 0, 0)
	}
	rung := false
	_ = n.raw.Read(func(fd uintptr) bool {
		if rung {
			return true
		}
		one := uint64(1)
		_, _, _ = unix.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(&one)), 8)
		rung = true
		return false
	})
	runtime.Gosched()
}
