package main

import (
	"cmp"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

// job is one command.
type job struct {
	name    string
	dir     string
	command []string
	tests   []string // each must give a verdict
	builds  bool     // it is no check, and counts only if it fails
	after   []*job
	needs

	began  time.Time
	lanes  []*lane
	ended  bool
	failed bool
	usage  usage
}

// choice says what to run.
type choice struct {
	tier      string // quick, full, all or bugs
	only, run *regexp.Regexp
}

func (c choice) wants(t test) bool {
	return c.run.MatchString(t.name) && (c.tier == "all" || c.tier == "bugs" && t.marked || c.tier == "quick" && t.quick || c.tier == "full" && !t.quick)
}

// plan makes the jobs, in the order in which they should start. Programs are built in bin.
func plan(packages []pkg, c choice, bin string) []*job {
	// Compiling comes before linking, or packages that link side by side would each compile what they share.
	compile := map[bool]*job{
		false: {name: "compile.race", builds: true, command: strings.Fields("go list -race -export -test -deps -f {{/**/}}")},
		true:  {name: "compile", builds: true, command: strings.Fields("go list -export -test -deps -f {{/**/}}")},
	}
	program := &job{name: "link.cmd", builds: true, command: []string{"go", "build", "-buildvcs=false", "-o", bin + "/", "./cmd/..."}}
	var compiles, early, late, checks []*job
	for _, p := range packages {
		if !c.only.MatchString(p.dir) {
			continue
		}
		name := strings.ReplaceAll(p.dir, "/", "-")
		binary := filepath.Join(bin, name+".test")
		own := jobsOf(p, c, name, binary)
		if len(own) == 0 {
			continue
		}
		first := compile[p.noRace]
		if first.command = append(first.command, "./"+p.dir); !slices.Contains(compiles, first) {
			compiles = append(compiles, first)
		}
		link := &job{name: "link." + name, builds: true, after: []*job{first}, command: []string{"go", "test", "-c", "-vet=off", "-ldflags=-w", "-o", binary}}
		if !p.noRace {
			link.command = append(link.command, "-race")
		}
		link.command = append(link.command, "./"+p.dir)
		for _, j := range own {
			if j.after = []*job{link}; j.cores > 0 {
				j.after = append(j.after, program)
			}
		}
		if checks = append(checks, own...); slices.ContainsFunc(own, func(j *job) bool { return j.cores > 0 }) {
			early = append(early, link)
		} else {
			late = append(late, link)
		}
	}
	if len(early) > 0 {
		if early = slices.Insert(early, 0, program); slices.Contains(compiles, compile[true]) {
			program.after = []*job{compile[true]}
		}
	}

	if c.tier != "full" && c.run.String() == "" {
		if c.tier != "bugs" && c.only.MatchString("lint") {
			compiles = append(compiles, &job{name: "lint", command: strings.Fields("make --no-print-directory lint"), needs: needs{quick: true}})
		}
		if c.only.MatchString("web") {
			checks = append(checks, &job{name: "npm", command: strings.Fields("npm --prefix web test"), needs: needs{quick: true, cores: 2, takes: time.Minute}})
		}
	}
	slices.SortStableFunc(checks, func(a, b *job) int { return cmp.Or(cmp.Compare(a.rank(), b.rank()), cmp.Compare(b.takes, a.takes)) })
	return slices.Concat(compiles, early, late, checks)
}

// rank orders jobs by their cores. One that takes several lanes goes first, while all are empty. Then come the light ones, beside
// which virtual time finds most room, so that it has ended when the heavy ones start.
func (j *job) rank() float64 {
	if j.cores > laneWidth {
		return 0
	}
	return j.cores
}

// jobsOf deals a package's chosen tests into processes.
func jobsOf(p pkg, c choice, name, binary string) (jobs []*job) {
	shared := map[needs]*job{}
	for _, t := range p.tests {
		if !c.wants(t) {
			continue
		}
		j := shared[t.needs]
		if j == nil || t.own || c.tier == "bugs" { // a bug may crash its process
			j = &job{dir: p.dir, needs: t.needs}
			shared[t.needs], jobs = j, append(jobs, j)
		}
		j.tests = append(j.tests, t.name)
	}
	for _, j := range jobs {
		if j.name = name; len(jobs) > 1 || len(j.tests) == 1 {
			j.name += "." + j.tests[0]
			if len(j.tests) > 1 {
				j.name += "+more"
			}
		}
		j.command = append([]string{binary, "-test.v", "-test.paniconexit0", "-test.timeout=30m", "-test.run=^(" + strings.Join(j.tests, "|") + ")$"}, strings.Fields(j.flags)...)
	}
	return jobs
}
