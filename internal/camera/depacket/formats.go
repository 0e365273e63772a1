package depacket

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/format/rtpac3"
	"github.com/bluenviron/gortsplib/v5/pkg/format/rtpav1"
	"github.com/bluenviron/gortsplib/v5/pkg/format/rtpfragmented"
	"github.com/bluenviron/gortsplib/v5/pkg/format/rtph264"
	"github.com/bluenviron/gortsplib/v5/pkg/format/rtph265"
	"github.com/bluenviron/gortsplib/v5/pkg/format/rtpmjpeg"
	"github.com/bluenviron/gortsplib/v5/pkg/format/rtpmpeg1audio"
	"github.com/bluenviron/gortsplib/v5/pkg/format/rtpmpeg1video"
	"github.com/bluenviron/gortsplib/v5/pkg/format/rtpmpeg4audio"
	"github.com/bluenviron/gortsplib/v5/pkg/format/rtpvp8"
	"github.com/bluenviron/gortsplib/v5/pkg/format/rtpvp9"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/av1"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/pion/rtp"

	"github.com/kestrel-fabric/kestrel/internal/camera/matroska"
	"github.com/kestrel-fabric/kestrel/internal/camera/tracks"
)

// The library unpacks each payload. It is not asked to read the description, since it refuses a whole camera for one config that it does not know.

// format is how a track's packets are read.
type format struct {
	tracks.Described
	payloadType uint8
	clock       int64
	// unpack gives the pieces of a picture, or the frames of sound, that a packet completes. It is nil for MPEG-TS.
	unpack    func(*rtp.Packet) [][]byte
	frameTime time.Duration // of each of those frames
	// finish, unless nil, completes a picture. It gives nil for one that is not whole.
	finish func([]byte) []byte
}

const unknownPicture, unknownSound = "V_UNKNOWN", "A_UNKNOWN"

// staticTypes are those of RFC 3551.
var staticTypes = map[uint8]string{
	0: "PCMU/8000", 3: "GSM/8000", 4: "G723/8000", 8: "PCMA/8000", 9: "G722/8000", 10: "L16/44100/2", 11: "L16/44100", 12: "QCELP/8000",
	14: "MPA/90000", 18: "G729/8000", 26: "JPEG/90000", 32: "MPV/90000", 33: "MP2T/90000",
}

// parameters are those of an fmtp line.
type parameters map[string]string

func (p parameters) number(name string) int { return numberIn(p[name]) }

func (p parameters) config() []byte {
	config, _ := hex.DecodeString(p["config"]) // which leaves out an odd last digit
	return config
}

func numberIn(text string) int {
	n, _ := strconv.ParseUint(strings.TrimSpace(text), 10, 24) // nonsense is as good as nothing
	return int(n)
}

// formatOf names a codec that it does not know all the same, so that the decoder says which it is.
func formatOf(kind string, payloadType uint8, rtpmap, fmtp string) format {
	words := strings.Split(strings.ToUpper(strings.TrimSpace(cmp.Or(rtpmap, staticTypes[payloadType])))+"//", "/")
	given := parameters{}
	for pair := range strings.SplitSeq(fmtp, ";") {
		name, value, _ := strings.Cut(strings.TrimSpace(pair), "=")
		given[strings.ToLower(name)] = value
	}
	f := format{payloadType: payloadType, clock: int64(cmp.Or(numberIn(words[1]), 90_000))}
	f.Name, f.unpack = words[0], func(p *rtp.Packet) [][]byte { return [][]byte{p.Payload} }
	switch {
	case f.Name == "MP2T":
		f.unpack = nil
	case kind == "video":
		f.picture(given)
	default:
		f.Rate, f.Channels = int(f.clock), max(1, numberIn(words[2]))
		f.sound(given)
	}
	return f
}

// many and one adapt the library's decoders. Those fail while a frame is incomplete, and for one that is damaged.
func many(d interface {
	Init() error
	Decode(*rtp.Packet) ([][]byte, error)
}) func(*rtp.Packet) [][]byte {
	if d.Init() != nil {
		return func(*rtp.Packet) [][]byte { return nil }
	}
	return func(p *rtp.Packet) [][]byte {
		pieces, _ := d.Decode(p)
		return pieces
	}
}

