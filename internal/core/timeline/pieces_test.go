package timeline

import (
	"cmp"
	"slices"
	"testing"
	"time"
)

func TestEachRoundOfALoopHasItsOwnSoundWithNoWait(t *testing.T) {
	for name, c := range map[string]struct {
		pictures, sound, trail time.Duration
		flushed                bool // the decoder gives up the last of the sound only when the file has been read
	}{
		"equal":             {pictures: 6 * s, sound: 6 * s},
		"longer sound":      {pictures: 6 * s, sound: 7 * s},
		"far longer sound":  {pictures: 2 * s, sound: 30 * s},
		"shorter sound":     {pictures: 12 * s, sound: 9 * s},
		"far shorter sound": {pictures: 6 * s, sound: 2 * s},
		"its end is held":   {pictures: 12 * s, sound: 6 * s, flushed: true},
		"it trails":         {pictures: 6 * s, sound: 6 * s, trail: 1200 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			round := slices.DeleteFunc(source{sound: track{delay: c.trail}}.events(), func(e event) bool {
				return e.samples == nil && e.made >= c.pictures || e.samples != nil && e.made >= c.sound
			})
			for i, e := range round {
				if c.flushed && e.samples != nil && e.made > c.sound-inStep {
					round[i].arrives = c.pictures - 3*s
				}
			}
			slices.SortStableFunc(round, func(a, b event) int { return cmp.Compare(a.arrives, b.arrives) })

			const rounds = 3
			f := loop(t, round, rounds, hiccup+c.trail+maxJitter)
			if want := rounds * max(c.pictures, c.sound); (f.end() - want).Abs() > rounds*maxJitter {
				t.Errorf("the rounds take %v, want %v", f.end(), want)
			}
			for i, made := range f.pictures {
				if i > 0 && made == f.pictures[i-1] || (made-c.sound).Abs() < inStep {
					continue
				}
				heard := f.heard(i * SampleRate / 30)
				if heard < 0 != (made > c.sound) || heard >= 0 && (made-f.madeAt(heard)).Abs() > inStep {
					t.Fatalf("frame %d has the picture of %v and the sound of %v", i, made, f.madeAt(heard))
				}
			}
		})
	}
}

// loop plays a round so many times. No picture may wait for its sound for longer than some time.
func loop(t *testing.T, round []event, times int, wait time.Duration) (f feed) {
	line := Timeline{FrameRate: 30, Looped: true}
	show := func(made time.Duration) {
		f.pictures = append(f.pictures, made)
		f.samples = append(f.samples, line.Play(len(f.pictures))...)
		if behind := f.end() - LengthOf(int64(len(f.samples)/SampleBytes)); behind > wait {
			t.Fatalf("at %v the pictures have waited %v for their sound", f.end(), behind)
		}
	}
	for range times {
		lastSound := len(round) - 1
		for round[lastSound].samples == nil {
			lastSound--
		}
		for i, e := range round {
			if e.samples != nil {
				line.Sound(e.stamp, e.samples, time.Time{})
			} else if p := line.Picture(e.stamp, time.Time{}); p.Shown && p.Repeats == 0 {
				show(e.made)
			} else {
				t.Fatalf("the picture of %v is placed as %+v", e.made, p)
			}
			if i == lastSound {
				line.EndSound()
			}
		}
		for line.Hold(0) {
			show(f.pictures[len(f.pictures)-1])
		}
		line.NextPiece()
	}
	f.samples = append(f.samples, line.Finish()...)
	return f
}

func TestALoopKeepsMinutesOfSoundBesideOnePicture(t *testing.T) {
	round := []event{{}}
	for at := time.Duration(0); at < 2*time.Minute; at += s {
		round = append(round, event{stamp: at, samples: slices.Repeat([]byte{1}, SampleRate*SampleBytes)})
	}
	if f := loop(t, round, 1, hiccup); f.end() < 2*time.Minute-maxJitter || slices.Contains(f.samples, 0) {
		t.Errorf("it lasts %v, with silence from byte %d", f.end(), slices.Index(f.samples, 0))
	}
}
