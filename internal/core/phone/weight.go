package phone

import (
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// nominal is the weight of a segment that is as long as its bitrate says.
const nominal = 100

// weight is the real length of a viewing's newest segment, in percent of its nominal one. A scene lasts for several segments, so
// the next is taken to be as heavy. It is never taken to be light, since a light scene ends without warning.
type weight int

// see goes by a signed header. One near the end of a segment has come by the time that the next one's rung is chosen.
func (w *weight) see(h *media.Header, ladder plan.Ladder) {
	if h.Index < media.Parts-1-fewParts || h.Bytes == 0 || int(h.Ref.Rung) >= len(ladder) {
		return
	}
	bitrate := ladder[h.Ref.Rung]
	usual := media.UsualBytes(bitrate, 0, media.AllSlices) + h.Index*media.UsualBytes(bitrate, 1, media.AllSlices)
	*w = weight(nominal * (h.Offset + h.Bytes) / max(usual, 1))
}

// of is what a nominal rate really comes to.
func (w weight) of(rate plan.Kbps) plan.Kbps { return rate * plan.Kbps(max(w, nominal)) / nominal }
