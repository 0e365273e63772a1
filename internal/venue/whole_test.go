package venue

import (
	"os"
	"path/filepath"
	"testing"
)

//suite:test full takes=1m
func TestNoPartOfTheSamplePassesForWhole(t *testing.T) {
	sample, err := os.ReadFile("../../deploy/venue.yaml")
	if err != nil {
		t.Fatal(err)
	}
	if !IsWhole(sample) {
		t.Error("the sample does not pass")
	}
	for end := range len(sample) - 1 {
		if _, err := Parse(sample[:end]); err == nil && IsWhole(sample[:end]) {
			t.Fatalf("the first %d of %d bytes pass", end, len(sample))
		}
	}
}

// Lines that are pasted from another YAML file may bring its first line with them.
func TestNoLineOfAnOperatorsFileGoesUnread(t *testing.T) {
	const start = "---\ncontrollers: [{name: c0, address: c0:1, peer: c0:2}]\norigins: [{name: o0, address: o0:1}]\nlinks: [{name: L0, kbps: 1000, public: L0:1}]\n"
	path := filepath.Join(t.TempDir(), "venue.yaml")
	for rest, good := range map[string]bool{
		"revoked: [L7]\n": true, "...\n": true, "---\n# no more\n": true,
		"---\nrevoked: [L7]\n": false, "...\nrevoked: [L7]\n": false, "---\n---\nrevoked: [L7]\n": false,
	} {
		if err := os.WriteFile(path, []byte(start+rest+EndMark), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, _, err := LoadSource(path); (err == nil) != good {
			t.Errorf("with %q at its end: %v", rest, err)
		}
	}
}
