package cmaf

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// A fragment says which track it is of. So a part of sound and a part of picture, one after the other and unchanged, are a part of one
// stream that has both. All that such a stream needs is an init segment with both tracks. Players are given that for each rung, and so play a
// take whose sound is a side track just as they play one that has it inside.

// ForPlayers describes a track as players get it: a rung together with the take's first sound track, if it has one, and a side track as it is.
func ForPlayers(d media.Description, t media.Track) (media.Rendition, error) {
	r, sound := media.OfTrack(d.Renditions, t), media.OfTrack(d.Renditions, media.FirstSound)
	if !t.IsRung() || !r.Exists() || !sound.Exists() {
		return r, nil
	}
	init, err := joinInits(r.Init, sound.Init)
	if err != nil {
		return media.Rendition{}, fmt.Errorf("%w header: %w", ErrMalformed, err)
	}
	r.Init, r.Codecs = init, r.Codecs+","+sound.Codecs
	return r, nil
}

// Beside tells why a sound track cannot be played in one stream with a rung.
func (h *Header) Beside(rung *Header) error {
	switch {
	case h.HasPicture() || !h.HasSound():
		return errors.New("a sound track's header must have one AAC track, and no picture")
	case rung.HasSound():
		return errors.New("a take has its sound inside its rungs or in sound tracks, and not both")
	case h.sound == rung.video:
		return fmt.Errorf("sound and picture both have the track ID %d: give the sound another (in ffmpeg, -use_stream_ids_as_track_ids 1 -streamid 0:2)", h.sound)
	}
	return nil
}

// joinInits keeps every box of the picture's init segment, and adds the sound's track.
func joinInits(picture, sound []byte) ([]byte, error) {
	trak, trex := find(sound, "moov", "trak"), find(sound, "moov", "mvex", "trex")
	if trak == nil || trex == nil || find(picture, "moov", "mvex") == nil {
		return nil, errors.New("it is not that of a fragmented file")
	}
	return rewrite(picture, "moov", func(moov []byte) []byte {
		moov = rewrite(moov, "mvhd", func(mvhd []byte) []byte { // its last field is the next free track ID, or this for unknown
			return binary.BigEndian.AppendUint32(slices.Clone(mvhd[:max(0, len(mvhd)-4)]), math.MaxUint32)
		})
		before, mvex, after := locate(moov, "mvex")
		return slices.Concat(before, boxOf("trak", trak), boxOf("mvex", slices.Concat(mvex, boxOf("trex", trex))), after)
	}), nil
}

// locate finds the body of the first box of a name, which is nil if there is none, and the boxes around it.
func locate(boxes []byte, name string) (before, body, after []byte) {
	for rest := boxes; len(rest) >= boxHeader; {
		found, body, after, err := cutBox(rest)
		if err != nil {
			break
		} else if found == name {
			return boxes[:len(boxes)-len(rest)], body, after
		}
		rest = after
	}
	return boxes, nil, nil
}

func find(boxes []byte, path ...string) []byte {
	for _, name := range path {
		_, boxes, _ = locate(boxes, name)
	}
	return boxes
}

// rewrite gives the first box of a name, if there is one, another body.
func rewrite(boxes []byte, name string, edit func(body []byte) []byte) []byte {
	before, body, after := locate(boxes, name)
	if body == nil {
		return boxes
	}
	return slices.Concat(before, boxOf(name, edit(body)), after)
}

func boxOf(name string, body []byte) []byte {
	return slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(boxHeader+len(body))), []byte(name), body)
}
