package cmaf

// TrimStart is for the first part of a seq with which a replay begins. It leaves out the sound from before the seq, if that is over a frame.
// Move would put that at 0, so that the next part's sound goes back in time, and browsers then drop the pictures up to the next key frame.
func (h *Header) TrimStart(part []byte, seq int) (_ []byte, trimmed bool, err error) {
	tracks, _ := h.tracks(part) // an empty part has none
	for _, t := range tracks {
		start := uint64(h.ticks(t.ID, seq))
		if t.ID == h.video || t.BaseTime+uint64(t.Samples[0].Duration) > start {
			continue
		}
		for trimmed = true; t.BaseTime < start && len(t.Samples) > 1; t.Samples = t.Samples[1:] {
			t.BaseTime += uint64(t.Samples[0].Duration)
		}
	}
	if trimmed {
		if h.HasPicture() {
			markKeyFrames(h.lead(tracks))
		}
		part, err = Chunk(h.Cadence.At(seq, 0), tracks...)
	}
	return part, trimmed, err
}
