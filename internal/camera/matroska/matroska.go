// Package matroska writes the container in which ffmpeg is given packets with their stamps. It can hold any codec, and each packet is whole
// as soon as it is written.
package matroska

import (
	"encoding/binary"
	"io"
	"math"
	"slices"
	"strings"
	"time"
)

// The Codecs whose pictures have start codes, and their own parameters.
const (
	H264  = "V_MPEG4/ISO/AVC"
	HEVC  = "V_MPEGH/ISO/HEVC"
	MPEG2 = "V_MPEG2"
)

// The elements with which a file and its segment begin.
const (
	EBML    = "\x1a\x45\xdf\xa3"
	Segment = "\x18\x53\x80\x67"
)

// The elements of Matroska (RFC 9559) that a live stream needs.
const (
	idDocType           = "\x42\x82"
	idInfo              = "\x15\x49\xa9\x66"
	idTimestampScale    = "\x2a\xd7\xb1"
	idTracks            = "\x16\x54\xae\x6b"
	idTrackEntry        = "\xae"
	idTrackNumber       = "\xd7"
	idTrackType         = "\x83"
	idCodecID           = "\x86"
	idCodecPrivate      = "\x63\xa2"
	idDefaultDuration   = "\x23\xe3\x83"
	idVideo             = "\xe0"
	idPixelWidth        = "\xb0"
	idPixelHeight       = "\xba"
	idFourCC            = "\x2e\xb5\x24"
	idAudio             = "\xe1"
	idSamplingFrequency = "\xb5"
	idChannels          = "\x9f"
	idBitDepth          = "\x62\x64"
	idCluster           = "\x1f\x43\xb6\x75"
	idTimestamp         = "\xe7"
	idSimpleBlock       = "\xa3"
	unknownSize         = "\xff"
)

// Track describes one. All but its Codec, which is Matroska's name, may be left out if the packets tell it.
type Track struct {
	Codec   string
	Private []byte // what the decoder is set up with
	// Of pictures:
	Step          time.Duration
	Width, Height int
	FourCC        string
	// Of sound:
	Rate, Channels, Bits int
}

// IsPicture is false for sound.
func (t Track) IsPicture() bool { return strings.HasPrefix(t.Codec, "V_") }

// Writer writes a live stream.
type Writer struct{ To io.Writer }

// Begin writes the header.
func (w Writer) Begin(tracks ...Track) error {
	const videoType, audioType = 1, 2
	var entries [][]byte
	for i, t := range tracks {
		kind := slices.Concat(number(idTrackType, audioType),
			element(idAudio, number(idSamplingFrequency, math.Float64bits(float64(t.Rate))), number(idChannels, t.Channels), number(idBitDepth, t.Bits)))
		if t.IsPicture() {
			kind = slices.Concat(number(idTrackType, videoType), number(idDefaultDuration, t.Step),
				element(idVideo, number(idPixelWidth, t.Width), number(idPixelHeight, t.Height), element(idFourCC, []byte(t.FourCC))))
		}
		entries = append(entries, element(idTrackEntry, number(idTrackNumber, i+1), element(idCodecID, []byte(t.Codec)), element(idCodecPrivate, t.Private), kind))
	}
	_, err := w.To.Write(slices.Concat(
		element(EBML, element(idDocType, []byte("matroska"))),
		[]byte(Segment+unknownSize),
		element(idInfo, number(idTimestampScale, time.Microsecond)),
		element(idTracks, entries...)))
	return err
}

// Block writes a packet of the track at an index, as a cluster of its own and without copying its bytes. Its stamp must not be negative.
func (w Writer) Block(track int, stamp time.Duration, key bool, packet []byte) error {
	start := []byte{0x80 | byte(track+1), 0, 0, 0}
	if key {
		start[3] = 0x80
	}
	start = slices.Concat(number(idTimestamp, stamp/time.Microsecond), head(idSimpleBlock, len(start)+len(packet)), start)
	if _, err := w.To.Write(append(head(idCluster, len(start)+len(packet)), start...)); err != nil {
		return err
	}
	_, err := w.To.Write(packet)
	return err
}

func head(id string, size int) []byte {
	const eightBytesLong = 1 << 56
	return binary.BigEndian.AppendUint64([]byte(id), eightBytesLong|uint64(size))
}

func element(id string, contents ...[]byte) []byte {
	body := slices.Concat(contents...)
	return append(head(id, len(body)), body...)
}

func number[N int | uint64 | time.Duration](id string, n N) []byte {
	return element(id, binary.BigEndian.AppendUint64(nil, uint64(n)))
}
