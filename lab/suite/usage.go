package main

import (
	"os"
	"time"

	"github.com/prometheus/procfs"
)

// usage is what a job took, with all the processes that it started.
type usage struct {
	wall time.Duration
	cpu  float64 // seconds
	peak float64 // cores, in its busiest second

	lastCPU float64
	lastAt  time.Time
}

// measure samples the jobs that run, each with its process id. What it cannot read is left out, since no verdict depends on it.
func measure(running map[*job]int) {
	const ticksPerSecond = 100
	procs, _ := procfs.AllProcs()
	now, seconds, children := time.Now(), map[int]float64{}, map[int][]int{}
	for _, p := range procs {
		if s, err := p.Stat(); err == nil && s.PPID != 0 {
			seconds[s.PID] = s.CPUTime() + float64(s.CUTime+s.CSTime)/ticksPerSecond
			children[s.PPID] = append(children[s.PPID], s.PID)
		}
	}
	for j, pid := range running {
		total := 0.0
		for tree := []int{pid}; len(tree) > 0; tree = append(tree[1:], children[tree[0]]...) {
			total += seconds[tree[0]]
		}
		u := &j.usage
		if u.lastAt.IsZero() {
			u.lastAt = j.began
		}
		more := max(0, total-u.lastCPU) // it falls when a process is orphaned
		u.cpu, u.peak = u.cpu+more, max(u.peak, more/max(1, now.Sub(u.lastAt).Seconds()))
		u.lastCPU, u.lastAt = total, now
	}
}

func (u *usage) close(wall time.Duration, state *os.ProcessState) {
	if u.wall = wall; state != nil {
		u.cpu = max(u.cpu, (state.UserTime() + state.SystemTime()).Seconds())
	}
}
