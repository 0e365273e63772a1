package mobile_test

import (
	"os"
	"os/exec"
	"testing"
)

// The client shares packages with the nodes, where a constant of 64 bits passes for an int.
func TestItCompilesForPhonesOf32Bits(t *testing.T) {
	build := exec.CommandContext(t.Context(), "go", "build", ".")
	build.Env = append(os.Environ(), "GOOS=android", "GOARCH=arm", "CGO_ENABLED=0")
	if out, err := build.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}
