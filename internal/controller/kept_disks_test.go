package controller_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/edge/uplink"
)

// stuckAfter is longer than every time limit in the store, so controllers that make no plan in it never will.
const stuckAfter = 30 * time.Second

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// untilOrReady spins until something holds of a controller, or it is ready.
func (h *hall) untilOrReady(name string, holds func() bool) {
	h.t.Helper()
	var ready, over atomic.Bool
	var asking sync.WaitGroup
	defer asking.Wait()
	defer over.Store(true)
	asking.Go(func() {
		for ; !over.Load() && !ready.Load(); time.Sleep(5 * time.Millisecond) {
			status, _ := h.get(name, "/readyz")
			ready.Store(status == http.StatusOK)
		}
	})
	for began := time.Now(); !ready.Load() && !holds(); time.Sleep(100 * time.Microsecond) {
		if time.Since(began) > patience {
			h.t.Fatalf("%s is not getting ready", name)
		}
	}
}

// moment is a point in a controller's return.
type moment string

const (
	atItsStart      moment = "at its start"
	writingItsStore moment = "while it writes its store"
	onItsNewStore   moment = "once it has swapped its store"
	whenItIsReady   moment = "when it is ready"
)

// atEachMoment runs a test on a new hall for each moment. pause restarts a controller on its own disk, and pauses it then.
func atEachMoment(t *testing.T, controllers int, test func(h *hall, pause func(name string))) {
	t.Parallel()
	for _, when := range []moment{atItsStart, writingItsStore, onItsNewStore, whenItIsReady} {
		t.Run(string(when), func(t *testing.T) {
			if when != atItsStart {
				skipUnlessSlow(t)
			}
			h := smallHall(t, controllers).open()
			test(h, func(name string) { h.restartAndPause(name, when) })
		})
	}
}

func (h *hall) restartAndPause(name string, when moment) {
	h.t.Helper()
	for range 20 {
		h.kill(name)
		reached := h.watchFor(name, when)
		h.start(name)
		h.untilOrReady(name, reached)
		if h.pause(name); when == whenItIsReady || reached() {
			return
		}
	}
	h.t.Fatalf("%s was never caught %s", name, when)
}

// watchFor is called while a controller is down. Its result tells whether the disk shows that a moment has come.
func (h *hall) watchFor(name string, when moment) (reached func() bool) {
	store := filepath.Join(h.dataDir(name), "etcd")
	before, _ := os.Stat(store) // there is none if it was killed in the middle of a swap
	return func() bool {
		switch when {
		case writingItsStore:
			return exists(store + ".part")
		case onItsNewStore:
			now, err := os.Stat(store)
			return err == nil && !os.SameFile(before, now)
		default:
			return when == atItsStart
		}
	}
}

// wantPlans fails, with each controller's reason, unless plans flow again by themselves.
func (h *hall) wantPlans() {
	h.t.Helper()
	since := time.Now()
	for slices.ContainsFunc(h.links, func(l *syntheticLink) bool { return !l.state().born.After(since) }) {
		if time.Sleep(10 * time.Millisecond); time.Since(since) < stuckAfter {
			continue
		}
		var says []string
		for _, name := range h.names() {
			_, why := h.get(name, "/readyz")
			says = append(says, fmt.Sprintf("%s (running: %v): %s", name, h.Pid(name) != 0, strings.TrimSpace(why)))
		}
		h.t.Fatalf("no plan for %v\n%s", stuckAfter, strings.Join(says, "\n"))
	}
}

// One controller restarts on its own disk, and another loses its disk. Two good disks of three are left.
func TestARestartAndOneLostDiskLeaveALeader(t *testing.T) {
	t.Parallel()
	for _, victim := range []string{"leader", "follower"} {
		for _, fate := range []string{"comes back empty", "never comes back"} {
			t.Run("the "+victim+" "+fate, func(t *testing.T) {
				atEachMoment(t, 3, func(h *hall, restartAndPause func(string)) {
					followers := h.names(h.leader())
					restarted, lost := followers[0], followers[1]
					if victim == "leader" {
						lost = h.leader()
					}
					restartAndPause(restarted)
					h.kill(lost)
					h.signal(syscall.SIGCONT, restarted)
					if h.wipe(lost); fate == "comes back empty" {
						h.start(lost)
					}
					h.wantPlans()
				})
			})
		}
	}
}

// The power fails during a rolling restart. Every disk is kept, and one machine does not start again.
func TestAPowerCutInARollingRestartLeavesAMajority(t *testing.T) {
	atEachMoment(t, 3, func(h *hall, restartAndPause func(string)) {
		followers := h.names(h.leader())
		restartAndPause(followers[0])
		h.kill(h.names()...)
		h.start(h.names(followers[1])...)
		h.wantPlans()
	})
}

