package main

import (
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// threads is the most cores that a test of virtual time uses at once. Each of its simulations takes memory.
const threads = 8

// runner starts each job once those before it have ended and there is room.
//
// Jobs with real clocks run in lanes. The others, builds among them, run on any core. If a chosen test needs idle cores, they
// have the kernel's idle priority, and so get only the time that the lanes leave.
type runner struct {
	lanes  []*lane
	slots  int // how many jobs may run outside the lanes
	logs   string
	report *report
}

type exit struct {
	job *job
	cmd *exec.Cmd
	err error
}

// run runs all jobs. Those that must be alone come after the builds and before the rest, with not even idle work beside them.
func (r *runner) run(jobs []*job) {
	var builds, alone, rest []*job
	for _, j := range jobs {
		switch {
		case j.builds:
			builds = append(builds, j)
		case math.IsInf(j.cores, 1):
			alone = append(alone, j)
		default:
			rest = append(rest, j)
		}
	}
	if alone == nil {
		r.together(jobs)
		return
	}
	r.together(builds)
	r.together(alone)
	r.together(rest)
}

func (r *runner) together(jobs []*job) {
	yield := slices.ContainsFunc(jobs, func(j *job) bool { return j.cores > 0 && !j.quick })
	waiting, running := slices.Clone(jobs), map[*job]int{} // to process ids
	exits, free := make(chan exit, len(jobs)), r.slots
	poll, sample := time.Tick(stagger/8), time.Tick(time.Second)
	for {
		held := false // a job with real clocks is not yet built, and those after it must not take its place
		waiting = slices.DeleteFunc(waiting, func(j *job) bool {
			switch {
			case slices.ContainsFunc(j.after, func(before *job) bool { return before.failed }):
				j.ended, j.failed = true, true
				r.report.unbuilt(j)
				return true
			case slices.ContainsFunc(j.after, func(before *job) bool { return !before.ended }):
				held = held || j.cores > 0 && !j.quick
				return false
			case j.cores == 0 && free > 0:
				j.began = time.Now()
				free--
			case j.cores == 0 || held || !place(r.lanes, j, time.Now()):
				return false
			}
			running[j] = r.start(j, yield, exits)
			return true
		})
		if len(waiting)+len(running) == 0 {
			return
		}
		select {
		case <-poll:
		case <-sample:
			measure(running)
		case e := <-exits:
			j := e.job
			if j.leave(); j.cores == 0 {
				free++
			}
			delete(running, j)
			j.ended, j.failed = true, e.err != nil
			j.usage.close(time.Since(j.began), e.cmd.ProcessState)
			r.report.ended(j, r.log(j), e.err)
		}
	}
}

func (r *runner) log(j *job) string { return filepath.Join(r.logs, j.name+".log") }

// start sends one exit, even if the job cannot start. Its process id is then zero.
func (r *runner) start(j *job, yield bool, exits chan<- exit) (pid int) {
	command, env := j.command, os.Environ()
	if j.cores > 0 {
		var cores []string
		for _, l := range j.lanes {
			cores = append(cores, l.cores...)
		}
		command = append([]string{"taskset", "-c", strings.Join(cores, ",")}, command...)
	} else {
		if yield {
			command = append([]string{"chrt", "--idle", "0"}, command...)
		}
		if j.tests != nil {
			env = append(env, fmt.Sprint("GOMAXPROCS=", min(threads, max(2, r.slots))))
		}
	}
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Dir, cmd.Env, cmd.SysProcAttr = j.dir, env, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	log, err := os.Create(r.log(j))
	if err == nil {
		defer log.Close()
		cmd.Stdout, cmd.Stderr = log, log
		err = cmd.Start()
	}
	if err != nil {
		exits <- exit{j, cmd, err}
		return 0
	}
	go func() { exits <- exit{j, cmd, cmd.Wait()} }()
	return cmd.Process.Pid
}
