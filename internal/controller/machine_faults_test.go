package controller_test

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
)

func (h *hall) run(program string, args ...string) []byte {
	h.t.Helper()
	out, err := exec.Command(program, args...).CombinedOutput()
	if err != nil {
		h.t.Fatalf("%s %v: %v\n%s", program, args, err, out)
	}
	return bytes.TrimSpace(out)
}

// ownMounts gives the test's goroutine a thread with mounts of its own, until the test ends. The thread is then given back, and not
// thrown away: the kernel would kill every controller that it had started for other tests.
func (h *hall) ownMounts() error {
	runtime.LockOSThread()
	h.t.Cleanup(runtime.UnlockOSThread)
	open := func(path string) int {
		file, err := os.Open(path)
		h.must(err)
		h.t.Cleanup(func() { file.Close() })
		return int(file.Fd())
	}
	mounts, root, folder := open("/proc/thread-self/ns/mnt"), open("/"), open(".")
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return err
	}
	h.t.Cleanup(func() { // setns also changes the thread's root and its folder
		h.must(errors.Join(unix.Setns(mounts, unix.CLONE_NEWNS), unix.Fchdir(root), unix.Chroot("."), unix.Fchdir(folder)))
	})
	return nil
}

// giveVolumes puts each controller's data on a file system of its own, and returns what a power cut does to those of controllers that
// are down: all that was not synced is lost. The mounts are seen only by the test's goroutine and what it starts.
func (h *hall) giveVolumes() (cutPower func()) {
	if _, err := exec.LookPath("mkfs.ext4"); err != nil || !exists("/dev/loop-control") || h.ownMounts() != nil {
		h.t.Skip("needs root, mkfs.ext4 and loop devices")
	}
	h.must(unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""))
	image := func(name string) string { return filepath.Join(h.dir, name+".ext4") }
	// Without the last two options, ext4 would of itself save much that nobody has synced.
	mount := func(name string) *exec.Cmd {
		return exec.Command("mount", "-o", "loop,commit=600,noauto_da_alloc", image(name), h.dataDir(name))
	}
	for _, name := range h.names() {
		h.run("mkfs.ext4", "-q", "-d", h.dataDir(name), image(name), "200M")
		if out, err := mount(name).CombinedOutput(); err != nil {
			h.t.Skipf("cannot mount a loop device: %s", out)
		}
		h.t.Cleanup(func() { _ = unix.Unmount(h.dataDir(name), unix.MNT_DETACH) })
	}
	h.t.Cleanup(h.Close) // before the volumes go, since etcd panics if its folder is missing
	return func() {
		const shutDown, withoutTheJournal = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN and EXT4_GOING_FLAGS_NOLOGFLUSH
		for _, name := range h.names() {
			volume, err := os.Open(h.dataDir(name))
			h.must(err)
			h.must(unix.IoctlSetPointerInt(int(volume.Fd()), shutDown, withoutTheJournal))
			h.must(volume.Close())
			// A child that another test is just starting may hold that descriptor for a moment.
			h.await("the volume is free", func() bool { return unix.Unmount(h.dataDir(name), 0) == nil })
			h.must(mount(name).Run())
		}
		h.reboot(h.names()...)
	}
}

// The kernel kills a controller when the thread that started it ends, and a test's thread may have served any other test before.
func TestVolumesEndNoOtherTestsController(t *testing.T) {
	for range 2 { // one may get the program's first thread, which never ends
		other := newHall(t, 1, 1, 0)
		t.Run("with volumes", func(t *testing.T) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			other.start("c0")
			newHall(t, 1, 1, 0).giveVolumes()
		})
		other.awaitPlans()
	}
}

func TestVolumesOutlastTheirControllers(t *testing.T) {
	h := newHall(t, 1, 1, 0)
	t.Cleanup(func() {
		if h.Pid("c0") != 0 {
			t.Error("c0 still runs, and its volume has gone")
		}
	})
	h.giveVolumes()
	h.start("c0")
}

// The power goes just after a drain is confirmed, and again while the controllers write their stores anew. The hall holds the records
// against promise 3 when the test ends.
func TestAPowerCutLosesNothingThatWasAcknowledged(t *testing.T) {
	t.Parallel()
	h := newHall(t, 3, 3, 30, withConsoles(t))
	cutPower := h.giveVolumes()
	h.open()
	var drained []string
	for _, link := range []string{"L0", "L1"} {
		confirmDrain(h, link, true)
		drained = append(drained, link)
		h.kill(h.names()...)
		cutPower()

		h.start(h.names()...)
		h.untilOrReady("c0", func() bool { return exists(filepath.Join(h.dataDir("c0"), "etcd.part")) })
		time.Sleep(rand.N(30 * time.Millisecond))
		h.kill(h.names()...)
		cutPower()

		h.open()
		newConsoleAPI(h).wantDrains(h.names(), drained...)
	}
	if h.logged(lossLine)+h.logged("cannot read the store") > 0 {
		t.Error("a disk did not outlast a power cut")
	}
}

