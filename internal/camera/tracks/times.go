package tracks

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

// The SEI messages in which a picture may state its time of day.
const (
	pictureTiming = 1   // H.264's has a time code
	unregistered  = 5   // MISB ST 0604 has microseconds of Unix time in one
	timeCode      = 136 // HEVC's
)

// misbNames open such a message, in H.264 and in HEVC.
var misbNames = []string{"MISPmicrosectime", "\xa8\x68\x7d\xd4\xd7\x59\x37\x58\xa5\xce\xf0\x33\x8a\x95\x45\xf1"}

// timeWatch reads when a track's pictures say that they were filmed.
type timeWatch struct{ vui *h264.SPS_VUI }

// captions is the cc_data of ATSC A/53, or nil.
func (p preamble) captions() (data []byte) {
	const registered, atsc = 4, "\xb5\x00\x31GA94\x03"
	for _, m := range p.messages {
		if rest, ok := bytes.CutPrefix(m.body, []byte(atsc)); ok && m.kind == registered && len(rest) > 2 {
			data = append(data, rest[2:][:min(3*int(rest[0]&0x1f), (len(rest)-2)/3*3)]...)
		}
	}
	return data
}

// filmed is zero if a picture states no time.
func (w *timeWatch) filmed(codec astits.StreamType, said preamble, now time.Time) (at time.Time) {
	for _, m := range said.messages {
		switch {
		case m.kind == unregistered && len(m.body) >= 28 && (bytes.HasPrefix(m.body, []byte(misbNames[0])) || bytes.HasPrefix(m.body, []byte(misbNames[1]))):
			t := m.body[17:] // after a status, with a filler after each two bytes
			return time.UnixMicro(int64(binary.BigEndian.Uint64([]byte{t[0], t[1], t[3], t[4], t[6], t[7], t[9], t[10]})))
		case m.kind == pictureTiming && w.vui != nil && w.vui.PicStructPresentFlag:
			const structBits = 4
			at = readTimeCode(m.body, delayBits(w.vui)+structBits, 2, 8, now)
		case m.kind == timeCode && codec == astits.StreamTypeH265Video:
			const countBits = 2
			at = readTimeCode(m.body, countBits, 0, 9, now)
		}
	}
	return at
}

// delayBits is how many bits of a timing message are about buffers.
func delayBits(vui *h264.SPS_VUI) int {
	for _, hrd := range []*h264.SPS_HRD{vui.NalHRD, vui.VclHRD} {
		if hrd != nil {
			return int(hrd.CpbRemovalDelayLengthMinus1) + int(hrd.DpbOutputDelayLengthMinus1) + 2
		}
	}
	return 0
}

// readTimeCode takes only the first frame of each second, since encoders disagree on how the others count. A time code has no date and no
// zone, so it is the nearest such time of day, in UTC or in this machine's zone.
func readTimeCode(body []byte, pos, scanBits, frameBits int, now time.Time) (nearest time.Time) {
	const countingBits, flagBits = 1 + 5, 2
	if bits.HasSpace(body, pos, 1+scanBits+countingBits+1+flagBits+frameBits+6+6+5) != nil {
		return time.Time{}
	}
	read := func(skip, n int) int {
		pos += skip
		return int(bits.ReadBitsUnsafe(body, &pos, n))
	}
	present, full, frame, second, minute, hour := read(0, 1), read(scanBits+countingBits, 1), read(flagBits, frameBits), read(0, 6), read(0, 6), read(0, 5)
	if present == 0 || full == 0 || frame != 0 {
		return time.Time{}
	}
	for _, zone := range []*time.Location{time.UTC, time.Local} {
		year, month, today := now.In(zone).Date()
		for day := today - 1; day <= today+1; day++ {
			if at := time.Date(year, month, day, hour, minute, second, 0, zone); at.Sub(now).Abs() < nearest.Sub(now).Abs() {
				nearest = at
			}
		}
	}
	return nearest
}
