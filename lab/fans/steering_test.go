package fans

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

//suite:test cores=4 takes=70s
func TestHlsJSPlaysThroughEveryHandover(t *testing.T) { handOverHlsJS(t, 0, 0) }

// A part is nearly always on its way, and would arrive before the new sender's first playlist.
//
//suite:test cores=4 takes=60s
func TestHlsJSDropsNoPartAsItChangesPathway(t *testing.T) {
	if said := handOverHlsJS(t, 0, media.PartTime*3/4); strings.Contains(said, "Dropping fragment") || strings.Count(said, "pathway link-") < 4 {
		t.Errorf("it dropped a part, or was not steered. It said:\n%s", said)
	}
}

//suite:test cores=4 takes=60s
func TestHlsJSPlaysThroughAHandoverWithLittleInHand(t *testing.T) {
	if knownbug.MayFail(t, "H19", "it stood for") {
		return
	}
	handOverHlsJS(t, 1, 0)
}

// handOverHlsJS stops the sender three times, and returns what the player said.
func handOverHlsJS(t *testing.T, liveDelay float64, slow time.Duration) string {
	h := fansOpen(t, fansSetup{liveDelay: liveDelay, edges: 4, links: 4, ladder: plan.Ladder{100, 180}, realVideo: true, edit: onL0})
	h.filmPattern()
	h.until(10)
	var order []string
	for _, e := range slices.Backward(h.told(0, "e0").Edges) {
		order = append(order, e.Name)
	}
	_, ticket, _ := h.newFan()
	h.launch("hls.js", "node", "testdata/watch.mjs", h.anyEdge(order...)+"/hls/"+ticket+"/main/index.m3u8", fmt.Sprint(slow.Milliseconds()))
	h.awaitFrames("hls.js", 90)
	for handover := range 3 {
		done := h.screen("hls.js")
		h.end(syscall.SIGTERM, h.senderOfL0())
		h.wait(8)
		if still, skipped := done(); still > 1 || skipped > 0 {
			t.Fatalf("at handover %d it stood for %.2f s and left out %.2f s. It said:\n%s", handover, still, skipped, h.said("hls.js"))
		}
	}
	return h.said("hls.js")
}
