package emulate

import (
	"os/exec"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// Process is a child that cannot outlive this process.
type Process struct {
	cmd   *exec.Cmd
	ended chan struct{}
	err   error // set before ended is closed
}

// Start runs cmd inside the namespace, in a process group of its own so that Ctrl-C reaches only the runner. A
// program that forks should be given CLONE_NEWPID, which ends its children with it.
func (s *Space) Start(cmd *exec.Cmd, on Cores) (*Process, error) {
	if cmd.SysProcAttr == nil {
		cmd.SysProcAttr = &syscall.SysProcAttr{}
	}
	cmd.SysProcAttr.Pdeathsig, cmd.SysProcAttr.Setpgid = syscall.SIGKILL, true
	p := &Process{cmd: cmd, ended: make(chan struct{})}
	started := make(chan error, 1)
	go func() {
		// Pdeathsig fires when the thread that forked ends, so that thread is the one to wait.
		err := s.Do(func() error {
			on.confine()
			if err := cmd.Start(); err != nil {
				return err
			}
			started <- nil
			p.err = cmd.Wait()
			close(p.ended)
			return nil
		})
		if err != nil {
			started <- err
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

// Favour puts the process ahead of the others for the machine's cores. Without root it does nothing.
func (p *Process) Favour(nice int) {
	_ = syscall.Setpriority(syscall.PRIO_PGRP, p.cmd.Process.Pid, nice)
}

// Signal signals the process's whole group, if it still runs.
func (p *Process) Signal(signal syscall.Signal) {
	select {
	case <-p.ended:
	default:
		_ = syscall.Kill(-p.cmd.Process.Pid, signal)
	}
}

// Wait waits for the process to end, and tells how it did.
func (p *Process) Wait() error {
	<-p.ended
	return p.err
}

// Usage is what a process costs.
type Usage struct {
	Spent
	MemoryBytes, PeakBytes int64 // resident
	Files                  int
}

// Spent is what a process has used up since it started.
type Spent struct {
	CPU, Kernel  time.Duration // CPU includes Kernel
	Queued       time.Duration // for which its threads waited for a core
	WrittenBytes int64         // to disks
}

// Since is what came after an earlier reading. A thread that has ended takes its time in the queue with it.
func (s Spent) Since(before Spent) Spent {
	return Spent{s.CPU - before.CPU, s.Kernel - before.Kernel, max(0, s.Queued-before.Queued), s.WrittenBytes - before.WrittenBytes}
}

// Usage reads what the process costs now, with its children if it forks. It fails once the process has ended.
func (p *Process) Usage() (Usage, error) {
	sum, err := UsageOf(p.cmd.Process.Pid)
	if err != nil || p.cmd.SysProcAttr.Cloneflags&syscall.CLONE_NEWPID == 0 {
		return sum, err
	}
	all, err := procfs.AllProcs()
	for _, other := range all {
		if stat, err := other.Stat(); err == nil && stat.PPID == p.cmd.Process.Pid {
			u, _ := UsageOf(other.PID) // one that has just ended costs nothing
			spent := Spent{sum.CPU + u.CPU, sum.Kernel + u.Kernel, sum.Queued + u.Queued, sum.WrittenBytes + u.WrittenBytes}
			sum = Usage{spent, sum.MemoryBytes + u.MemoryBytes, sum.PeakBytes + u.PeakBytes, sum.Files + u.Files}
		}
	}
	return sum, err
}

// UsageOf reads what any process costs now.
func UsageOf(pid int) (Usage, error) {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return Usage{}, err
	}
	stat, err := proc.Stat()
	if err != nil {
		return Usage{}, err
	}
	status, err := proc.NewStatus()
	if err != nil {
		return Usage{}, err
	}
	const tick = time.Second / 100 // of /proc, on every kernel
	spent := Spent{CPU: time.Duration(stat.UTime+stat.STime) * tick, Kernel: time.Duration(stat.STime) * tick}
	io, _ := proc.IO() // like the queues, it is 0 on a kernel that does not count it
	spent.WrittenBytes = int64(io.WriteBytes)
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		queue, _ := thread.Schedstat()
		spent.Queued += time.Duration(queue.WaitingNanoseconds)
	}
	files, err := proc.FileDescriptorsLen()
	return Usage{Spent: spent, MemoryBytes: int64(status.VmRSS), PeakBytes: int64(status.VmHWM), Files: files}, err
}
