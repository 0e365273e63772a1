package venue

import (
	"os"
	"testing"
)

func TestBugNoPartOfTheSamplePassesForWhole(t *testing.T) {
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
