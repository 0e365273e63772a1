package demo_test

import (
	"flag"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// pageFaults fails nodes under a real browser; no gain was measured. It is off because go test should stay quick. Turn it on after a
// change to the player (journal/promise-checks.md).
var pageFaults = flag.Bool("page-faults", false, "run TestThePageAmidFaults, which takes three minutes")

func (h *hall) processes(node string) []int { return descendants(h.Folder(node) + "\x00") }

func (h *hall) signal(t *testing.T, node string, s syscall.Signal) {
	pids := h.processes(node)
	if len(pids) == 0 {
		t.Fatalf("%s is not running", node)
	}
	for _, pid := range pids {
		_ = syscall.Kill(pid, s)
	}
}

// away kills or pauses some nodes for a while.
func (h *hall) away(t *testing.T, how string, span time.Duration, names ...string) {
	for _, name := range names {
		if how == "pause" {
			h.signal(t, name, syscall.SIGSTOP)
			defer h.signal(t, name, syscall.SIGCONT)
		} else {
			rig.Must(t, h.Kill(name))
			defer func() { rig.Must(t, h.Start(name)) }()
		}
	}
	time.Sleep(span)
}

// The page watches a camera while nodes are killed and paused, in an order drawn from -random-seed. Its decoder must get the
// origin's parts, once and in order, and its picture must never stand still for a second.
func TestThePageAmidFaults(t *testing.T) {
	if !*pageFaults {
		t.Skip("needs -page-faults, as make random gives")
	}
	e, rng := phonesOpen(t), rand.New(rand.NewPCG(*randomSeed, 56))
	e.crowd(t, 8, 50*time.Millisecond)
	e.enter(t)
	e.watch(t, "camera1")
	e.awaitPlay(t, 10)
	controllers := []string{"c0", "c1", "c2"}
	type fault struct {
		how   string
		names []string
	}
	var faults []fault
	for _, how := range []string{"kill", "pause"} {
		for _, names := range [][]string{{"L0"}, {"L1"}, {"L3", "c0", "o1"}, {"o0", "c1"}, controllers} {
			faults = append(faults, fault{how, names})
		}
	}
	rng.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
	for _, f := range faults {
		e.awaitHeight(t, topHeight)
		e.do(t, "eval", "spy.wire = spy.wire.slice(-200), 0")
		time.Sleep(time.Duration(rng.IntN(2000)) * time.Millisecond)
		e.forget(t)
		e.away(t, f.how, 9*time.Second, f.names...)
		height := eval[int](t, e.browser, "spy.frames.at(-1).height")
		e.awaitPlay(t, 4)
		stall, decoded := e.longestStall(t), e.decoded(t, e.hall, "camera1")
		var rungs []plan.Rung
		for _, part := range decoded {
			if part.Index == media.Parts-1 {
				rungs = append(rungs, part.Ref.Rung)
			}
		}
		if t.Logf("%s %v: the picture stood still for at most %v, and the rungs were %v", f.how, f.names, stall, rungs); stall > time.Second {
			t.Error("that is over 1 s")
		}
		if wantUnbroken(t, decoded); slices.Equal(f.names, controllers) && height != lowestHeight {
			t.Errorf("9 s after the last plan, the picture was %d high", height)
		}
	}
}
