package timeline

import (
	"fmt"
	"testing"
	"time"
)

// outOfStep tells for how long the sound is so without a word, and for how long the tracks are called apart though they are not.
func (f feed) outOfStep() (silently, needlessly time.Duration) {
	for i, made := range f.pictures {
		heard := f.heard(i * SampleRate / 30)
		if heard < 0 || i > 0 && made == f.pictures[i-1] {
			continue
		}
		if wrong := (made - f.madeAt(heard)).Abs() > inStep; wrong && !f.apart[i] {
			silently += s / 30
		} else if !wrong && f.apart[i] {
			needlessly += s / 30
		}
	}
	return silently, needlessly
}

func TestSoundAfterAStepOfOneTrackIsInStepOrSaidToBeApart(t *testing.T) {
	for _, by := range []time.Duration{-2 * s, -500 * ms, -150 * ms, -80 * ms, -60 * ms, 60 * ms, 80 * ms, 150 * ms, 500 * ms, 2 * s} {
		for _, lag := range []time.Duration{0, 500 * ms} {
			stepped := track{delay: lag, jumps: []jump{{16 * s, by}}}
			for name, c := range map[string]source{"pictures": {picture: stepped}, "sound": {sound: stepped}} {
				t.Run(fmt.Sprint(name, " ", by, " ", lag), func(t *testing.T) {
					t.Parallel()
					if silently, needlessly := c.play(t).outOfStep(); silently > 200*ms+lag || needlessly > clockMemory+s {
						t.Errorf("it is out of step silently for %v, and called so needlessly for %v", silently, needlessly)
					}
				})
			}
		}
	}
}

func TestOrdinaryFaultsDoNotPartTheTracks(t *testing.T) {
	gap, short := span{12 * s, 15 * s}, span{12 * s, 12*s + 85*ms}
	for name, c := range map[string]source{
		"a jump":                both(jump{12 * s, time.Minute}),
		"a jump back":           both(jump{12 * s, -700 * ms}),
		"a gap":                 {picture: track{lost: gap}, sound: track{lost: gap}},
		"a gap in the pictures": {picture: track{lost: gap}},
		"a gap in the sound":    {sound: track{lost: gap}},
		"lost sound":            {sound: track{lost: short, gathers: 350 * ms}},
		"sound that ends":       {picture: track{lost: short}, sound: track{lost: span{13 * s, length}}},
		"a stall":               {picture: track{lost: short}, stall: gap},
		"unsteady stamps":       {picture: track{lost: short}, jitter: 25 * ms},
		"a backlog":             {picture: track{lost: span{3 * s, 4 * s}}, backlog: 3 * s, speed: 1.5},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.held = 2
			if _, needlessly := c.play(t).outOfStep(); needlessly > 0 {
				t.Errorf("they are called apart for %v", needlessly)
			}
		})
	}
}
