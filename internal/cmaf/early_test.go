package cmaf

import (
	"bytes"
	"slices"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
)

func TestSoundFromBeforeAReplayDoesNotOverlapItsSecondPart(t *testing.T) {
	const seq, frame, frames = 5, 1024, 14
	h := &Header{video: 1, scales: map[int]int64{1: 90_000, 2: 48_000}}
	for _, early := range []uint64{0, 500, frame, 1536, 4000} {
		part, err := Chunk(10*seq,
			&fmp4.PartTrack{ID: 1, BaseTime: seq * 180_000, Samples: []*fmp4.Sample{{Duration: 18_000, Payload: []byte{0, 0, 0, 1, 0x65}}}},
			&fmp4.PartTrack{ID: 2, BaseTime: seq*96_000 - early, Samples: slices.Repeat([]*fmp4.Sample{{Duration: frame, Payload: []byte{1}}}, frames)})
		if err != nil {
			t.Fatal(err)
		}
		first, trimmed, _ := h.TrimStart(part, seq)
		moved, _ := h.Move(first, -seq)
		tracks, err := h.tracks(moved)
		if err != nil || trimmed != (early >= frame) || trimmed == bytes.Equal(first, part) {
			t.Fatalf("%d samples early, it is trimmed: %v: %v", early, trimmed, err)
		}
		if last, next := tracks[1].BaseTime+uint64(len(tracks[1].Samples)-1)*frame, frames*frame-early; last >= next {
			t.Errorf("%d samples early, its last frame is at %d, and the next part's first at %d", early, last, next)
		}
	}
}
