package attack_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/operator"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// The faults in the history of replays. Each origin has its own, so they overlap.

func (h *originsHall) process(do func()) {
	h.processes.Lock()
	defer h.processes.Unlock()
	do()
}

func (h *originsHall) signal(name string, signal syscall.Signal) {
	h.process(func() { h.Signal(signal, name) })
}

// originsLimitFiles has a process's writes to files fail beyond so many bytes, as on a disk that is full.
func originsLimitFiles(t *testing.T, pid int, bytes uint64) {
	rig.Must(t, unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: bytes, Max: unix.RLIM_INFINITY}, nil))
}

func (h *originsHall) keepStriking(ctx context.Context, random *rand.Rand, name, other string) {
	for sleep.For(ctx, originsUpTo(random, 4*time.Second)) {
		lasts, kind := 200*time.Millisecond+originsUpTo(random, 4*time.Second), random.IntN(11)
		if kind >= 9 {
			h.replaceDisk(random, name, other)
			continue
		}
		h.quiet.RLock()
		switch link := "L" + name[1:]; kind {
		case 0, 1:
			h.tell("kills", "%s is killed for %v", name, lasts)
			h.process(func() { h.Kill(name) })
			time.Sleep(lasts)
			h.process(func() { h.Start(name) })
		case 2:
			h.tell("pauses", "%s is paused for %v, and its disk is copied", name, lasts)
			h.signal(name, syscall.SIGSTOP)
			time.Sleep(lasts)
			rig.Must(h.t, errors.Join(os.RemoveAll(h.Path(name+".old")), os.CopyFS(h.Path(name+".old"), os.DirFS(h.Path("nodes", name, node.DataFolder)))))
			h.signal(name, syscall.SIGCONT)
		case 3:
			h.tell("full disks", "%s's disk is full for %v", name, lasts)
			h.process(func() { originsLimitFiles(h.t, h.Pid(name), 0) })
			time.Sleep(lasts)
			h.process(func() { originsLimitFiles(h.t, h.Pid(name), unix.RLIM_INFINITY) })
		case 4:
			if name == "o0" { // one link stays up, to remember withdrawals
				h.tell("restarts of a link", "%s restarts", link)
				h.process(func() { h.Kill(link); h.Start(link) })
			}
		default:
			ways := [][]string{{"its peer"}, {"its peer", "the operators"}, {"its peer", "the cameras"}, {"its peer", "the links", "the cameras", "the operators"}}[kind-5]
			h.tell("cuts of the network", "%s cannot be reached by %v for %v", name, ways, 2*lasts)
			for _, way := range ways {
				h.gates[[2]string{name, way}].Shut()
			}
			sleep.For(ctx, 2*lasts)
			for _, way := range ways {
				h.gates[[2]string{name, way}].Open()
			}
		}
		h.tell("", "%s is well again", name)
		h.quiet.RUnlock()
	}
}

// replaceDisk keeps to docs/operating.md: the other origin is ready, and the status does not say to keep this disk. The
// other origin may then be down when this one returns.
func (h *originsHall) replaceDisk(random *rand.Rand, name, other string) {
	h.quiet.Lock()
	defer h.quiet.Unlock()
	time.Sleep(plan.Slot) // the console's figures may be that old
	rig.Eventually(h.t, func() error {
		var status operator.Status
		h.AwaitReady(other)
		if err := h.console(http.MethodGet, "/api/v1/status", nil, &status); err != nil {
			return err
		}
		for _, o := range status.Origins {
			if !o.Answers() || o.Name == name && strings.Contains(o.State, "keep its disk") {
				return fmt.Errorf("%s: %s", o.Name, o.State)
			}
		}
		return nil
	})
	h.Kill(name)
	data, disk := h.Path("nodes", name, node.DataFolder), "empty"
	rig.Must(h.t, os.RemoveAll(data))
	if _, err := os.Stat(h.Path(name + ".old")); err == nil && random.IntN(3) > 0 {
		rig.Must(h.t, os.CopyFS(data, os.DirFS(h.Path(name+".old"))))
		disk = "old"
	}
	alone := random.IntN(2) == 0
	h.tell(disk+" disks", "%s starts on an %s disk; %s is down meanwhile: %v", name, disk, other, alone)
	if !alone {
		h.Start(name)
		return
	}
	h.Kill(other)
	h.Start(name)
	time.Sleep(time.Second + plan.SegmentTime)
	for range 3 { // the other operators are waiting
		[]func(*rand.Rand, string){h.cutByCommand, h.cutByConsole, h.upload, h.withdraw}[random.IntN(4)](random, "the repairer")
	}
	h.tell("", "%s starts", other)
	h.Start(other)
}
