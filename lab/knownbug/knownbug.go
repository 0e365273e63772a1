// Package knownbug is for tests. It marks the test of a bug that is still open as expected to fail:
//
//	func TestSomethingHolds(t *testing.T) {
//		if knownbug.Fails(t, "D1", "stalled for") {
//			return
//		}
//		...
//
// A marked test is not skipped. Go has no way to take a failure back, so the mark runs the test in a process of its own,
// where the mark does nothing, and reads the verdict. A crash is not the expected failure, nor is one that lacks the words that the mark names.
//
// The id is the bug's in docs/known-issues.md and in the journal.
package knownbug

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

// Unmarked is the environment variable under which marks do nothing, so that the tests of open bugs fail. `make bugs` sets it.
// That shows how each fails; no gain was measured. It is off because the suite must pass. Turn it on while you mend one
// (journal/bugs/README.md).
const Unmarked = "KESTREL_BUGS_FAIL"

// Fails marks a test that fails every time while its bug is open. Once it passes, the mark fails the build, so that the mark
// goes with the fix. The caller returns at once if the answer is true.
func Fails(t *testing.T, id, shows string) bool {
	t.Helper()
	return expect(t, id, shows, t.Errorf, t.Errorf)
}

// MayFail is Fails for a test on real clocks, which can miss its bug by chance. That is only logged.
func MayFail(t *testing.T, id, shows string) bool {
	t.Helper()
	return expect(t, id, shows, t.Logf, t.Errorf)
}

func expect(t *testing.T, id, shows string, surprised, wrong func(format string, args ...any)) bool {
	t.Helper()
	if os.Getenv(Unmarked) != "" {
		return false
	}
	child := exec.CommandContext(t.Context(), os.Args[0], arguments(t)...)
	child.Env = append(os.Environ(), Unmarked+"=1")
	child.WaitDelay = time.Second // for processes that a crashed test has left with its output open
	output, _ := child.CombinedOutput()
	says := func(line string) bool { return strings.Contains(string(output), line) }
	switch {
	case !says("=== RUN   " + t.Name() + "\n"):
		wrong("the test of bug %s did not run:\n%s", id, output)
	case says("\npanic: "), says("\nfatal error: "):
		wrong("the test of bug %s crashed, or ran out of time, which shows no bug:\n%s", id, quote(output))
	case says("--- PASS: " + t.Name() + " "):
		surprised("bug %s did not show. If it is mended, take this mark away, and its line out of docs/known-issues.md", id)
	case says("--- SKIP: " + t.Name() + " "):
		surprised("the test of bug %s skipped itself:\n%s", id, quote(output))
	case !says(shows):
		wrong("the test of bug %s failed, but not with %q:\n%s", id, shows, quote(output))
	default:
		t.Logf("failed as expected, since bug %s is open:\n%s", id, quote(output))
	}
	return true
}

// arguments run only t, with the flags that its package has declared for itself.
func arguments(t *testing.T) []string {
	var pattern []string
	for name := range strings.SplitSeq(t.Name(), "/") {
		pattern = append(pattern, "^"+regexp.QuoteMeta(name)+"$")
	}
	args := []string{"-test.v", "-test.run=" + strings.Join(pattern, "/")}
	if deadline, ok := t.Deadline(); ok {
		args = append(args, "-test.timeout="+time.Until(deadline).String())
	}
	own := slices.DeleteFunc(slices.Clone(os.Args[1:]), func(arg string) bool { return strings.HasPrefix(arg, "-test.") })
	return append(args, own...)
}

// quote keeps the child's lines from being read as this process's verdicts.
func quote(output []byte) string {
	return "| " + strings.NewReplacer("\n", "\n| ", "--- ", "").Replace(strings.TrimSpace(string(output)))
}
