package tracks

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
)

// maxHeldBytes is more than the parameter sets and messages that come before a picture's first slice.
const maxHeldBytes = 64 * packetBytes

// colourWatch finds the pictures with which a track's colour tags change. ffmpeg's decoders keep the last tags when new parameters have
// none, so the track must start again there.
//
// It holds each picture's packets back up to its first slice. That adds no delay, since nothing can be decoded sooner.
type colourWatch struct {
	holding          bool
	packets, payload []byte
	tags             string // empty until parameters have come
}

// take returns the packets that are to be passed on now, and whether they begin with other tags than those before.
func (w *colourWatch) take(codec astits.StreamType, p packet) (packets []byte, changed bool) {
	read := unitReaders[codec]
	if read == nil || !w.holding && !p.startsUnit() {
		return p, false
	}
	if !w.holding {
		w.holding, w.packets, w.payload = true, w.packets[:0], w.payload[:0]
	}
	w.packets, w.payload = append(w.packets, p...), append(w.payload, p.payload()...)
	tags, sliceDue := w.tags, false
	for _, unit := range bytes.Split(w.payload, []byte{0, 0, 1})[1:] {
		if len(unit) == 0 || unit[0]&0x80 != 0 { // as in the header of the PES
			continue
		}
		if sliceDue = !read(unit, &tags); !sliceDue {
			break
		}
	}
	if sliceDue && len(w.packets) < maxHeldBytes {
		return nil, false
	}
	changed = w.tags != "" && tags != w.tags
	w.holding, w.tags = false, tags
	return w.packets, changed
}

// unitReaders each tell whether a NAL unit is a slice. If it is an SPS, they set its tags.
var unitReaders = map[astits.StreamType]func(unit []byte, tags *string) (slice bool){
	astits.StreamTypeH264Video: func(unit []byte, tags *string) bool {
		kind := h264.NALUType(unit[0] & 0x1f)
		if sps := new(h264.SPS); kind == h264.NALUTypeSPS && sps.Unmarshal(unit) == nil {
			v := cmp.Or(sps.VUI, &h264.SPS_VUI{})
			*tags = fmt.Sprint(v.VideoFullRangeFlag, v.ColourPrimaries, v.TransferCharacteristics, v.MatrixCoefficients)
		}
		return h264.NALUTypeNonIDR <= kind && kind <= h264.NALUTypeIDR
	},
	astits.StreamTypeH265Video: func(unit []byte, tags *string) bool {
		kind := h265.NALUType(unit[0] >> 1)
		if sps := new(h265.SPS); kind == h265.NALUType_SPS_NUT && sps.Unmarshal(unit) == nil {
			v := cmp.Or(sps.VUI, &h265.SPS_VUI{})
			*tags = fmt.Sprint(v.VideoFullRangeFlag, v.ColourPrimaries, v.TransferCharacteristics, v.MatrixCoefficients)
		}
		return kind < h265.NALUType_VPS_NUT
	},
}
