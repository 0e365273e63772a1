package judge

import (
	"regexp"
	"strings"
	"testing"
)

func TestTimesShowEachPhaseAndWhyTheSlowestWaited(t *testing.T) {
	r := flawless(t)
	r.stallBefore(11, 0.5)
	var printed strings.Builder
	r.Judge().PrintTimes(&printed)
	for _, want := range []string{
		`a viewing's wait +1 +750\.0`, `its paths allow +1 +202\.1`, `whole and checked +1 +250\.0`, `stalls after that +1 +500\.0`,
		`the solve +79 +1\.0`, `a stall: no fault and no rush +1 +750\.0`,
	} {
		if !regexp.MustCompile(want).MatchString(printed.String()) {
			t.Errorf("nothing matches %q in:\n%s", want, &printed)
		}
	}
}
