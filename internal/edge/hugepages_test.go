package edge

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"
)

// The limit is a whole process's, so the test runs itself again.
func TestAnEdgeWithFewAddressesToSpareDoesWithoutHugePages(t *testing.T) {
	const limited = "KESTREL_TEST_LIMITED"
	if os.Getenv(limited) == "" {
		again := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		again.Env = append(os.Environ(), limited+"=1")
		if said, err := again.CombinedOutput(); err != nil {
			t.Fatalf("%v: %.300s", err, said)
		}
		return
	}
	var pages uint64
	mapped, _ := os.ReadFile("/proc/self/statm")
	if _, err := fmt.Sscan(string(mapped), &pages); err != nil {
		t.Fatal(err)
	}
	most := pages*uint64(os.Getpagesize()) + hugeHeapBytes*3/4
	if err := unix.Setrlimit(unix.RLIMIT_AS, &unix.Rlimit{Cur: most, Max: most}); err != nil {
		t.Fatal(err)
	}
	useHugePages(t.Context(), hugePagesFrom)
}
