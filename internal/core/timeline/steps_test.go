package timeline

import (
	"testing"
	"time"
)

// It counts the cameras of each kind that end out of step after small steps in the sound's stamps.
func TestSmallStepsOfTheSound(t *testing.T) {
	wrong, all := map[string]int{}, map[string]int{}
	for _, by := range []time.Duration{60 * ms, 80 * ms} {
		drifting := func(sign time.Duration) (steps []jump) {
			for i := range by / ms {
				steps = append(steps, jump{i * 20 * s / (by / ms), -sign * ms})
			}
			return append(steps, jump{20 * s, sign * by})
		}
		for kind, c := range map[string]source{
			"wrong step ahead":      {sound: track{jumps: []jump{{20 * s, by}}}},
			"wrong step back":       {sound: track{jumps: []jump{{20 * s, -by}}}},
			"drift put right ahead": {sound: track{jumps: drifting(1)}},
			"drift put right back":  {sound: track{jumps: drifting(-1)}},
			"wrong start put right": {sound: track{jumps: []jump{{0, by}, {20 * s, -by}}}},
			"loss":                  {sound: track{lost: span{20 * s, 20*s + by}}},
			"loss in a backlog":     {sound: track{lost: span{4 * s, 4*s + by}}, backlog: 3 * s, speed: 1.5},
		} {
			for _, c.held = range []int{0, 2, 4} {
				for _, c.sound.gathers = range []time.Duration{0, 100 * ms, 350 * ms} {
					f := c.play(t)
					if all[kind]++; (f.pictures[35*30] - f.madeAt(f.heard(35*SampleRate))).Abs() > inStep {
						wrong[kind]++
					}
				}
			}
		}
	}
	t.Log(wrong, all)
}
