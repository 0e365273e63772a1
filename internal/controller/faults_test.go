package controller_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

func smallHall(t *testing.T, controllers int) *hall {
	t.Parallel()
	return newHall(t, controllers, 3, 30)
}

// wantNoPlans fails if any link accepts a plan in the next while. It cannot fail for slowness.
func (h *hall) wantNoPlans(while time.Duration) {
	h.t.Helper()
	since := time.Now()
	time.Sleep(while)
	for _, l := range h.links {
		if s := l.state(); s.born.After(since) {
			h.t.Fatalf("link %d accepted plan %v", l.id, s.table.ID)
		}
	}
}

func TestAnotherLeadsWhenTheLeaderIsKilledPausedOrStopped(t *testing.T) {
	h := smallHall(t, 3).open()
	wantFullPlans := func() {
		t.Helper()
		h.awaitPlans()
		if got := len(h.links[0].state().table.Grants); got < len(h.crowd.seats[0]) {
			t.Errorf("link 0 has %d grants, fewer than its own seats", got)
		}
	}

	killed := h.leader()
	h.kill(killed)
	wantFullPlans()
	h.start(killed)
	h.awaitReady(killed)

	paused := h.leader()
	h.pause(paused)
	h.await("another leads", func() bool { return h.leader() != paused })
	wantFullPlans()
	h.signal(syscall.SIGCONT, paused)
	wantFullPlans()

	stopped := h.leader()
	h.signal(syscall.SIGTERM, stopped)
	h.must(h.reap(stopped))
	wantFullPlans()
}

// A fifth of the time is enough for so small a hall's plans, and for Raft's heartbeats, so nothing else replaces the leader.
func TestAnotherLeadsWhenTheLeaderIsShortOfProcessorTime(t *testing.T) {
	h := smallHall(t, 3).open()
	tired := h.leader()
	h.await("another leads", func() bool {
		h.signal(syscall.SIGCONT, tired)
		time.Sleep(20 * time.Millisecond)
		h.signal(syscall.SIGSTOP, tired)
		time.Sleep(70 * time.Millisecond) // await adds 10 ms
		return h.leader() != tired
	})
	h.awaitPlans()
}

//suite:test cores=4 -test.parallel=1
func TestFiveSurviveLosingTwoWithTheirDisks(t *testing.T) {
	h := smallHall(t, 5).open()
	lost := []string{h.leader(), h.names(h.leader())[0]}
	h.kill(lost...)
	h.awaitPlans()
	h.wipe(lost...)
	h.start(lost...)
	h.awaitReady(lost...)

	h.kill(h.names(lost...)[:2]...) // now the two that rejoined must be voters
	h.awaitPlans()
}

// The worst order: the only good copy is down, the third replica is behind, and the bad disk starts first.
func TestABadDiskNeverOutvotesThePlans(t *testing.T) {
	for _, disk := range []string{"empty", "founding mark", "old"} {
		t.Run(disk, func(t *testing.T) {
			h := smallHall(t, 3)
			const good, behind, bad = "c1", "c2", "c0"
			spoil := func() { h.wipe(bad) }
			if disk == "founding mark" {
				spoil = h.copyDisk(bad)
			}
			if h.open(); disk == "old" {
				spoil = h.copyDisk(bad)
			}
			h.kill(behind)
			h.awaitPlans()
			h.awaitPlans()
			h.kill(good, bad)
			spoil()

			h.start(bad, behind)
			h.awaitWaiting(bad, "no answer from "+good)
			h.awaitWaiting(behind, "a link has accepted plan")
			h.wantNoPlans(2 * time.Second)

			h.start(good)
			h.awaitReady(h.names()...)
			h.awaitPlans()
		})
	}
}

// The replica that is behind has never stopped, so it asks for votes, under an ID that the old disk does not know.
func TestAnOldDiskDoesNotElectAStranger(t *testing.T) {
	h := smallHall(t, 3).open()
	const good, behind, bad = "c1", "c2", "c0"
	restore := h.copyDisk(bad)
	h.kill(behind)
	h.start(behind)
	h.awaitReady(behind)
	h.pause(behind)
	h.kill(good, bad) // so that the plans to come do not wait in its sockets
	h.start(good, bad)
	h.awaitPlans()
	h.kill(good, bad)
	restore()
	h.signal(syscall.SIGCONT, behind)

	// The best log shows itself, and then is slow to stand for election.
	h.start(bad)
	h.awaitWaiting(bad, "a link has accepted plan")
	h.start(good)
	h.await("the old disk starts", func() bool {
		status, body := h.get(bad, "/readyz")
		return status == http.StatusOK || strings.Contains(body, "resuming")
	})
	h.pause(good)
	time.Sleep(3 * time.Second)
	h.signal(syscall.SIGCONT, good)
	h.awaitReady(h.names()...)
	h.awaitPlans()
}

