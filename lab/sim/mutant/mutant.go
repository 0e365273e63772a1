// Package mutant is for tests. It takes one rule out of the product's source, and checks that a simulation then fails.
package mutant

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// MustFail runs the calling package's tests, with the given flags, on a build in which one file has the text without in
// place of the text rule. Some seed must then fail with a message that starts with breach.
func MustFail(t *testing.T, file, rule, without, breach string, flags ...string) {
	output, err := exec.Command("go", append([]string{"test", "-overlay", overlay(t, file, rule, without), "."}, flags...)...).CombinedOutput()
	verdict := regexp.MustCompile(`seed \d+: ` + breach + `.*`).Find(output)
	if err == nil || verdict == nil {
		t.Fatalf("want %q, got:\n%s", breach, output)
	}
	t.Logf("%s; %s", regexp.MustCompile(`\d+ of \d+ seeds failed`).Find(output), verdict)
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
