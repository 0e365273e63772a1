package cmaf

import (
	"bytes"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
)

// ParametersFragment is a fragment whose one sample is the header's SPS and PPS. It states no time, so it follows on whatever came before it.
func (h *Header) ParametersFragment() ([]byte, error) {
	units, err := h264.AVCC(h.parameters).Marshal()
	if err != nil {
		return nil, err
	}
	fragment, err := Chunk(0, &fmp4.PartTrack{ID: h.video, Samples: []*fmp4.Sample{{IsNonSyncSample: true, Payload: units}}})
	return bytes.Replace(fragment, []byte("tfdt"), []byte("free"), 1), err
}