// steppedClock is added to package time. With it, the wall clock is ahead by the number of seconds in a file.
const steppedClock = `
var wallStep = func() []byte {
	path, _ := syscall.Getenv("KESTREL_WALL_STEP")
	file, _ := syscall.Open(path, syscall.O_RDONLY, 0)
	step, _ := syscall.Mmap(file, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
	return step
}()

func steppedNow() (sec int64, nsec int32, mono int64) {
	sec, nsec, mono = runtimeNow()
	if wallStep != nil {
		sec += *(*int64)(unsafe.Pointer(&wallStep[0]))
	}
	return sec, nsec, mono
}
`

// buildWithSteppedClock builds this test program with steppedClock. Every package is compiled again for that.
func (h *hall) buildWithSteppedClock() (program string) {
	source := filepath.Join(string(h.run("go", "env", "GOROOT")), "src", "time", "time.go")
	text, err := os.ReadFile(source)
	h.must(err)
	text = bytes.ReplaceAll(text, []byte(":= runtimeNow()"), []byte(":= steppedNow()"))
	text = bytes.Replace(text, []byte(`_ "unsafe"`), []byte(`"syscall"; "unsafe"`), 1)
	patched, overlay, program := filepath.Join(h.dir, "time.go"), filepath.Join(h.dir, "overlay.json"), filepath.Join(h.dir, "stepped")
	replace, err := json.Marshal(map[string]any{"Replace": map[string]string{source: patched}})
	h.must(err)
	h.must(os.WriteFile(patched, append(text, steppedClock...), 0o600))
	h.must(os.WriteFile(overlay, replace, 0o600))
	h.run("go", "test", "-c", "-vet=off", "-overlay", overlay, "-o", program)
	return program
}

// Each controller's wall clock is stepped as it runs, by up to half an hour either way, and some are then restarted with it. The
// machine's own clock is left alone. The hall holds the records against promise 3 when the test ends.
func TestStepsOfTheWallClocksStopNoPlansAndLoseNothing(t *testing.T) {
	skipUnlessSlow(t)
	h := newHall(t, 3, 3, 30, withConsoles(t))
	program, random, steps := h.buildWithSteppedClock(), rand.New(rand.NewPCG(*firstSeed, 0)), map[string]*os.File{}
	step := func(name string, seconds int64) {
		_, err := steps[name].WriteAt(binary.NativeEndian.AppendUint64(nil, uint64(seconds)), 0)
		h.must(err)
	}
	start := func(names ...string) {
		for _, name := range names {
			h.startBy(name, "env", "KESTREL_WALL_STEP="+steps[name].Name(), program)
		}
		h.awaitReady(h.names()...)
	}
	// plansFlow goes by the leader's date, which will not do here.
	wantPlans := func(limit time.Duration) {
		t.Helper()
		before := h.links[0].state().table.ID
		if !within(limit, func() bool { return before.Before(h.links[0].state().table.ID) }) {
			t.Fatalf("no plan for %v\n%s", limit, readiness(h))
		}
	}
	for _, name := range h.names() {
		file, err := os.Create(filepath.Join(h.dir, name+".step"))
		h.must(err)
		defer file.Close()
		steps[name] = file
		step(name, 0)
	}
	start(h.names()...)
	wantPlans(patience)
	for round := range 12 {
		for _, name := range h.names() {
			step(name, random.Int64N(3600)-1800)
			wantPlans(plan.GrantLife)
		}
		confirmDrain(h, "L1", round%2 == 1)
		down := [][]string{{h.leader()}, h.names(h.leader()), h.names()}[round%3]
		h.kill(down...)
		start(down...)
		wantPlans(stuckAfter)
		newConsoleAPI(h).wantDrains(h.names(), []string{"L1"}[:round%2]...)
	}
	var furthest float64
	for _, p := range records[record.Plan](h) {
		furthest = max(furthest, p.T-record.Seconds(time.Now()))
	}
	if furthest <= 0 || h.logged(lossLine) > 0 {
		t.Errorf("plans are dated up to %.0f s ahead, and %d losses were reported", furthest, h.logged(lossLine))
	}
}

// No grant expires while another controller takes over, so fans keep their bitrate. It runs before the tests that run in parallel.
func TestAFailoverEndsBeforeTheGrantsDo(t *testing.T) {
	skipUnlessSlow(t)
	h := newHall(t, 3, 3, 30).open()
	for range 3 {
		for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP, syscall.SIGTERM} {
			leader := h.leader()
			gap := h.gapAfter(func() {
				h.signal(signal, leader)
				h.await("another leads", func() bool { return h.leader() != leader })
			})
			if t.Logf("%s: %v between two plans", unix.SignalName(signal), gap); gap >= plan.GrantLife {
				t.Errorf("that is longer than a grant's %v", plan.GrantLife)
			}
			h.kill(leader)
			h.start(leader)
			h.awaitReady(leader)
		}
	}
}
