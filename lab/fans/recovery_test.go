package fans

import (
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/node"
)

// docs/protocol.md: a live viewing that has fallen behind moves on, or catches up within about 20 s. These links are full, so no phone gets
// more than its bitrate.
func TestBugLiveViewingsReturnToTheCameraAfterTheEncodersBacklog(t *testing.T) {
	h := fansOpen(t, fansSetup{links: 2})
	h.film("main")
	h.wait(0.7)
	h.film("side")
	h.until(5)
	fans := h.seat(20, "main", "side")
	h.until(16)
	mend := h.cut([]string{node.EncoderFolder}, h.names('o'))
	h.wait(9)
	mend()
	h.wait(22)
	for _, p := range fans {
		parts := p.history()[0].parts
		if last := parts[len(parts)-1]; last.plays-h.filmedAt(last.source) > 5.6 {
			t.Errorf("22 s after the pictures returned, %s is %.1f s behind the camera", p.name, last.plays-h.filmedAt(last.source))
		}
	}
}
