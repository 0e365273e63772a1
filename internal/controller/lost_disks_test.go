package controller_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/controller/store"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
)

const lossLine = "plans and drains may have been lost"

// lossAlerts lists the running controllers whose metric says that plans may have been lost.
func (h *hall) lossAlerts() []string {
	return slices.DeleteFunc(h.names(), func(name string) bool { return h.metric(name, "kestrel_controller_loss_timestamp_seconds") == 0 })
}

// wantEpochsAbove fails if any epoch in the records is one that a link knew.
func (h *hall) wantEpochsAbove(known plan.Epoch) {
	h.t.Helper()
	first := slices.MinFunc(records[record.Takeover](h), func(a, b record.Takeover) int { return cmp.Compare(a.Epoch, b.Epoch) })
	if first.Epoch <= known {
		h.t.Errorf("%s led epoch %d, and a link knew epoch %d", first.Node, first.Epoch, known)
	}
}

// With a majority of disks lost, the controllers wait while one is absent. Once all answer they go on with no operator,
// from the best log and above the links' epoch, and say what has happened.
func TestFoundingAgainStartsAboveTheLinks(t *testing.T) {
	t.Parallel()
	for _, disks := range []string{"as new", "old", "empty", "empty but for one"} {
		t.Run(disks, func(t *testing.T) {
			if disks == "old" || disks == "empty" {
				skipUnlessSlow(t)
			}
			h := smallHall(t, 3)
			var restore []func()
			copyDisks := func(when string) {
				for _, name := range h.names() {
					if disks == when {
						restore = append(restore, h.copyDisk(name))
					}
				}
			}
			copyDisks("as new")
			h.open()
			copyDisks("old")
			h.kill(h.leader()) // so that the links know a later epoch than any copy
			h.awaitPlans()
			h.kill(h.names(h.absent()...)...)
			if h.logged(lossLine) > 0 {
				t.Error("a loss was reported before there was one")
			}

			lost, survivor := h.links[0].state().table.ID, h.leader()
			others := h.names(survivor)
			if h.wipe(others...); disks != "empty but for one" { // with one, the hall still wants every plan found
				h.forgetPlans()
				h.wipe(survivor)
			}
			for _, restore := range restore {
				restore()
			}
			h.start(others...)
			h.awaitWaiting(others[0], "no answer from "+survivor)
			h.wantNoPlans(2 * time.Second)

			h.start(survivor)
			h.awaitReady(h.names()...)
			h.awaitPlans()
			if got := h.links[0].state().table.ID; got.Epoch <= lost.Epoch {
				t.Errorf("the new cluster plans %v, and the old one had reached %v", got, lost)
			}
			if disks != "empty but for one" {
				h.wantEpochsAbove(lost.Epoch)
			}

			h.kill(h.names()...) // the word of it outlasts a restart
			h.open()
			if len(h.lossAlerts()) == 0 || h.logged(lossLine) == 0 {
				t.Error("no metric, or no log, says that plans may have been lost")
			}
		})
	}
}

// absent lists the controllers that have no process.
func (h *hall) absent() []string {
	return slices.DeleteFunc(h.names(), func(name string) bool { return h.Pid(name) != 0 })
}

// The whole venue loses power, and one controller's machine does not start again. Nothing shows that the other two disks are
// good, so only an operator can let them go on.
func TestControllersSayWhatTheyWaitForAndAnOperatorCanOverruleThem(t *testing.T) {
	t.Parallel()
	h := newHall(t, 3, 3, 30, withConsoles(t)).open()
	h.kill(h.names()...)
	h.reboot(h.names()...)
	for i := range h.links {
		h.restartLink(i)
	}
	if store.Overrule(h.dataDir("c0")) == nil {
		t.Error("a controller that is not running took an order")
	}
	h.must(os.WriteFile(filepath.Join(h.dataDir("c0"), "resume"), nil, 0o600)) // as an old copy of the disk might have it
	h.start("c0", "c1")

	const why = "no answer from c2, and only 0 of the 3 controllers can prove that their disks are not old: " +
		"bring c2 back and erase no disk, since one may hold the only copy of a plan. Failing that, switch c2 off and run `kestrel resume` here"
	h.awaitWaiting("c0", why)
	h.awaitStatus(why)
	h.wantNoPlans(2 * time.Second)
	if h.logged(why) == 0 {
		t.Error("no log says what is missing")
	}
	for name, want := range map[string]float64{"c1": 0, "c2": 1} {
		if got := h.metric("c0", fmt.Sprintf(`kestrel_controller_waiting_for\{missing=%q.*\}`, name)); got != want {
			t.Errorf("the metric for %s is %v, want %v", name, got, want)
		}
	}

	h.must(store.Overrule(h.dataDir("c1")))
	h.awaitPlans()
	h.awaitStatus(lossLine + ": an operator went on without c2")
	h.start("c2")
	h.awaitReady("c2")
}

