package tracks

import (
	"bytes"
	"cmp"
	"iter"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
)

// maxHeldBytes is more than the parameter sets and messages that come before a picture's first slice.
const maxHeldBytes = 64 * packetBytes

// firstStreamID is where the start codes of a PES's own header begin.
const firstStreamID = 0xbc

// Colours are a picture's tags, by the numbers of ITU-T H.273. Those that it lacks are 0.
type Colours struct {
	FullRange                   bool
	Primaries, Transfer, Matrix uint8
}

// told is what a track has said of its colours so far.
type told struct {
	sps      *Colours // nil until one has come
	transfer uint8    // as in a preamble
}

func (t *told) hear(said preamble) {
	if said.sps != nil && (said.key || t.sps == nil || *said.sps != *t.sps) {
		t.sps, t.transfer = said.sps, said.transfer
	}
}

func (t *told) colours() Colours {
	c := *t.sps
	c.Transfer = cmp.Or(t.transfer, c.Transfer)
	return c
}

// colourWatch finds the pictures with which a track's colour tags change. ffmpeg's decoders keep the last tags when new parameters have
// none, so the track must start again there.
//
// It holds each picture's packets back up to its first slice. That adds no delay, since nothing can be decoded sooner.
type colourWatch struct {
	holding          bool
	packets, payload []byte
	told
}

// take returns the packets that are to be passed on now, and whether they begin with other tags than those before.
func (w *colourWatch) take(codec astits.StreamType, p packet) (packets []byte, changed bool) {
	if unitReaders[codec] == nil || !w.holding && !p.startsUnit() {
		return p, false
	}
	if !w.holding {
		w.holding, w.packets, w.payload = true, w.packets[:0], w.payload[:0]
	}
	w.packets, w.payload = append(w.packets, p...), append(w.payload, p.payload()...)
	said, sliceDue := readPreamble(codec, startCodeUnits(w.payload))
	if sliceDue && len(w.packets) < maxHeldBytes {
		return nil, false
	}
	before := w.told
	w.holding = false
	w.hear(said)
	return w.packets, before.sps != nil && w.colours() != before.colours()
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
	sps         *Colours // nil if it has none
	transfer    uint8    // of an alternative transfer message, by which HLG is sent so that older screens show it too; or 0
	sliced, key bool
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
		if unit[0] == sequence {
			p.sps = new(Colours)
		} else if unit[0] == extension && len(unit) > 4 && unit[1]&0xf1 == displayWithColours {
			p.sps = &Colours{false, unit[2], unit[3], unit[4]}
		}
		p.sliced = unit[0] == picture
	},
	astits.StreamTypeH264Video: func(unit []byte, p *preamble) {
		kind := h264.NALUType(unit[0] & 0x1f)
		if sps := new(h264.SPS); kind == h264.NALUTypeSPS && sps.Unmarshal(unit) == nil {
			v := cmp.Or(sps.VUI, &h264.SPS_VUI{})
			p.vui, p.sps = v, &Colours{v.VideoFullRangeFlag, v.ColourPrimaries, v.TransferCharacteristics, v.MatrixCoefficients}
		} else if kind == h264.NALUTypeSEI {
			p.readMessages(unit[1:])
		}
		p.sliced, p.key = h264.NALUTypeNonIDR <= kind && kind <= h264.NALUTypeIDR, kind == h264.NALUTypeIDR
	},
	astits.StreamTypeH265Video: func(unit []byte, p *preamble) {
		kind := h265.NALUType(unit[0] >> 1)
		if sps := new(h265.SPS); kind == h265.NALUType_SPS_NUT && sps.Unmarshal(unit) == nil {
			v := cmp.Or(sps.VUI, &h265.SPS_VUI{})
			p.sps = &Colours{v.VideoFullRangeFlag, v.ColourPrimaries, v.TransferCharacteristics, v.MatrixCoefficients}
		} else if kind == h265.NALUType_PREFIX_SEI_NUT && len(unit) > 2 {
			p.readMessages(unit[2:])
		}
		p.sliced, p.key = kind < h265.NALUType_VPS_NUT, kind == h265.NALUType_IDR_W_RADL || kind == h265.NALUType_IDR_N_LP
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
