package emulate

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// Allowed tells whether this process may make network namespaces.
func Allowed() bool {
	return onSpareThread(func() error { return unix.Unshare(unix.CLONE_NEWNET) }) == nil
}

// Rerun runs this program again, with the same arguments, as the root of a user namespace of its own, where it is
// Allowed. It returns the exit code.
func Rerun(ctx context.Context) (int, error) {
	const advice = "a drill needs root, or unprivileged user namespaces " +
		"(sysctl user.max_user_namespaces above 0, and kernel.apparmor_restrict_unprivileged_userns=0 on Ubuntu)"
	if os.Geteuid() == 0 {
		return 0, errors.New(advice + "; as root it needs CAP_SYS_ADMIN and CAP_NET_ADMIN")
	}
	cmd := exec.CommandContext(ctx, "/proc/self/exe", os.Args[1:]...)
	cmd.Args[0] = os.Args[0]
	cmd.Stdin, cmd.Stdout, cmd.Stderr = os.Stdin, os.Stdout, os.Stderr
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}},
		Pdeathsig:   syscall.SIGKILL,
	}
	runtime.LockOSThread() // Pdeathsig follows the thread
	defer runtime.UnlockOSThread()
	if err := cmd.Run(); cmd.ProcessState == nil {
		return 0, fmt.Errorf("%s: %w", advice, err)
	}
	return cmd.ProcessState.ExitCode(), nil
}