// A link has the newest plan that the two hold, so it cannot show that anything is missing. But the third may have had a
// later one acknowledged with the old disk's help, and the other replica knows that this disk once held more.
func TestAReplicaKnowsThatAnothersDiskIsOld(t *testing.T) {
	h := smallHall(t, 3).open()
	const good, informed, bad = "c1", "c2", "c0"
	restore := h.copyDisk(bad)
	for range 4 {
		h.awaitPlans()
	}
	h.kill(good, bad)
	h.kill(informed)
	restore()
	h.start(bad, informed)
	h.awaitWaiting(informed, "no answer from "+good)
	h.wantNoPlans(3 * time.Second)
	h.start(good)
	h.awaitPlans()
	if alerts := h.lossAlerts(); len(alerts) > 0 {
		t.Errorf("%v report a loss, though only one disk was lost", alerts)
	}
}

func TestADamagedDiskCountsAsEmpty(t *testing.T) {
	h := smallHall(t, 3).open()
	for _, files := range []string{"snap/db", "wal/*.wal"} {
		h.kill(h.names()...)
		damaged := h.leader()
		paths, _ := filepath.Glob(filepath.Join(h.dataDir(damaged), "etcd", "member", files))
		content, err := os.ReadFile(paths[0])
		h.must(err)
		from := map[string]int{"snap/db": 2 * os.Getpagesize(), "wal/*.wal": 100}[files] // past the headers
		_, _ = rand.NewChaCha8([32]byte{}).Read(content[from:])
		h.must(os.WriteFile(paths[0], content, 0o600))
		before := h.logged("counts as empty")
		if h.open(); h.logged("counts as empty") == before {
			t.Errorf("damage to %s went unnoticed", files)
		}
	}
}

// The whole venue is put back to a moment ago, but for the links' disks. Nothing on the controllers shows that.
func TestLinksThatRestartStillShowWhatTheControllersHaveLost(t *testing.T) {
	t.Parallel()
	for _, since := range []string{"plans", "an epoch"} {
		t.Run(since, func(t *testing.T) {
			h := smallHall(t, 3).open()
			h.awaitPlans()
			h.pause(h.names()...)
			var restore []func()
			for _, name := range h.names() {
				restore = append(restore, h.copyStillDisk(name))
			}
			h.signal(syscall.SIGCONT, h.names()...)
			if since == "an epoch" {
				h.kill(h.leader())
			}
			for range 4 {
				h.awaitPlans()
			}
			h.kill(h.names(h.absent()...)...)
			lost := h.links[0].state().table.ID.Epoch
			h.forgetPlans()
			h.reboot(h.names()...)
			for i := range h.links {
				restore[i]()
				h.restartLinkOnItsDisk(i)
			}
			if h.open(); len(h.lossAlerts()) == 0 {
				t.Error("plans were lost, and no metric says so")
			}
			h.wantEpochsAbove(lost)
		})
	}
}

// Such a replica tries to start once a second, and fails. The third must either count it, or give its reason.
func TestAReplicaThatCannotWriteItsStoreStillSaysWhatItHolds(t *testing.T) {
	h := smallHall(t, 3).open()
	h.kill(h.names()...)
	for _, name := range h.names("c0") { // no file may grow past 4 KB
		h.Launch(name, "prlimit", "--fsize=4096", "sh", "-c", `exec "$@" 2>/dev/null`, "sh", os.Args[0], "controller", "--dir", h.Dir(name), "--records", "")
	}
	h.start("c0")
	for _, name := range h.names("c0") {
		h.awaitWaiting(name, "file too large")
	}
	for range 3 {
		h.kill("c0")
		before := h.logged("no answer from")
		h.start("c0")
		h.awaitWaiting("c0", "waits for an election")
		if h.logged("no answer from") > before {
			t.Fatal("c0 called a running controller absent")
		}
	}
}
