package tracks

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"
	"time"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/kestrel-fabric/kestrel/internal/core/timeline"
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

func (o *outputs) markPicture(stamp time.Duration, codec astits.StreamType, units iter.Seq[[]byte]) {
	said, _ := readPreamble(codec, units)
	if at := o.times.filmed(codec, said, time.Now()); !at.IsZero() && o.Mark != nil {
		o.Mark(timeline.Mark{Stamp: stamp, Filmed: at})
	}
	if data := said.captions(); data != nil && o.Captions != nil {
		o.Captions(stamp, data)
	}
}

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

// markTag takes the body of a picture's tag of FLV, if that is H.264: its type, by how much it is shown later than it is decoded, and units.
func (o *outputs) markTag(decoded time.Duration, body []byte) {
	const avc, headerBytes, beforeSPS, lengthBytes = 7, 5, 6, 4
	if len(body) < headerBytes+beforeSPS || body[0]&0x8f != avc {
		return
	}
	units := countedUnits(body[headerBytes:], lengthBytes)
	if hasParameters(Picture, body) {
		sps := body[headerBytes+beforeSPS:]
		units = slices.Values([][]byte{cutUnit(&sps, 2)})
	}
	o.markPicture(decoded+shownLater(body), astits.StreamTypeH264Video, units)
}

func shownLater(body []byte) time.Duration {
	return time.Duration(int32(binary.BigEndian.Uint32(body[1:]))<<8>>8) * time.Millisecond
}

// filmed is zero if a picture states no time.
func (w *timeWatch) filmed(codec astits.StreamType, said preamble, now time.Time) (at time.Time) {
	if said.sps != nil {
		w.vui = said.vui
	}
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
