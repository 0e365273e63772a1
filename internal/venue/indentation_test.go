package venue

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
)

func TestAStraySpaceIsBlamedOnItsOwnLine(t *testing.T) {
	sample, err := os.ReadFile("../../deploy/venue.yaml")
	if err != nil {
		t.Fatal(err)
	}
	lines := strings.Split(string(sample), "\n")
	for i, line := range lines {
		if words := strings.TrimSpace(line); words == "" || words[0] == '#' {
			continue
		}
		for _, slip := range []string{" " + line, strings.TrimPrefix(line, " ")} {
			_, err := loadTyped(t, strings.Join(slices.Replace(slices.Clone(lines), i, i+1, slip), "\n"))
			if slip != line && !strings.Contains(fmt.Sprint(err), fmt.Sprintf("line %d is indented", i+1)) {
				t.Errorf("for %.30q on line %d it says: %v", slip, i+1, err)
			}
		}
	}
}

func TestADoorsAddressThatNobodyCanDialIsRefused(t *testing.T) {
	for _, host := range []string{"watch,hall.example", "watch..hall.example", "*.watch.hall.example", "10.20.0.300", "0.0.0.0"} {
		if _, err := loadTyped(t, fmt.Sprintf("doors: {address: %q}\n%s", host, typed)); !strings.Contains(fmt.Sprint(err), "doors.address: ") {
			t.Errorf("for %s it says: %v", host, err)
		}
	}
}
