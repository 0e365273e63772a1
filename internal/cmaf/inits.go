package cmaf

import (
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

// The tracks of the built-in encoder.
const (
	PictureID, SoundID = 1, 2
	// PictureScale is a picture's ticks in a second.
	PictureScale = 90_000
)

// PictureInit is the init segment of a rung whose key frames each repeat their parameters.
func PictureInit(sps, pps []byte) ([]byte, error) {
	init, err := initOf(&fmp4.InitTrack{ID: PictureID, TimeScale: PictureScale, Codec: &codecs.H264{SPS: sps, PPS: pps}})
	if err != nil {
		return nil, err
	}
	return MarkSwitchable(init), nil
}

// SoundInit is that of a sound track, whose config must be valid.
func SoundInit(config mpeg4audio.AudioSpecificConfig) []byte {
	init, _ := initOf(&fmp4.InitTrack{ID: SoundID, TimeScale: uint32(config.SampleRate), Codec: &codecs.MPEG4Audio{Config: config}})
	return init
}

func initOf(track *fmp4.InitTrack) ([]byte, error) {
	var b seekablebuffer.Buffer
	err := (&fmp4.Init{Tracks: []*fmp4.InitTrack{track}}).Marshal(&b)
	return b.Bytes(), err
}
