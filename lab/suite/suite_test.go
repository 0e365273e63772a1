package main

//suite:package quick cores=1

import (
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

func tree(t *testing.T, files map[string]string) ([]pkg, error) {
	root := t.TempDir()
	for name, source := range files {
		path := filepath.Join(root, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, []byte("package p\n"+source), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	return find(root, ".", undeclared)
}

func TestNeedsComeFromTheTreeThenThePackageThenTheTest(t *testing.T) {
	packages, err := tree(t, map[string]string{
		"new/a_test.go":          "func TestUndeclared() {}\nfunc TestInABubble() { synctest.Test() }\nfunc TestMain() {}\nfunc Testify() {}",
		"new/testdata/a_test.go": "func TestFixture() {}",
		"core/suite_test.go":     "//suite:tree quick virtual no-race\n//suite:package -slow",
		"core/a_test.go":         "func FuzzOfThePackage() {}\n//suite:test full cores=2 takes=1m -x\nfunc TestOfItsOwn() {}",
		"core/sub/a_test.go":     "func Example() {\n// Output: 1\n}\nfunc Example_notRun() {}",
	})
	if err != nil {
		t.Fatal(err)
	}
	got := map[string]needs{}
	for _, p := range packages {
		for _, test := range p.tests {
			got[test.name] = test.needs
		}
	}
	want := map[string]needs{
		"TestUndeclared":   {cores: 4},
		"TestInABubble":    {quick: true},
		"FuzzOfThePackage": {quick: true, noRace: true, flags: " -slow"},
		"TestOfItsOwn":     {cores: 2, takes: time.Minute, noRace: true, flags: " -slow -x"},
		"Example":          {quick: true, noRace: true},
	}
	if !maps.Equal(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestAWrongDeclarationIsRefused(t *testing.T) {
	for source, want := range map[string]string{
		"//suite:package quik":                  "quik",
		"//suite:pakage quick":                  "pakage",
		"//suite:package cores=0":               "from 1 up",
		"//suite:test no-race\nfunc TestA() {}": "no such word for a test",
		"//suite:test quick\nfunc helper() {}":  "not in the doc comment of a test",
	} {
		if _, err := tree(t, map[string]string{"a/a_test.go": source}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, want %q", source, err, want)
		}
	}
}

func planned(packages []pkg, tier string) (names []string) {
	all := regexp.MustCompile("")
	for _, j := range plan(packages, choice{tier, all, all}, "bin") {
		for _, name := range j.tests {
			names = append(names, j.dir+" "+name)
		}
	}
	slices.Sort(names)
	return names
}

func TestEachTestOfThisModuleIsInOneTier(t *testing.T) {
	packages, err := find("../..", ".", undeclared)
	if err != nil {
		t.Fatal(err)
	}
	var want []string
	for _, p := range packages {
		for _, test := range p.tests {
			want = append(want, p.dir+" "+test.name)
		}
	}
	slices.Sort(want)
	both := slices.Sorted(slices.Values(append(planned(packages, "quick"), planned(packages, "full")...)))
	if !slices.Contains(want, "lab/suite "+t.Name()) || !slices.Equal(both, want) || !slices.Equal(planned(packages, "all"), want) {
		t.Errorf("the tiers have %d tests of %d", len(both), len(want))
	}
}

// The spaces hide these marks from the test of the known issues.
func TestOpenBugsAreKnownByTheirMarks(t *testing.T) {
	packages, err := tree(t, map[string]string{"a/a_test.go": `
func TestMarked() { knownbug. Fails() }
func TestThroughHelpers() { h.outer() }
func (hall) outer() { inner() }
func inner() { knownbug. MayFail() }
func TestPlain() {}`})
	if got := planned(packages, "bugs"); err != nil || !slices.Equal(got, []string{"a TestMarked", "a TestThroughHelpers"}) {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestLanesTakeNoMoreThanTheirCores(t *testing.T) {
	for _, c := range []struct {
		cores, usable int
		each          float64
		fit           int
	}{{32, 32, 4, 8}, {32, 32, 2, 16}, {32, 32, 1.3, 24}, {32, 32, 99, 1}, {32, 8, 4, 2}, {6, 6, 2, 3}, {2, 2, 1, 1}, {2, 2, 4, 1}} {
		lanes, now, fit := deal(make([]int, c.cores), c.usable), time.Now(), 0
		for ; place(lanes, &job{needs: needs{cores: c.each}}, now); fit++ {
			now = now.Add(stagger)
		}
		if fit != c.fit {
			t.Errorf("%+v: %d fit", c, fit)
		}
	}
}

func TestEveryKindOfFailureIsCountedAndPrintedWhole(t *testing.T) {
	shell := func(name, script string, tests ...string) *job {
		return &job{name: name, dir: ".", command: []string{"sh", "-c", script}, tests: tests}
	}
	broken, unbuilt := shell("link", "echo syntax error; false"), shell("unbuilt", "true", "TestG")
	broken.builds, unbuilt.after = true, []*job{broken}
	jobs := []*job{
		shell("good", "echo '--- PASS: TestA (0s)'; echo '--- SKIP: TestB (0s)'; echo quiet", "TestA", "TestB"),
		shell("bad", "echo the reason; echo '--- FAIL: TestC (0s)'; false", "TestC"),
		shell("silent", "echo '--- PASS: TestD/sub (0s)'", "TestD"),
		shell("raced", "echo '--- PASS: TestE (0s)'; exit 66", "TestE"),
		{name: "missing", command: []string{"/no/such/program"}},
		broken, unbuilt,
	}
	var out strings.Builder
	r := runner{slots: 2, logs: t.TempDir(), report: &report{out: &out}}
	r.run(jobs)
	r.report.close(jobs, 2)
	for _, want := range []string{"the reason\n", "syntax error\n", "FAIL . TestC\n", "TestD gave no verdict", "raced: exit status 66", "unbuilt was not built", "FAIL missing"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("%q is missing", want)
		}
	}
	if !strings.HasSuffix(out.String(), "\n2 passed, 6 failed\n") || strings.Contains(out.String(), "quiet") {
		t.Error(out.String())
	}
}

func TestNothingRunsBesideAJobThatMustBeAlone(t *testing.T) {
	dir := t.TempDir()
	note := func(name string) *job {
		return &job{name: name, dir: dir, command: []string{"sh", "-c", "echo " + name + " >>order; sleep 0.1; echo " + name + " >>order"}}
	}
	other, alone, build := note("other"), note("alone"), note("build")
	alone.cores, build.builds = math.Inf(1), true
	everyCore := &lane{cores: []string{"0-1023"}}
	r := runner{lanes: []*lane{everyCore}, slots: 2, logs: dir, report: &report{out: io.Discard}}
	r.run([]*job{other, alone, build})
	if order, err := os.ReadFile(filepath.Join(dir, "order")); string(order) != "build\nbuild\nalone\nalone\nother\nother\n" {
		t.Errorf("they ran as %q: %v", order, err)
	}
}
