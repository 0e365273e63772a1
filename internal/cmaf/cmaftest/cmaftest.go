// Package cmaftest makes headers and segments for tests. Their boxes are real, and their frames cannot be decoded.
package cmaftest

import (
	"cmp"
	"io"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

// Header is an init segment for H.264 at 256 by 144.
func Header() []byte {
	h264 := &codecs.H264{SPS: []byte{0x67, 0x42, 0xc0, 0x0c, 0xda, 0x04, 0x04, 0xe4}, PPS: []byte{0x68, 0xce, 0x0f, 0xc8}}
	return marshal(&fmp4.Init{Tracks: []*fmp4.InitTrack{{ID: 1, TimeScale: 90_000, Codec: h264}}})
}

// Segment is two well-formed seconds from time 0, unless its fields say otherwise.
type Segment struct {
	Start      float64 // in seconds
	Frames     int     // at 30 a second
	NoKeyFrame bool
	Fill       byte
}

// Bytes encodes the segment.
func (s Segment) Bytes() []byte {
	track := &fmp4.PartTrack{ID: 1, BaseTime: uint64(s.Start * 90_000)}
	for i := range cmp.Or(s.Frames, 60) {
		frame := []byte{0, 0, 0, 2, 0x41, s.Fill}
		if i == 0 && !s.NoKeyFrame {
			frame[4] = 0x65
		}
		track.Samples = append(track.Samples, &fmp4.Sample{Duration: 3000, Payload: frame})
	}
	return marshal(&fmp4.Part{Tracks: []*fmp4.PartTrack{track}})
}

func marshal(m interface{ Marshal(io.WriteSeeker) error }) []byte {
	var b seekablebuffer.Buffer
	if err := m.Marshal(&b); err != nil {
		panic(err)
	}
	return b.Bytes()
}

// SoundHeader is an init segment for AAC, as the track of an ID.
func SoundHeader(id int) []byte {
	aac := &codecs.MPEG4Audio{Config: mpeg4audio.AudioSpecificConfig{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: 48_000, ChannelConfig: 2}}
	return marshal(&fmp4.Init{Tracks: []*fmp4.InitTrack{{ID: id, TimeScale: 48_000, Codec: aac}}})
}

// Sound is the segment of a seq for SoundHeader(2), in frames of 20 ms.
func Sound(seq int) []byte {
	frames := slices.Repeat([]*fmp4.Sample{{Duration: 960, Payload: []byte{byte(seq)}}}, 100)
	return marshal(&fmp4.Part{Tracks: []*fmp4.PartTrack{{ID: 2, BaseTime: uint64(seq) * 96_000, Samples: frames}}})
}
