package cmaf

import (
	"fmt"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// A replay may have any length, so its last segment, or part, may end at any frame. Its sound may end sooner still.

// CheckLast is Check for the video with which a replay ends.
func (h *Header) CheckLast(video []byte, at media.PartNumber, parts int) (start float64, err error) {
	return h.check(video, at, parts, true)
}

// PlayingTime is for how long the pictures of some video play, or its sound if it has none, to a millisecond.
func (h *Header) PlayingTime(video []byte) (time.Duration, error) {
	tracks, err := h.tracks(video)
	if err != nil {
		return 0, fmt.Errorf("%w segment: %w", ErrMalformed, err)
	}
	return time.Duration(h.seconds(h.lead(tracks)) * float64(time.Second)).Round(time.Millisecond), nil
}

// SplitLast is Split for a segment that has passed CheckLast. The parts after its last picture have no bytes.
func (h *Header) SplitLast(segment []byte, seq int) ([][]byte, error) {
	length, err := h.PlayingTime(segment)
	if err != nil {
		return nil, err
	}
	filled := min(max(1, int(h.Cadence.In(length+h.Cadence.PartTime()-1))), h.Cadence.Parts())
	parts, err := h.split(segment, seq, filled)
	return append(parts, make([][]byte, h.Cadence.Parts()-filled)...), err
}

func (h *Header) seconds(track *fmp4.PartTrack) float64 {
	var ticks int64
	for _, sample := range track.Samples {
		ticks += int64(sample.Duration)
	}
	return float64(ticks) / float64(h.scales[track.ID])
}