func TestKeptDisksResumeTogetherOrAsAMajority(t *testing.T) {
	h := smallHall(t, 3).open()
	h.kill(h.names()...)
	h.open()

	away := h.names(h.leader())[0]
	h.kill(h.names()...)
	h.start(h.names(away)...)
	h.awaitPlans()
}

func TestALinkLearnsTheEpochOnlyFromAMajority(t *testing.T) {
	h := smallHall(t, 3).open()
	h.links[0].stop()
	h.await("the plan leaves the dead link", func() bool {
		return !slices.ContainsFunc(h.links[2].state().table.Grants, func(g plan.Grant) bool { return g.On(0) > 0 })
	})

	others := h.names(h.leader())
	h.pause(others...)
	h.links[0] = startLink(t, filepath.Join(h.dir, "L0"), h.crowd)
	h.wantNoPlans(time.Second)
	time.Sleep(plan.Slot) // for the batch that would show it
	if fence := h.links[0].state().fence; fence != 0 {
		t.Fatalf("one replica of three fenced the link at %d", fence)
	}
	h.signal(syscall.SIGCONT, others...)
	h.awaitPlans()
}

func TestAFullDiskCostsOneReplica(t *testing.T) {
	h := smallHall(t, 3).open()
	full := h.leader()
	h.must(unix.Prlimit(h.Pid(full), unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil)) // every write fails
	h.await("another leads", func() bool { return h.leader() != full })
	h.awaitPlans()
	h.kill(full)
	h.start(full)
	h.awaitReady(full)
}

func TestASlowDiskCostsOneReplica(t *testing.T) {
	if exec.Command("strace", "-e", "trace=none", "true").Run() != nil {
		t.Skip("needs strace")
	}
	h := smallHall(t, 3).open()
	slow := h.leader()
	h.Launch("strace", append([]string{"strace"}, holdSyncs(h.Pid(slow), "2s")...)...)
	h.await("another leads", func() bool { return h.leader() != slow })
	for range 3 {
		h.awaitPlans()
	}
	h.kill("strace")
	h.kill(h.names(slow)[0])
	h.awaitPlans()
}

// Restarted at once, a replica finds a leader that does not yet know that it has lost its majority.
func TestAQuickRestartLeavesAMajority(t *testing.T) {
	h := smallHall(t, 3).open()
	followers := h.names(h.leader())
	h.kill(followers[0])
	h.awaitPlans()
	h.kill(followers[1])
	h.start(followers[1])
	h.awaitReady(followers[1])
	h.awaitPlans()
}

// After a cut has healed, TCP may take seconds to try its old connections again, and until then a replica that only
// waits is no voter. Here they never come back.
func TestReplicasDoNotWaitOnConnectionsThatWereCut(t *testing.T) {
	h := smallHall(t, 3).open()
	h.pause(h.names()...)
	for _, name := range h.names() {
		h.deafen(name)
	}
	h.signal(syscall.SIGCONT, h.names()...)
	h.kill(h.leader())
	h.awaitPlans()
}

// deafen has the kernel drop all that arrives on the connections that a controller now has with the others.
func (h *hall) deafen(name string) {
	pid := h.Pid(name)
	process, err := unix.PidfdOpen(pid, 0)
	h.must(err)
	defer unix.Close(process)
	files, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
	h.must(err)
	deaf, dropAll := 0, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	for _, file := range files {
		theirs, _ := strconv.Atoi(file.Name())
		fd, err := unix.PidfdGetfd(process, theirs, 0)
		if err != nil {
			h.t.Skip("cannot reach into a child's sockets:", err)
		}
		near, _ := unix.Getsockname(fd)
		if far, err := unix.Getpeername(fd); err == nil && (h.isPeerPort(near) || h.isPeerPort(far)) {
			err := unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll)
			if errors.Is(err, unix.EPERM) && os.Geteuid() != 0 {
				h.t.Skip("this kernel lets only root filter a TCP socket")
			}
			h.must(err)
			deaf++
		}
		h.must(unix.Close(fd))
	}
	if deaf == 0 {
		h.t.Fatalf("%s has no connection with the others", name)
	}
}

func (h *hall) isPeerPort(address unix.Sockaddr) bool {
	var port int
	switch a := address.(type) {
	case *unix.SockaddrInet4:
		port = a.Port
	case *unix.SockaddrInet6:
		port = a.Port
	}
	return slices.ContainsFunc(h.venue.Controllers, func(c venue.Controller) bool { return venue.PortOf(c.Peer) == fmt.Sprint(":", port) })
}
