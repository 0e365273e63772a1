package sweep

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/lab/scenario/evening"
)

// Promise 5 is not held here: some wild nights break it, as docs/simulation.md says.
func TestWildNightsBreakNoRuleNorPromises1To4(t *testing.T) {
	for seed := range uint64(48) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			night, err := Play(evening.WildNight, evening.Options{Seats: 12, Links: 1 + int(seed%5), DurationS: 40, Seed: seed})
			if err != nil || len(night.Wrong) > 0 || night.Measures["segments"] == 0 {
				t.Errorf("%v: %+v", err, night)
			}
		})
	}
}

func TestASweepListsTheWorstFirst(t *testing.T) {
	nights, err := Run("small", evening.Options{Seats: 4, Links: 2, DurationS: 8, Seed: 7}, 3)
	if err != nil {
		t.Fatal(err)
	}
	var text strings.Builder
	if err := Print(&text, nights, 1); err != nil {
		t.Fatal(err)
	}
	const wait = "covered_wait_p99_s"
	first := strings.Fields(strings.Split(text.String(), "\n")[1])[0]
	if nights[0].Measures[wait] <= nights[2].Measures[wait] || nights[0].Seed+nights[1].Seed+nights[2].Seed != 7+8+9 || first != fmt.Sprint(nights[0].Seed) {
		t.Errorf("%+v is printed as\n%s", nights, &text)
	}
}
