// Suite builds and runs the linters and the tests, for `make test` and its kin. Run it in the module's root.
//
// Tests of real nodes wait on real clocks: they use little processor time, but fail if they have to queue for it. Builds and
// simulations use all that they can get, and do not mind waiting. So each test declares its needs (needs.go). Those with real
// clocks reserve cores (lanes.go), and the rest take the time that is left (run.go). journal/test-tiers.md has the numbers.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

func main() {
	c := choice{only: regexp.MustCompile(""), run: regexp.MustCompile("")}
	flag.StringVar(&c.tier, "tier", "quick", "quick, full, all, or bugs for the marked tests with their marks turned off")
	flag.TextVar(c.only, "only", c.only, "a pattern for the packages' folders, lint and web")
	flag.TextVar(c.run, "run", c.run, "a pattern for the tests' names")
	logs := flag.String("logs", "runs/test", "the folder for the logs; those of the last run are deleted")
	list := flag.Bool("list", false, "print each chosen test with its needs, and run nothing")
	flag.Parse()
	passed, err := suite(c, *logs, *list)
	if err != nil {
		fmt.Fprintln(os.Stderr, "suite:", err)
	}
	if !passed {
		os.Exit(1)
	}
}

func suite(c choice, logs string, list bool) (passed bool, err error) {
	if !slices.Contains([]string{"quick", "full", "all", "bugs"}, c.tier) {
		return false, fmt.Errorf("-tier %s is none of quick, full, all and bugs", c.tier)
	}
	packages, err := find(".", ".", undeclared)
	if err != nil {
		return false, err
	}
	bin, err := filepath.Abs(filepath.Join(logs, "suite-programs"))
	if err != nil {
		return false, err
	}
	jobs := plan(packages, c, bin)
	if len(jobs) == 0 {
		return false, fmt.Errorf("no test of the tier %q matches; make test-all has both tiers", c.tier)
	}
	if list {
		for _, j := range jobs {
			for _, name := range j.tests {
				fmt.Printf("%s %s quick=%t cores=%v race=%t%s\n", j.dir, name, j.quick, j.cores, !j.noRace, j.flags)
			}
		}
		return true, nil
	}

	var allowed unix.CPUSet
	if err := errors.Join(os.MkdirAll(bin, 0o755), unix.SchedGetaffinity(0, &allowed)); err != nil {
		return false, err
	}
	defer os.RemoveAll(bin)
	old, _ := filepath.Glob(filepath.Join(logs, "*.log"))
	for _, log := range old {
		_ = os.Remove(log) // a job overwrites its own in any case
	}
	var cores []int
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	os.Setenv("KESTREL_BIN", filepath.Join(bin, "kestrel")) // for lab/rig/cluster
	if c.tier == "bugs" {
		os.Setenv(knownbug.Unmarked, "1")
	}
	usable := min(len(cores), runtime.GOMAXPROCS(0)) // which heeds a container's quota
	r := runner{lanes: deal(cores, usable), slots: usable, logs: logs, report: &report{out: os.Stdout, began: time.Now(), bugs: c.tier == "bugs"}}
	fmt.Println(columns)
	r.run(jobs)
	r.report.close(jobs, usable)
	return len(r.report.failures) == 0, nil
}
