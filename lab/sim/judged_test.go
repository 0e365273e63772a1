package sim

import (
	"fmt"
	"testing"

	"github.com/kestrel-fabric/kestrel/lab/judge"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// In each of these evenings the system does all that it can, and the judge once found a rule of play broken.
func TestTheJudgeAsksForNothingImpossible(t *testing.T) {
	for name, events := range map[string]string{
		"a seek follows a scrub to a replay's end, which has shown nothing yet": `
			{"at_s": 3, "do": "watch", "viewer": 0, "feed": "goal"},
			{"at_s": 15, "do": "seek", "viewer": 0, "back_s": 0.4, "rough": true},
			{"at_s": 15.005, "do": "seek", "viewer": 0, "back_s": 3}`,
		"a seek's instant leaves the window while the fan has no path": `
			{"at_s": 10, "do": "move", "viewer": 0, "paths": {}},
			{"at_s": 10.5, "do": "seek", "viewer": 0, "back_s": 4},
			{"at_s": 45, "do": "move", "viewer": 0, "paths": {"L0": 9000}}`,
		"what a seek skips comes over a path that crawls": `
			{"at_s": 3, "do": "watch", "viewer": 0, "feed": "goal"},
			{"at_s": 5.9, "do": "move", "viewer": 0, "paths": {"L0": 40}},
			{"at_s": 6, "do": "seek", "viewer": 0, "back_s": 1.1}`,
		"a viewing in slow motion falls out of the window": `
			{"at_s": 10, "do": "seek", "viewer": 0, "back_s": 9, "speed": 0.25}`,
		"the leader is killed while every link is down": `
			{"at_s": 10, "do": "kill", "node": "L0", "for_s": 20},
			{"at_s": 14, "do": "kill", "node": "leader", "for_s": 8}`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Parse(fmt.Appendf(nil, `{
				"name": "odd", "duration_s": 55, "ladder_kbps": [200, 400], "controllers": 3, "origins": 2,
				"feeds": [{"id": "main", "kind": "live"}, {"id": "goal", "kind": "replay", "segments": 4, "ready_s": 1}],
				"links": [{"id": "L0", "kbps": 5000, "delay_ms": 10}], "viewers": [{"id": 0, "paths": {"L0": 9000}}],
				"events": [{"at_s": 0.5, "do": "watch", "viewer": 0, "feed": "main"}, %s]
			}`, events))
			if err != nil {
				t.Fatal(err)
			}
			run, err := judge.Load(play(t, s, 1))
			if err != nil {
				t.Fatal(err)
			}
			if verdict := run.Judge(); !verdict.Held() {
				verdict.Print(t.Output())
				t.Fail()
			}
		})
	}
}
