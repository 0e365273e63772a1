// Package mutant is for tests. It takes one rule out of the product's source, and checks that a simulation then fails.
package mutant

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

// MustFail runs those of the calling package's tests that match tests, on a build in which one file has the text without in
// place of the text rule. Some seed up to seeds must then fail with a message that starts with breach.
func MustFail(t *testing.T, file, rule, without, breach, tests string, seeds int) {
	binary := filepath.Join(t.TempDir(), "mutant.test")
	if output, err := exec.Command("go", "test", "-c", "-o", binary, "-overlay", overlay(t, file, rule, without), ".").CombinedOutput(); err != nil {
		t.Fatalf("the mutant does not build: %v\n%s", err, output)
	}
	var output []byte
	for _, count := range []int{seeds / 64, seeds / 16, seeds / 4, seeds} { // most mutants are caught by the first few
		var err error
		output, err = exec.Command(binary, "-test.run", tests, "-test.timeout", "30m", "-seeds", strconv.Itoa(count)).CombinedOutput()
		if verdict := regexp.MustCompile(`seed \d+: ` + breach + `.*`).Find(output); err != nil && verdict != nil {
			t.Logf("%s; %s", regexp.MustCompile(`\d+ of \d+ seeds failed`).Find(output), verdict)
			return
		}
	}
	t.Fatalf("want %q, got:\n%s", breach, output)
}

// overlay writes a file for go's -overlay flag.
func overlay(t *testing.T, file, rule, without string) string {
	path, err := filepath.Abs(file)
	if err != nil {
		t.Fatal(err)
	}
	source, err := os.ReadFile(path)
	if err != nil || strings.Count(string(source), rule) != 1 {
		t.Fatalf("%s no longer has %q exactly once, so this mutant needs rewriting: %v", file, rule, err)
	}
	mutant, overlay := filepath.Join(t.TempDir(), "mutant.go"), filepath.Join(t.TempDir(), "overlay.json")
	replace, _ := json.Marshal(map[string]any{"Replace": map[string]string{path: mutant}})
	for name, text := range map[string]string{mutant: strings.Replace(string(source), rule, without, 1), overlay: string(replace)} {
		if err := os.WriteFile(name, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return overlay
}
