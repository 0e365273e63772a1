package timeline

import "time"

// A track that has long been behind the other may drop frames to catch up. Its stamps then step ahead while it keeps arriving,
// exactly as if they had jumped. But a source's tracks are made together, so the stamps are believed if they bring the two
// nearer to each other: if the step is under twice the track's lag. See journal/bugs/T19-1-a-track-that-catches-up.md.

// soundLag is how much later than its pictures the source sends its sound, going by the promptest of each. The deinterlacer
// holds one picture back, which is not the source's doing.
func (t *Timeline) soundLag() time.Duration {
	if len(t.sound.prompts) == 0 {
		return 0
	}
	return t.trackLag() + t.usual
}

func (t *Timeline) soundCatchesUp(gap time.Duration) bool { return 0 < gap && gap < 2*t.soundLag() }

// picturesCatchUp also counts the sound that waits, since that may have caught up just before them, in a burst.
// It is false if the sound has had a step of its own, since then both tracks have jumped.
func (t *Timeline) picturesCatchUp(gap time.Duration) bool {
	s := &t.sound
	if s.last.samples == nil || len(s.queue) == 0 || s.alone {
		return false
	}
	reached := s.end()
	for _, c := range s.queue {
		at := c.stamp + s.offset
		if (at - reached).Abs() > s.tolerance() {
			return false
		}
		reached = at + c.length()
	}
	return gap < 2*max(-t.soundLag(), reached-t.newest()-2*t.usual)
}

// evensOut tells whether a move of the pictures' stamps against the sound's undoes the last catching up. That was then
// the first half of a jump of both tracks, and the stamps agree again.
func (t *Timeline) evensOut(move time.Duration) bool {
	return t.gained != 0 && (t.gained+move).Abs() < maxJitter
}
