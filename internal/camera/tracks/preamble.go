package tracks

import (
	"bytes"
	"cmp"
	"iter"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
)

// firstStreamID is where the start codes of a PES's own header begin.
const firstStreamID = 0xbc

// Colours are a picture's tags, by the numbers of ITU-T H.273. Those that it lacks are 0.
type Colours struct {
	FullRange                   bool
	Primaries, Transfer, Matrix uint8
}

// look is what a decoder is set up for.
type look struct {
	Colours
	progressive bool // no picture can be interlaced
}

var startCode = []byte{0, 0, 1}

func startCodeUnits(b []byte) iter.Seq[[]byte] {
	_, units, _ := bytes.Cut(b, startCode)
	return bytes.SplitSeq(units, startCode)
}

// readPreamble also tells whether a picture has begun whose first slice is yet to come.
func readPreamble(codec astits.StreamType, units iter.Seq[[]byte]) (said preamble, sliceDue bool) {
	for unit := range units {
		if len(unit) == 0 || unit[0] >= firstStreamID {
			continue
		}
		unitReaders[codec](unit, &said)
		if sliceDue = !said.sliced; !sliceDue {
			break
		}
	}
	return said, sliceDue
}

// preamble is what the NAL units of a picture say, up to its first slice.
type preamble struct {
	sps         *look // nil if it has none that can be read
	opens       bool  // it has one, so a decoder can begin
	transfer    uint8 // of an alternative transfer message, by which HLG is sent so that older screens show it too; or 0
	worth       int   // of the size in that
	sliced, key bool
	first       bool          // that slice begins the picture
	vui         *h264.SPS_VUI // of that SPS, if it is H.264's
	messages    []seiMessage
}

type seiMessage struct {
	kind int
	body []byte
}

// unitReaders each take in a NAL unit, or what follows a start code of MPEG-2, whose sequence header stands for the SPS.
var unitReaders = map[astits.StreamType]func(unit []byte, p *preamble){
	astits.StreamTypeMPEG2Video: func(unit []byte, p *preamble) {
		const picture, sequence, extension, displayWithColours = 0x00, 0xb3, 0xb5, 0x21
		if unit[0] == sequence && len(unit) > 3 {
			p.sps, p.opens, p.worth = new(look), true, Worth(int(unit[1])<<4|int(unit[2])>>4, int(unit[2]&0x0f)<<8|int(unit[3]))
		} else if unit[0] == extension && len(unit) > 4 && unit[1]&0xf1 == displayWithColours {
			p.sps = &look{Colours: Colours{false, unit[2], unit[3], unit[4]}}
		}
		p.sliced, p.first = unit[0] == picture, unit[0] == picture
	},
	astits.StreamTypeH264Video: func(unit []byte, p *preamble) {
		kind := h264.NALUType(unit[0] & 0x1f)
		if sps := new(h264.SPS); kind == h264.NALUTypeSPS && sps.Unmarshal(unit) == nil {
			v := cmp.Or(sps.VUI, &h264.SPS_VUI{})
			p.worth = Worth(sps.Width(), sps.Height())
			p.vui, p.sps = v, &look{Colours{v.VideoFullRangeFlag, v.ColourPrimaries, v.TransferCharacteristics, v.MatrixCoefficients}, sps.FrameMbsOnlyFlag && !v.PicStructPresentFlag}
		} else if kind == h264.NALUTypeSEI {
			p.readMessages(unit[1:])
		}
		p.opens = p.opens || kind == h264.NALUTypeSPS
		p.sliced, p.key = h264.NALUTypeNonIDR <= kind && kind <= h264.NALUTypeIDR, kind == h264.NALUTypeIDR
		p.first = p.sliced && len(unit) > 1 && unit[1] >= 0x80
	},
	astits.StreamTypeH265Video: func(unit []byte, p *preamble) {
		kind := h265.NALUType(unit[0] >> 1)
		if sps := new(h265.SPS); kind == h265.NALUType_SPS_NUT && sps.Unmarshal(unit) == nil {
			v := cmp.Or(sps.VUI, &h265.SPS_VUI{})
			p.worth = Worth(sps.Width(), sps.Height())
			p.sps = &look{Colours{v.VideoFullRangeFlag, v.ColourPrimaries, v.TransferCharacteristics, v.MatrixCoefficients}, !v.FieldSeqFlag && !v.FrameFieldInfoPresentFlag}
		} else if kind == h265.NALUType_PREFIX_SEI_NUT && len(unit) > 2 {
			p.readMessages(unit[2:])
		}
		p.opens = p.opens || kind == h265.NALUType_SPS_NUT
		p.sliced, p.key = kind < h265.NALUType_VPS_NUT, kind == h265.NALUType_IDR_W_RADL || kind == h265.NALUType_IDR_N_LP
		p.first = p.sliced && len(unit) > 2 && unit[2] >= 0x80
	},
}

// readMessages reads the body of an SEI unit. Each message has a type and a size, which are sums of bytes up to one under 255.
func (p *preamble) readMessages(body []byte) {
	const alternativeTransfer = 147
	body = h264.EmulationPreventionRemove(body)
	number := func() (sum int) {
		for more := true; more && len(body) > 0; body = body[1:] {
			sum, more = sum+int(body[0]), body[0] == 0xff
		}
		return sum
	}
	for len(body) > 0 {
		kind, size := number(), number()
		if size = min(size, len(body)); kind == alternativeTransfer && size > 0 {
			p.transfer = body[0]
		}
		p.messages, body = append(p.messages, seiMessage{kind, body[:size]}), body[size:]
	}
}
