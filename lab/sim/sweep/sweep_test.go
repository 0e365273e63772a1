package sweep

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/scenario/evening"
)

//suite:test full
func TestWildNightsHoldEveryPromise(t *testing.T) {
	for seed := range uint64(48) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			night, err := Play(evening.WildNight, evening.Options{Seats: 12, Links: 1 + int(seed%5), DurationS: 40, Seed: seed})
			rig.Must(t, err)
			night.holds(t)
		})
	}
}

func (n Night) holds(t *testing.T) {
	t.Helper()
	for _, breach := range slices.Concat(n.Wrong, n.Poor) {
		t.Errorf("with %v, %q failed %d times, as with %.200s", n.Oddities, breach.Rule, breach.Count, breach.Examples[0])
	}
	if n.Measures["segments"] == 0 {
		t.Error("nothing played")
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
