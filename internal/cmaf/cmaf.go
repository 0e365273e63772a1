// Package cmaf checks fragmented MP4 with H.264 and AAC, and moves its segments in time. It does no I/O.
package cmaf

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/abema/go-mp4"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// The ways in which a header or a segment is refused.
var (
	ErrMalformed  = errors.New("malformed")
	ErrMisaligned = errors.New("misaligned")
)

// tolerance allows for frame rates that do not divide 2 s, and for audio frames, which never do.
const tolerance = 100 * time.Millisecond

// Header is what an init segment says.
type Header struct {
	Codecs        string
	Width, Height int
	video         int           // the video track's ID
	scales        map[int]int64 // ticks a second, by track ID
}

// ParseHeader reads an init segment with one H.264 track and at most one AAC track.
func ParseHeader(init []byte) (*Header, error) {
	var parsed fmp4.Init
	if err := parsed.Unmarshal(bytes.NewReader(init)); err != nil {
		return nil, fmt.Errorf("%w header: %w", ErrMalformed, err)
	}
	h := &Header{scales: map[int]int64{}}
	var video, audio []string
	for _, track := range parsed.Tracks {
		h.scales[track.ID] = int64(track.TimeScale)
		switch codec := track.Codec.(type) {
		case *codecs.H264:
			var sps h264.SPS
			if err := sps.Unmarshal(codec.SPS); err != nil {
				return nil, fmt.Errorf("%w header: %w", ErrMalformed, err)
			}
			h.video, h.Width, h.Height = track.ID, sps.Width(), sps.Height()
			video = append(video, fmt.Sprintf("avc1.%x", codec.SPS[1:4]))
		case *codecs.MPEG4Audio:
			audio = append(audio, fmt.Sprintf("mp4a.40.%d", codec.Config.Type))
		}
		if track.TimeScale == 0 {
			return nil, fmt.Errorf("%w header: track %d has no time scale", ErrMalformed, track.ID)
		}
	}
	if n := len(video) + len(audio); len(video) != 1 || len(audio) > 1 || n != len(parsed.Tracks) || n != len(h.scales) {
		return nil, fmt.Errorf("%w header: it must have one H.264 track, and at most one AAC track besides", ErrMalformed)
	}
	h.Codecs = strings.Join(append(video, audio...), ",")
	return h, nil
}

// span is the part of one track that a segment holds, in the track's ticks.
type span struct {
	start  uint64
	length int64
	first  *fmp4.Sample
}

// Check tells why a segment cannot be seq: each track must run from 2 seq seconds for 2 s, and the video must open
// with a key frame. It returns the video's start in seconds, on which all rungs of a seq must agree.
func (h *Header) Check(segment []byte, seq int) (start float64, err error) {
	spans, err := h.spans(segment)
	if err != nil {
		return 0, fmt.Errorf("%w segment: %w", ErrMalformed, err)
	}
	for id, scale := range h.scales {
		s, want := spans[id], plan.SegmentTime.Seconds()
		from, length := float64(s.start)/float64(scale), float64(s.length)/float64(scale)
		if far(from, want*float64(seq)) || far(length, want) {
			return 0, fmt.Errorf("%w segment: track %d runs from %.3f s for %.3f s, and seq %d must run from %.0f s for %.0f s",
				ErrMisaligned, id, from, length, seq, want*float64(seq), want)
		}
	}
	var frame h264.AVCC
	if err := frame.Unmarshal(spans[h.video].first.Payload); err != nil {
		return 0, fmt.Errorf("%w segment: %w", ErrMalformed, err)
	}
	if !h264.IsRandomAccess(frame) {
		return 0, fmt.Errorf("%w segment: it does not open with a key frame", ErrMisaligned)
	}
	return float64(spans[h.video].start) / float64(h.scales[h.video]), nil
}

func far(a, b float64) bool { return max(a-b, b-a) > tolerance.Seconds() }

func (h *Header) spans(segment []byte) (map[int]span, error) {
	var parts fmp4.Parts
	if err := parts.Unmarshal(segment); err != nil {
		return nil, err
	}
	spans := map[int]span{}
	for _, part := range parts {
		for _, track := range part.Tracks {
			if h.scales[track.ID] == 0 {
				return nil, fmt.Errorf("track %d is not in the header", track.ID)
			}
			s := spans[track.ID]
			for _, sample := range track.Samples {
				if s.first == nil {
					s.start, s.first = track.BaseTime, sample
				}
				s.length += int64(sample.Duration)
			}
			spans[track.ID] = s
		}
	}
	for id := range h.scales {
		if spans[id].first == nil {
			return nil, fmt.Errorf("track %d has no samples", id)
		}
	}
	return spans, nil
}

// Move returns a copy of a segment that plays the given number of seqs later, or earlier. Only its times differ.
func (h *Header) Move(segment []byte, seqs int) ([]byte, error) {
	moved := slices.Clone(segment)
	var scale int64
	_, err := mp4.ReadBoxStructure(bytes.NewReader(segment), func(box *mp4.ReadHandle) (any, error) {
		info := box.BoxInfo
		body := moved[min(info.Offset+info.HeaderSize, uint64(len(moved))):]
		switch info.Type {
		case mp4.BoxTypeMoof(), mp4.BoxTypeTraf():
			return box.Expand()
		case mp4.BoxTypeSidx(): // an optional index, whose times would now be wrong
			copy(moved[info.Offset+4:], "free")
		case mp4.BoxTypeTfhd():
			if len(body) < 8 {
				return nil, errors.New("short tfhd")
			}
			scale = h.scales[int(binary.BigEndian.Uint32(body[4:]))]
		case mp4.BoxTypeTfdt():
			return nil, moveTime(body, int64(seqs)*int64(plan.SegmentTime/time.Second)*scale)
		}
		return nil, nil
	})
	if err != nil {
		return nil, fmt.Errorf("%w segment: %w", ErrMalformed, err)
	}
	return moved, nil
}

// moveTime adds to the time in a tfdt box. A track that would start just before 0, as audio may, starts at 0.
func moveTime(body []byte, ticks int64) error {
	switch {
	case len(body) >= 12 && body[0] == 1:
		binary.BigEndian.PutUint64(body[4:], uint64(max(0, int64(binary.BigEndian.Uint64(body[4:]))+ticks)))
	case len(body) >= 8 && body[0] == 0 && ticks <= 0:
		binary.BigEndian.PutUint32(body[4:], uint32(max(0, int64(binary.BigEndian.Uint32(body[4:]))+ticks)))
	default:
		return errors.New("its tfdt cannot hold the new time")
	}
	return nil
}
