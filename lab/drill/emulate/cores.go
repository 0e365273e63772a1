package emulate

import (
	"context"
	"os"
	"runtime"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Cores says where a process may run. The zero Cores is anywhere.
type Cores struct{ set unix.CPUSet }

// SplitCores returns the first n of this process's cores, and the rest. Where that would leave none, the rest may run anywhere.
func SplitCores(n int) (first, rest Cores) {
	_ = unix.SchedGetaffinity(0, &rest.set) // cannot fail for the caller itself
	for core := 0; first.set.Count() < n && rest.set.Count() > 0; core++ {
		if rest.set.IsSet(core) {
			first.set.Set(core)
			rest.set.Clear(core)
		}
	}
	return first, rest
}

// confine holds the calling thread, and all that it starts, to the cores. There they do not preempt each other when
// they wake, so each does more for a wake-up.
func (c Cores) confine() {
	if c != (Cores{}) {
		_ = unix.SchedSetaffinity(0, &c.set)
		_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH}, 0)
	}
}

// Take moves every thread of this process to the cores.
func (c Cores) Take() { c.hold(os.Getpid()) }

// Move moves every thread of the process to some cores.
func (p *Process) Move(to Cores) { to.hold(p.cmd.Process.Pid) }

func (c Cores) hold(pid int) {
	for range 2 { // a thread may have begun another meanwhile
		threads, _ := procfs.AllThreads(pid) // none if it has ended
		for _, thread := range threads {
			_ = unix.SchedSetaffinity(thread.PID, &c.set)
		}
	}
}

// Withhold keeps everything else off the first of the cores for a share of every few milliseconds, until ctx ends. It needs root.
func (c Cores) Withhold(ctx context.Context, share float64) error {
	const period = 2 * time.Millisecond
	runtime.LockOSThread() // for good, so the thread ends with the goroutine
	c.confine()
	first, _ := SplitCores(1)
	first.confine()
	if err := unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1, Flags: unix.SCHED_FLAG_RESET_ON_FORK}, 0); err != nil {
		return os.NewSyscallError("sched_setattr", err)
	}
	for began := time.Now(); ctx.Err() == nil; {
		if into := time.Since(began) % period; into.Seconds() >= share*period.Seconds() {
			nap := unix.NsecToTimespec(int64(period - into))
			_ = unix.Nanosleep(&nap, nil)
		}
	}
	return nil
}
