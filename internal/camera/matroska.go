package camera

import (
	"encoding/binary"
	"io"
	"math"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/decode"
	"github.com/kestrel-fabric/kestrel/internal/core/timeline"
)

// The elements of Matroska (RFC 9559) that a live stream of raw frames needs.
const (
	idEBML              = "\x1a\x45\xdf\xa3"
	idDocType           = "\x42\x82"
	idSegment           = "\x18\x53\x80\x67"
	idInfo              = "\x15\x49\xa9\x66"
	idTimestampScale    = "\x2a\xd7\xb1"
	idTracks            = "\x16\x54\xae\x6b"
	idTrackEntry        = "\xae"
	idTrackNumber       = "\xd7"
	idTrackType         = "\x83"
	idCodecID           = "\x86"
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

// matroska takes raw pictures and sound to the encoder in one stream. With a pipe for each, ffmpeg would leave pictures
// unread while it waited for sound.
type matroska struct {
	to              io.Writer
	rate            fps
	frames, samples int // written so far
}

func (m *matroska) begin(size decode.Size) error {
	const videoType, audioType = 1, 2
	_, err := m.to.Write(slices.Concat(
		element(idEBML, element(idDocType, []byte("matroska"))),
		[]byte(idSegment+unknownSize),
		element(idInfo, number(idTimestampScale, time.Microsecond)),
		element(idTracks,
			element(idTrackEntry, number(idTrackNumber, videoTrack), number(idTrackType, videoType), element(idCodecID, []byte("V_UNCOMPRESSED")),
				number(idDefaultDuration, m.rate.timeOf(1)),
				element(idVideo, number(idPixelWidth, size.Width), number(idPixelHeight, size.Height), element(idFourCC, []byte("I420")))),
			element(idTrackEntry, number(idTrackNumber, soundTrack), number(idTrackType, audioType), element(idCodecID, []byte("A_PCM/INT/LIT")),
				element(idAudio, number(idSamplingFrequency, math.Float64bits(soundRate)), number(idChannels, 2), number(idBitDepth, 16))))))
	return err
}

func (m *matroska) picture(raw []byte) error {
	m.frames++
	return m.block(videoTrack, (m.frames-1)*1e6/int(m.rate), raw)
}

func (m *matroska) sound(raw []byte) error {
	if len(raw) == 0 {
		return nil
	}
	first := m.samples
	m.samples += len(raw) / timeline.SampleBytes
	return m.block(soundTrack, first*1e6/soundRate, raw)
}

// block writes a cluster of one block, without copying its bytes.
func (m *matroska) block(track byte, microseconds int, raw []byte) error {
	const keyFrame = 0x80
	start := []byte{0x80 | track, 0, 0, keyFrame}
	start = slices.Concat(number(idTimestamp, microseconds), head(idSimpleBlock, len(start)+len(raw)), start)
	if _, err := m.to.Write(append(head(idCluster, len(start)+len(raw)), start...)); err != nil {
		return err
	}
	_, err := m.to.Write(raw)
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
