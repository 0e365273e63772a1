package tracks

import (
	"bytes"
	"time"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
)

// AAC is one frame of stereo AAC-LC at 48 kHz, which is the only sound that a take can have as it was coded.
type AAC struct {
	Stamp time.Duration
	Bytes []byte
}

const aacRate = 48_000

// aac hands on a frame that has such a config.
func (o *outputs) aac(stamp time.Duration, config, frame []byte) {
	var c mpeg4audio.AudioSpecificConfig
	if o.AAC != nil && len(frame) > 0 && c.Unmarshal(config) == nil && isPlain(c.Type, c.SampleRate, c.ChannelConfig) && c.ExtensionType == 0 && !c.FrameLengthFlag {
		o.AAC(AAC{stamp, bytes.Clone(frame)})
	}
}

func isPlain(kind mpeg4audio.ObjectType, rate int, channels uint8) bool {
	return kind == mpeg4audio.ObjectTypeAACLC && rate == aacRate && channels == 2
}

// soundTag takes the body of one, and the tag of its parameters.
func (o *outputs) soundTag(stamp time.Duration, parameters, body []byte) {
	const aac, headerBytes = 10, 2
	if len(parameters) > 0 && len(body) > headerBytes && body[0]>>4 == aac && body[1] == 1 {
		o.aac(stamp, parameters[tagHeaderBytes+headerBytes:len(parameters)-tagTrailerBytes], body[headerBytes:])
	}
}

// listAAC follows the choice of a sound in MPEG-TS.
func (t *transport) listAAC() {
	if sound := t.playing[Sound]; t.AAC != nil && sound.StreamType == astits.StreamTypeAACAudio {
		t.sounds.list(sound.ElementaryPID)
	} else {
		t.sounds.list()
	}
}

// gatheredAAC takes a PES of that from the assembler.
func (t *transport) gatheredAAC(c Coded, pes []byte, lost bool) error {
	var frames mpeg4audio.ADTSPackets
	if lost || frames.Unmarshal(pes) != nil {
		return nil
	}
	for i, f := range frames {
		if isPlain(f.Type, f.SampleRate, f.ChannelConfig) {
			t.AAC(AAC{c.PTS + time.Duration(i)*mpeg4audio.SamplesPerAccessUnit*time.Second/aacRate, f.AU})
		}
	}
	return nil
}
