package tracks

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"
	"time"

	"github.com/asticode/go-astits"
)

const (
	flvHeaderBytes  = 13
	tagHeaderBytes  = 11
	tagTrailerBytes = 4
	topOfStamp      = 7 // in a tag's header
	soundTag        = 8
	pictureTag      = 9
	scriptTag       = 18
	vp6WithAlpha    = "VP6 with alpha"
)

// flvHeaders each declare one kind of track.
var flvHeaders = [kinds]string{
	Picture: "FLV\x01\x01\x00\x00\x00\x09\x00\x00\x00\x00",
	Sound:   "FLV\x01\x04\x00\x00\x00\x09\x00\x00\x00\x00",
}

var flvCodecs = [kinds]map[byte]string{
	Picture: {2: "Sorenson H.263", 3: "Screen Video", 4: "VP6", 5: vp6WithAlpha, 6: "Screen Video 2", 7: "H.264", 9: "MPEG-4", 12: "HEVC"},
	Sound:   {1: "ADPCM", 2: "MP3", 3: "PCM", 4: "Nellymoser 16k", 5: "Nellymoser 8k", 6: "Nellymoser", 7: "G.711 A-law", 8: "G.711 mu-law", 10: "AAC", 11: "Speex"},
}

var fourCCs = map[string]string{"avc1": "H.264", "hvc1": "HEVC", "av01": "AV1", "vp09": "VP9"}

// splitFLV goes by the tags, since a header need not tell the truth about which tracks will come.
func splitFLV(in *bufio.Reader, out *outputs) error {
	if _, err := in.Discard(flvHeaderBytes); err != nil {
		return err
	}
	var codecs [kinds]string
	var parameters [kinds][]byte // the tag of each one's sequence header
	for tag := []byte(nil); ; {
		head, err := in.Peek(tagHeaderBytes)
		if len(head) > 0 && errors.Is(err, io.EOF) {
			return io.ErrUnexpectedEOF
		} else if err != nil {
			return err
		}
		size := int(binary.BigEndian.Uint32(head) & 0xffffff)
		length := tagHeaderBytes + size + tagTrailerBytes
		tag = slices.Grow(tag[:0], length)[:length]
		if _, err := io.ReadFull(in, tag); err != nil {
			return err
		}
		if tag[0] == scriptTag && out.Pictured != nil && bytes.Contains(tag, []byte("videocodecid")) {
			out.Pictured()
		}
		kind, ok := kindOfTag(tag[0])
		if !ok || size == 0 || kind == Sound && out.Sound > 1 {
			continue
		}
		codec := FLVCodec(kind, tag[tagHeaderBytes:])
		const channelOrder = 0x94 // ffmpeg 9 sends this tag of Enhanced RTMP beside plain AAC too, where it would pass for another codec
		if codec == "" || kind == Sound && tag[tagHeaderBytes] == channelOrder && codec != codecs[kind] {
			continue
		}
		tag[topOfStamp] &= 0x7f // ffmpeg may take a stamp with its top bit set for a negative one. This way it reports a jump.
		stamp := time.Duration(bits.RotateLeft32(binary.BigEndian.Uint32(tag[4:]), -8)) * time.Millisecond
		if kind == Picture && out.Read != nil && !hasParameters(kind, tag[tagHeaderBytes:][:size]) {
			out.Read(stamp)
		}
		body := tag[tagHeaderBytes:][:size]
		anew := kind == Picture && out.pictureTag(stamp, body) && !out.unused[kind] || codec != codecs[kind]
		needed := parameters[kind] // by any decoder of the track
		if codec != codecs[kind] {
			needed, parameters[kind] = nil, nil
		}
		if hasParameters(kind, body) && (needed == nil || !bytes.Equal(needed[tagHeaderBytes:len(needed)-tagTrailerBytes], body)) {
			anew, needed, parameters[kind] = anew || kind == Sound || needed != nil, nil, slices.Clone(tag)
		}
		if codecs[kind] = codec; anew {
			t := Track{Kind: kind, Format: "flv", Codec: codec, Resume: append([]byte(flvHeaders[kind]), parameters[kind]...), Progressive: out.watch.look().progressive}
			if err := out.start(t, append([]byte(flvHeaders[kind]), needed...)); err != nil {
				return err
			}
		}
		if kind == Sound {
			out.soundTag(stamp, parameters[kind], body)
		}
		out.unused[kind] = hasParameters(kind, body) && (anew || out.unused[kind])
		if _, err := out.tracks[kind].Write(tag); err != nil { // whole, since a new reader can join only at a tag
			return err
		}
	}
}

// pictureTag takes the body of one. That of H.264 has its type, by how much it is shown later than it is decoded, and then parameters or
// units. It tells whether the decoder must start again.
func (o *outputs) pictureTag(decoded time.Duration, body []byte) (changed bool) {
	const avc, headerBytes, lengthBytes, pictureType = 7, 5, 4, 1
	if body[0]&0x8f != avc {
		o.watch = nil
		return false
	} else if len(body) <= headerBytes {
		return false
	}
	o.watch = cmp.Or(o.watch, &Watch{codec: astits.StreamTypeH264Video, lengthBytes: lengthBytes})
	if hasParameters(Picture, body) {
		o.watch.Parameters(body[headerBytes:])
		return false
	}
	shown := decoded + time.Duration(int32(binary.BigEndian.Uint32(body[1:]))<<8>>8)*time.Millisecond
	if _, changed = o.see(shown, body[headerBytes:]); o.Coded != nil && body[1] == pictureType {
		units := slices.AppendSeq(o.watch.parameters, o.watch.units(slices.Clone(body[headerBytes:])))
		o.watch.parameters = nil
		o.Coded(Coded{PTS: shown, DTS: decoded, Arrived: time.Now(), Units: slices.DeleteFunc(units, func(u []byte) bool { return len(u) == 0 })})
	}
	return changed
}

// hasParameters tells whether the body of a tag is a sequence header.
func hasParameters(kind Kind, body []byte) bool {
	const h264, hevc, enhanced, aac = 7, 12, 9, 10
	if id := body[0] >> 4; kind == Sound {
		return id == aac && len(body) > 2 && body[1] == 0 || id == enhanced && body[0]&0x0f == 0
	}
	if id := body[0] & 0x0f; body[0]&0x80 == 0 {
		return (id == h264 || id == hevc) && len(body) > 1 && body[1] == 0
	}
	return body[0]&0x0f == 0
}

func kindOfTag(tag byte) (Kind, bool) {
	if tag == soundTag {
		return Sound, true
	}
	return Picture, tag == pictureTag
}

// FLVCodecBytes is how much of a tag's body FLVCodec needs.
const FLVCodecBytes = 5

// FLVCodec names the codec of a tag by the start of its body. It is empty for a command, and for a tag of Enhanced RTMP that does not begin with one.
func FLVCodec(kind Kind, body []byte) string {
	id, enhanced := body[0]&0x0f, body[0]&0x80 != 0
	if kind == Sound {
		id, enhanced = body[0]>>4, body[0]>>4 == 9
	}
	const commandFrame = 5
	const lastPlainPacket = 4 // those above it wrap further tracks
	switch fourCC := string(body[1:FLVCodecBytes]); {
	case kind == Picture && body[0]>>4&7 == commandFrame:
	case !enhanced:
		return cmp.Or(flvCodecs[kind][id], fmt.Sprint("FLV codec ", id))
	case body[0]&0x0f <= lastPlainPacket:
		return cmp.Or(fourCCs[fourCC], fmt.Sprintf("%q", fourCC))
	}
	return ""
}