func one(d interface {
	Decode(*rtp.Packet) ([]byte, error)
}) func(*rtp.Packet) [][]byte {
	return func(p *rtp.Packet) [][]byte {
		if frame, err := d.Decode(p); err == nil {
			return [][]byte{frame}
		}
		return nil
	}
}

func (f *format) picture(given parameters) {
	switch f.Codec = unknownPicture; f.Name {
	case "H264":
		f.Name, f.Codec = "H.264", matroska.H264
		f.withUnits(many(&rtph264.Decoder{PacketizationMode: 1}), given["sprop-parameter-sets"], func(header byte) (parameters, slice, key bool) {
			kind := header & 0x1f
			return kind == 7 || kind == 8, kind <= 5, kind == 5
		})
	case "H265":
		f.Name, f.Codec = "HEVC", matroska.HEVC
		f.withUnits(many(&rtph265.Decoder{}), given["sprop-vps"]+","+given["sprop-sps"]+","+given["sprop-pps"], func(header byte) (parameters, slice, key bool) {
			kind := header >> 1
			return 32 <= kind && kind <= 34, kind < 32, 16 <= kind && kind <= 21
		})
	case "AV1":
		f.Codec, f.unpack = "V_AV1", wholeAV1(many(&rtpav1.Decoder{}))
	case "VP8":
		f.Codec, f.unpack = "V_VP8", one(&rtpvp8.Decoder{})
	case "VP9":
		f.Codec, f.unpack = "V_VP9", one(&rtpvp9.Decoder{})
	case "MP4V-ES":
		f.Codec, f.Private, f.unpack = "V_MPEG4/ISO/ASP", given.config(), one(&rtpfragmented.Decoder{})
	case "MPV":
		f.Codec, f.unpack = matroska.MPEG2, one(&rtpmpeg1video.Decoder{})
	case "JPEG":
		f.Codec, f.unpack = "V_MJPEG", one(&rtpmjpeg.Decoder{})
	}
}

func wholeAV1(unpack func(*rtp.Packet) [][]byte) func(*rtp.Packet) [][]byte {
	return func(p *rtp.Packet) [][]byte {
		whole, _ := av1.Bitstream(unpack(p)).Marshal() // which gives nothing of one that is damaged
		return [][]byte{whole}
	}
}

var startCode = []byte{0, 0, 1}

// withUnits reads H.264 or HEVC. The first picture and each key frame get the newest parameters, since a camera need send those only in its
// description, and a decoder may begin anew.
func (f *format) withUnits(unpack func(*rtp.Packet) [][]byte, described string, kindOf func(header byte) (parameters, slice, key bool)) {
	var newest []byte
	for text := range strings.SplitSeq(described, ",") {
		if unit, _ := base64.RawStdEncoding.DecodeString(strings.TrimRight(text, "=")); len(unit) > 0 {
			newest = slices.Concat(newest, startCode, unit)
		}
	}
	f.unpack = func(p *rtp.Packet) (pieces [][]byte) {
		each := *p
		each.Marker = true // or the library would gather them itself, and refuse a picture of over 50 slices
		for _, unit := range unpack(&each) {
			pieces = append(pieces, startCode, unit)
		}
		return pieces
	}
	first := true
	f.finish = func(picture []byte) []byte {
		var own []byte
		for unit := range bytes.SplitSeq(picture, startCode) {
			if len(unit) == 0 {
				continue
			}
			switch parameters, slice, key := kindOf(unit[0]); {
			case parameters:
				own = slices.Concat(own, startCode, unit)
			case slice && bytes.Count(own, startCode) > 1:
				newest, first = own, false
				return picture
			case slice && (key || first):
				first = false
				return slices.Concat(newest, picture)
			case slice:
				return picture
			}
		}
		return nil
	}
}

