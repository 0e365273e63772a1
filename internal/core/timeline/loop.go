package timeline

// The end of a looped file is told, and so is not guessed from its stamps. No sound crosses from one round into another.

// EndSound says that all the sound of this round has come, so that no picture waits for more.
func (t *Timeline) EndSound() { t.sound.ended = true }

// Rewind starts the next round after the last picture. Sound that lasts longer is left out, so Hold that picture first.
func (t *Timeline) Rewind() {
	s := &t.sound
	if len(t.runs) > 0 {
		frame := t.timeOf(1)
		t.Lead = t.timeOf(t.frames)
		t.Lead += max(0, t.newest()+t.usual-t.Lead).Round(frame)
		t.placeUntil(t.Lead)
		end := max(s.given, samplesIn(t.Lead))
		s.pad(end - s.placed())
		s.ready = s.ready[:(end-s.given)*SampleBytes]
	}
	t.runs, t.step, t.stuck = nil, 0, 0
	*s = sound{given: s.given, ready: s.ready, heard: s.heard, trail: s.firstTrail, lost: s.lost}
}
