package timeline

// A recording may have pieces: the rounds of a loop, or files that were joined. Where one ends is told, and so is not guessed from
// the stamps. No sound crosses from one piece into another.

// EndSound says that all the sound of this piece has come, so that no picture waits for more.
func (t *Timeline) EndSound() { t.sound.ended = true }

// NextPiece starts the next piece after the last picture. Sound that lasts longer is left out, so Hold that picture first.
func (t *Timeline) NextPiece() {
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
	t.runs, t.step, t.stuck, t.parting = nil, 0, 0, parting{}
	*s = sound{given: s.given, ready: s.ready, heard: s.heard, trail: s.firstTrail, lost: s.lost}
}