func (f *format) sound(given parameters) {
	const alaw, mulaw, g726, g722, speex = 6, 7, 0x45, 0x28f, 0xa109
	switch f.Codec = unknownSound; f.Name {
	case "MPEG4-GENERIC":
		f.aac(given.config())
		f.unpack = many(&rtpmpeg4audio.Decoder{
			SizeLength: cmp.Or(given.number("sizelength"), 13), IndexLength: given.number("indexlength"), IndexDeltaLength: given.number("indexdeltalength"),
		})
	case "MP4A-LATM":
		f.latm(given.config())
	case "MPA":
		f.Codec, f.Rate, f.unpack = "A_MPEG/L3", 48_000, joined(many(&rtpmpeg1audio.Decoder{})) // whose frames tell their layer and their rate
	case "AC3":
		f.Codec, f.unpack, f.frameTime = "A_AC3", many(&rtpac3.Decoder{}), 1536*time.Second/time.Duration(f.clock)
	case "OPUS":
		f.Codec, f.Channels, f.Private = "A_OPUS", 2, []byte("OpusHead\x01\x02\x00\x00\x80\xbb\x00\x00\x00\x00\x00")
	case "L8":
		f.Codec, f.Bits = "A_PCM/INT/LIT", 8
	case "L16", "L24":
		f.Codec, f.Bits = "A_PCM/INT/BIG", numberIn(f.Name[1:])
	case "PCMA":
		f.wave(alaw, 8)
	case "PCMU":
		f.wave(mulaw, 8)
	case "G722":
		f.Rate = 16_000
		f.wave(g722, 4)
	case "SPEEX":
		f.wave(speex, 0)
	case "AAL2-G726-16", "AAL2-G726-24", "AAL2-G726-32", "AAL2-G726-40":
		f.wave(g726, numberIn(f.Name[len(f.Name)-2:])/8)
	case "G726-16", "G726-24", "G726-32", "G726-40":
		f.wave(g726, numberIn(f.Name[len(f.Name)-2:])/8)
		width := f.Bits
		f.unpack = func(p *rtp.Packet) [][]byte { return [][]byte{highestFirst(p.Payload, width)} }
	}
}

func joined(unpack func(*rtp.Packet) [][]byte) func(*rtp.Packet) [][]byte {
	return func(p *rtp.Packet) [][]byte { return [][]byte{slices.Concat(unpack(p)...)} }
}

func (f *format) aac(config []byte) {
	rate := f.Rate
	if parsed := (mpeg4audio.AudioSpecificConfig{}); parsed.Unmarshal(config) == nil && parsed.SampleRate > 0 {
		rate = parsed.SampleRate // which is half the clock's with SBR
	}
	f.Name, f.Codec, f.Private, f.frameTime = "AAC", "A_AAC", config, mpeg4audio.SamplesPerAccessUnit*time.Second/time.Duration(rate)
}

// latm has its config 15 bits into that of its multiplex, and each frame after its length, which is a sum of bytes up to one under 255.
func (f *format) latm(multiplex []byte) {
	var config []byte
	for i := 1; i+1 < len(multiplex); i++ {
		config = append(config, multiplex[i]<<7|multiplex[i+1]>>1)
	}
	f.aac(config)
	whole := one(&rtpfragmented.Decoder{})
	f.unpack = func(p *rtp.Packet) (frames [][]byte) {
		for rest, size := slices.Concat(whole(p)...), 0; len(rest) > 0; {
			last := rest[0] < 255
			if size, rest = size+int(rest[0]), rest[1:]; last && size <= len(rest) {
				frames, rest, size = append(frames, rest[:size]), rest[size:], 0
			}
		}
		return frames
	}
}

// wave is for a codec that Matroska knows only by its tag in a WAVEFORMATEX.
func (f *format) wave(tag uint16, bits int) {
	f.Codec, f.Bits = "A_MS/ACM", bits
	f.Private, _ = binary.Append(nil, binary.LittleEndian, struct { // which has a fixed size
		Tag, Channels      uint16
		Rate, ByteRate     uint32
		Align, Bits, Extra uint16
	}{tag, uint16(f.Channels), uint32(f.Rate), uint32(f.Rate * f.Channels * bits / 8), uint16(f.Channels), uint16(bits), 0})
}

// highestFirst repacks samples of some width that fill each byte from its lowest bit.
func highestFirst(packed []byte, width int) []byte {
	out := make([]byte, len(packed))
	for from := range len(packed) * 8 / width * width {
		to := from - from%width + width - 1 - from%width
		out[to/8] |= packed[from/8] >> (from % 8) & 1 << (7 - to%8)
	}
	return out
}