// Nothing is lost here: two controllers restart in turn, and the first crashes before it is back.
func TestTwoRestartsAndACrashWithEveryDiskKeptLeaveALeader(t *testing.T) {
	atEachMoment(t, 3, func(h *hall, restartAndPause func(string)) {
		followers := h.names(h.leader())
		first, second := followers[0], followers[1]
		restartAndPause(first)
		time.Sleep(2 * time.Second)
		restartAndPause(second)
		h.kill(first)
		h.start(first)
		h.signal(syscall.SIGCONT, second)
		h.wantPlans()
	})
}

// A plan that only two of five hold would not survive the loss of a minority, so two must not acknowledge one.
//
//suite:test cores=4 -test.parallel=1
func TestTwoOfFiveAcknowledgeNoPlan(t *testing.T) {
	atEachMoment(t, 5, func(h *hall, restartAndPause func(string)) {
		others := h.names(h.leader())
		restartAndPause(others[0])
		restartAndPause(others[1])
		h.kill(others[2])
		time.Sleep(time.Second)
		h.wantNoPlans(3 * time.Second)
	})
}

// Four of five restart in turn, and the first three are slow to catch up. In the end all five run, and no disk has failed.
//
//suite:test cores=4 -test.parallel=1
func TestFiveThatRestartInTurnWithEveryDiskKeptHaveALeader(t *testing.T) {
	atEachMoment(t, 5, func(h *hall, restartAndPause func(string)) {
		others := h.names(h.leader())
		for _, name := range others[:3] {
			restartAndPause(name)
		}
		h.kill(others[3])
		h.start(others[3])
		h.signal(syscall.SIGCONT, others[:3]...)
		h.wantPlans()
	})
}

// The same with nothing paused, so it goes by chance: four of five are killed and started again, up to 0.2 s apart.
//
//suite:test cores=4 -test.parallel=1
func TestFiveSurviveQuickRestartsInTurn(t *testing.T) {
	skipUnlessSlow(t)
	h := smallHall(t, 5).open()
	for round := range 60 {
		t.Log("round", round)
		names := h.names()
		rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
		for _, name := range names[:4] {
			h.kill(name)
			h.start(name)
			time.Sleep(rand.N(200 * time.Millisecond))
		}
		h.wantPlans()
		h.awaitReady(names...)
	}
}

// reconnect undoes a link's stop. The link has run on meanwhile, and remembers its last plan.
func (h *hall) reconnect(l *syntheticLink) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { _ = uplink.Run(ctx, l.node, l.started, l, &l.goodbyes, new(uplink.Briefing)) })
	h.t.Cleanup(func() { cancel(); running.Wait() })
	l.mu.Lock()
	defer l.mu.Unlock()
	l.seen.stopped = false
}

// The controllers' rack is cut off from the links. An operator restarts the controllers in turn, waiting for each to be
// ready, and then the whole rack, which mends the network. Every disk is kept, and nothing has to happen at a bad moment.
//
// In the end the newest plan may be in the databases only, and in no Raft log.
func TestAPlanThatCameInASnapshotStillCounts(t *testing.T) {
	skipUnlessSlow(t)
	h := smallHall(t, 3).open()
	for h.links[0].state().table.ID.Slot < 110 { // by then Raft has dropped the start of its log
		h.awaitPlans()
	}
	for _, l := range h.links {
		l.stop()
	}
	time.Sleep(2 * time.Second)
	for _, name := range append([]string{h.leader()}, h.names(h.leader())...) {
		h.signal(syscall.SIGTERM, name)
		h.must(h.reap(name))
		h.start(name)
		h.awaitReady(h.names()...)
		time.Sleep(time.Second)
	}
	h.kill(h.names()...)
	for _, l := range h.links {
		h.reconnect(l)
	}
	h.start(h.names()...)
	h.wantPlans()
}

// A follower that has fallen far behind is sent the leader's database. That must have its checksum, and the proof know of it.
func TestADiskThatWasSentASnapshotIsProven(t *testing.T) {
	skipUnlessSlow(t)
	t.Parallel()
	h := newHall(t, 3, 3, 30, withConsoles(t)).open()
	behind, leader := h.names(h.leader())[0], h.leader()
	h.pause(behind)
	time.Sleep(3 * time.Second) // by then its connections are closed, and the entries to come do not wait in them
	for api, i := newConsoleAPI(h), 0; i < 300; i++ {
		api.drain(leader, "L1", true)
	}
	h.signal(syscall.SIGCONT, behind)
	h.await("it has a snapshot", func() bool {
		snapshots, _ := filepath.Glob(filepath.Join(h.dataDir(behind), "etcd", "member", "snap", "*.snap"))
		return len(snapshots) > 0
	})
	h.awaitPlans()
	h.kill(h.names()...)
	h.start(h.names(leader)...)
	h.wantPlans()
	newConsoleAPI(h).wantDrains(h.names(leader), "L1")
}
