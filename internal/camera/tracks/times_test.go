package tracks

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

func packed(digits string) (b []byte) {
	for i, digit := range strings.ReplaceAll(digits, " ", "") {
		if i%8 == 0 {
			b = append(b, 0)
		}
		b[i/8] |= byte(digit-'0') << (7 - i%8)
	}
	return b
}

func TestATimeCodeIsTheNearestSuchTimeOfDay(t *testing.T) {
	const time235958 = " 111010 111011 10111"
	now := time.Date(2027, time.March, 1, 0, 0, 1, 0, time.UTC)
	plain, buffered := &h264.SPS_VUI{PicStructPresentFlag: true}, &h264.SPS_VUI{PicStructPresentFlag: true, NalHRD: &h264.SPS_HRD{CpbRemovalDelayLengthMinus1: 3}}
	for name, c := range map[string]struct {
		vui    *h264.SPS_VUI // nil for HEVC
		bits   string
		stated bool
	}{
		"H.264":              {plain, "0000 1 00 1 00000 1 0 0 00000000" + time235958, true},
		"H.264 with buffers": {buffered, "1111 1 0000 1 00 1 00000 1 0 0 00000000" + time235958, true},
		"HEVC":               {nil, "01 1 1 00000 1 0 0 000000000" + time235958, true},
		"a later frame":      {plain, "0000 1 00 1 00000 1 0 0 00000001" + time235958, false},
		"no clock":           {plain, "0000 0 111", false},
	} {
		codec, unit := astits.StreamTypeH264Video, []byte{6, pictureTiming}
		if c.vui == nil {
			codec, unit = astits.StreamTypeH265Video, []byte{39 << 1, 1, timeCode}
		}
		body, w := packed(c.bits), timeWatch{c.vui}
		said, _ := readPreamble(codec, slices.Values([][]byte{slices.Concat(unit, []byte{byte(len(body))}, body, []byte{0x80})}))
		got := w.filmed(codec, said, now)
		if c.stated && !got.Equal(now.Add(-3*time.Second)) || !c.stated && !got.IsZero() {
			t.Errorf("%s states %v", name, got)
		}
	}
}
