package fans

import (
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// One origin is cut off for some seconds. As it returns, fans seek to what was filmed meanwhile, all of which the other has.
//
//suite:test cores=1.3
func TestASeekIsNotMovedByAGapThatOnlyOneOriginHas(t *testing.T) {
	h := fansOpen(t, fansSetup{links: 2})
	h.film("main")
	h.until(4)
	fans := h.seat(24, "main")
	h.until(7)
	others := slices.Concat(h.names('L'), []string{"o0", node.EncoderFolder})
	mendIn := h.cut(others, []string{"o1"})
	h.cut([]string{"o1"}, others) // so that it cannot fill its gap
	h.wait(5.7)
	cue := fans[0].Showing()
	h.wait(2)
	mendIn()
	h.cut([]string{node.EncoderFolder}, []string{"o0"}) // so that o1 is the first to have the next segment
	h.cut([]string{"o0"}, []string{"o1"})
	h.wait(0.3)
	for _, p := range fans {
		p.seek("main", viewer.Cue{Take: cue.Take, At: cue.At}, 0)
		h.wait(0.23)
	}
	h.wait(2)
	for _, p := range fans {
		h.judgeSeek(p, p.history()[1])
	}
	h.verdict("P20")
}
