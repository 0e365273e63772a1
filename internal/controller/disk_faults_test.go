package controller_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/rejoin"
)

// These are the siege's faults of disks that give no sign: copies that are only moments old, flipped bits, and hangs.

func (s *siege) strikeADisk() {
	names := s.names()
	s.disks.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	name := names[0]
	switch n := s.disks.IntN(24); {
	case n == 0:
		s.hang(name)
	case n == 1:
		s.down(name)
		s.restartMachines(name)
		s.up(name)
	case n > 4 || !s.maySpoil(name):
	case n == 2:
		s.rewindBesideTheAbsent(name, names[1:s.majority()], names[s.majority():])
	default:
		everyone := s.disks.IntN(2) == 0 // the others may then copy this disk
		down := map[bool][]string{true: names, false: {name}}[everyone]
		s.tell("kill %v", down)
		s.down(down...)
		s.flipABit(name)
		for _, name := range down {
			s.up(name)
		}
	}
}

func (s *siege) maySpoil(name string) bool {
	return slices.Contains(s.spoiled, name) || len(s.spoiled) < s.majority()-1
}

func (s *siege) noteSpoiled(name string) {
	if !slices.Contains(s.spoiled, name) {
		s.spoiled = append(s.spoiled, name)
	}
}

func (s *siege) restartMachines(names ...string) {
	s.tell("the machines of %v restart", names)
	s.reboot(names...)
	s.rebooted = append(s.rebooted, names...)
}

// rewindBesideTheAbsent has a bare majority go on after one of its disks was copied. Then that copy comes back beside those that
// were behind, while the rest of the majority stays away and the links know nothing.
func (s *siege) rewindBesideTheAbsent(name string, away, behind []string) {
	s.tell("%s is to come back on an old disk beside %v, without %v", name, behind, away)
	s.down(behind...)
	for _, running := range append([]string{name}, away...) {
		s.setCut(false, running, append(s.names(), theLinks)...)
		s.up(running)
	}
	s.copy(name)
	plansFlow(s.hall, 3*time.Second)
	s.down(s.names()...)
	s.noteSpoiled(name)
	s.newCopies[name][len(s.newCopies[name])-1]()
	if s.disks.IntN(2) == 0 {
		s.restartMachines(name)
	}
	for i := range s.links {
		s.replaceLink(i)
	}
	for _, returning := range append([]string{name}, behind...) {
		s.up(returning)
	}
	plansFlow(s.hall, 2*time.Second)
}

// flipABit picks a byte that is not zero, since most of a store's files is empty space.
func (s *siege) flipABit(name string) {
	paths, _ := filepath.Glob(filepath.Join(s.dataDir(name), "etcd", "member", []string{"snap/db", "snap/db", "wal/*.wal"}[s.disks.IntN(3)]))
	where, bit := s.disks.Float64(), s.disks.IntN(8)
	if len(paths) == 0 {
		return
	}
	path := paths[len(paths)-1]
	content, err := os.ReadFile(path)
	s.must(err)
	var used []int
	for i, b := range content {
		if b != 0 {
			used = append(used, i)
		}
	}
	if len(used) == 0 {
		return
	}
	at := used[int(where*float64(len(used)))]
	s.tell("flip bit %d of byte %d of %s's %s", bit, at, name, filepath.Base(path))
	content[at] ^= 1 << bit
	s.noteSpoiled(name)
	s.must(os.WriteFile(path, content, 0o600))
}

// holdSyncs is the arguments with which strace holds up every sync of a process.
func holdSyncs(pid int, delay string) []string {
	return []string{"-f", "-o", os.DevNull, "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=" + delay, "-p", fmt.Sprint(pid)}
}

func (s *siege) hang(name string) {
	if s.Pid(name) == 0 || s.paused[name] || s.hung[name] != nil {
		return
	}
	strace := exec.Command("strace", holdSyncs(s.Pid(name), "600s")...)
	strace.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	err := strace.Start()
	if s.tell("hang %s's disk: %v", name, err); err != nil {
		return
	}
	s.hung[name] = func() {
		_ = syscall.Kill(-strace.Process.Pid, syscall.SIGKILL) // as it starts, it has children that test the kernel, and would wait for ever
		_ = strace.Wait()
	}
	s.t.Cleanup(func() { s.unhang(name) })
}

func (s *siege) unhang(name string) {
	if end := s.hung[name]; end != nil {
		end()
		delete(s.hung, name)
	}
}

// hasProof tells whether a controller's replica has started since its machine did. It may be false while the replica starts again.
func (s *siege) hasProof(name string) bool {
	for _, text := range s.Proofs(name) {
		var proof struct{ Stamp int64 }
		return json.NewDecoder(bytes.NewReader(text)).Decode(&proof) == nil && proof.Stamp != 0
	}
	return false
}

const longStopLine = "since all were stopped for over"

// stops finds the controllers whose own notes may show a long stop. A note can make a stop longer by a beat at each end, and by the
// time that a process takes to start, and misses a life that is shorter than those two. A stop counts until the replica has caught up.
type stops struct {
	started, lastRan map[string]time.Time  // only those that run have started
	caughtUp         func(name string) int // how often its log has said so
	long             map[string]int        // that count at the end of a long stop
}

func newStops(h *hall) stops {
	return stops{started: map[string]time.Time{}, lastRan: map[string]time.Time{}, long: map[string]int{}, caughtUp: func(name string) int {
		return strings.Count(h.Log(name), "the store's replica has caught up")
	}}
}

func (s *stops) stop(name string) {
	if started, runs := s.started[name]; runs && time.Since(started) > 2*rejoin.BeatTime {
		s.lastRan[name] = time.Now()
	}
	delete(s.started, name)
}

func (s *stops) start(name string) {
	if _, runs := s.started[name]; runs {
		return
	}
	s.started[name] = time.Now()
	if ran, ever := s.lastRan[name]; ever && time.Since(ran) > rejoin.LongStop-3*rejoin.BeatTime {
		s.long[name] = s.caughtUp(name)
	}
}

func (s *stops) allLong(names []string) bool {
	return !slices.ContainsFunc(names, func(name string) bool {
		then, long := s.long[name]
		return !long || s.caughtUp(name) > then
	})
}

// wantPlansOrAnOrderAskedFor fails unless plans flow, or one of some controllers has had no proof of its disk since its machine
// restarted, or all were stopped for long, and it says how an operator can make them.
func (s *siege) wantPlansOrAnOrderAskedFor(names []string) {
	s.t.Helper()
	since := time.Now()
	asks := func(name string) bool {
		_, why := s.get(name, "/readyz")
		unproven := slices.Contains(s.rebooted, name) && !s.hasProof(name)
		return strings.Contains(why, "kestrel resume") && (unproven || s.stops.allLong(names) && strings.Contains(why, longStopLine))
	}
	flow := func() bool {
		return !slices.ContainsFunc(s.links, func(l *syntheticLink) bool { return !l.state().born.After(since) })
	}
	if !within(stuckAfter, func() bool { return flow() || slices.ContainsFunc(names, asks) }) {
		s.t.Fatalf("no plan for %v, and no word on what to do\n%s", stuckAfter, readiness(s.hall))
	}
}
