package fans

import (
	"slices"
	"syscall"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

func TestBugHlsJSPlaysThroughEveryHandover(t *testing.T) {
	if knownbug.MayFail(t, "H19") {
		return
	}
	h := fansOpen(t, fansSetup{edges: 4, links: 4, ladder: plan.Ladder{100, 180}, realVideo: true, edit: onL0})
	h.filmPattern()
	h.until(10)
	var order []string
	for _, e := range slices.Backward(h.told(0, "e0").Edges) {
		order = append(order, e.Name)
	}
	_, ticket, _ := h.newFan()
	h.launch("hls.js", "node", "testdata/watch.mjs", h.anyEdge(order...)+"/hls/"+ticket+"/main/index.m3u8")
	h.awaitFrames("hls.js", 90)
	for handover := range 3 {
		done := h.screen("hls.js")
		h.end(syscall.SIGTERM, h.senderOfL0())
		h.wait(8)
		if still, skipped := done(); still > 1 || skipped > 0 {
			t.Fatalf("at handover %d it stood for %.2f s and left out %.2f s. It said:\n%s", handover, still, skipped, h.said("hls.js"))
		}
	}
}
