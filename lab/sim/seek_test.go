package sim

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/lab/judge"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// The same records are also held against scenarios that ask for something a little different, which the judge must notice.
func TestAHouseThatRewindsGetsWhatItAskedFor(t *testing.T) {
	t.Parallel()
	dir := play(t, small(t, "rewind-night", 100), 1)
	for rule, alter := range map[string]func(*scenario.Event){
		"":                                     func(*scenario.Event) {},
		"a seek lands within 0.1 s":            func(e *scenario.Event) { e.BackS += 0.13 },
		"parts play once, one after another":   func(e *scenario.Event) { e.Speed = min(e.Speed, 0.25) },
		"slow motion is granted only the rate": func(e *scenario.Event) { e.Speed = 0.25 },
	} {
		run, err := judge.Load(dir)
		if err != nil {
			t.Fatal(err)
		}
		for i := range run.Scenario.Events {
			if e := &run.Scenario.Events[i]; e.Do == scenario.Seek {
				alter(e)
			}
		}
		v := run.Judge()
		if m := v.Measures; v.Held() != (rule == "") || !strings.Contains(fmt.Sprint(v.Promises), rule) || m["seeks"] < 20 || m["slow_grants"] == 0 {
			t.Errorf("the rule to break is %q", rule)
			v.Print(t.Output())
		}
	}
}
