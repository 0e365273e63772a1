package fans

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// docs/protocol.md: a live viewing that has fallen behind moves on, or catches up within about 20 s. These links are full, so no phone gets
// more than its bitrate.
func TestLiveViewingsReturnToTheCameraAfterTheEncodersBacklog(t *testing.T) {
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

// Such fans start on the newest picture, so they have little in hand, however well they are served.
func TestFansWhoWaitedForTheCameraClimbAgainAfterAnOutageOfTheControllers(t *testing.T) {
	t.Parallel()
	h := fansOpen(t, fansSetup{links: 2})
	phones := h.seat(4, "main")
	h.film("main")
	h.wait(4)
	h.signal(syscall.SIGSTOP, h.names('c')...)
	h.wait(4)
	h.signal(syscall.SIGCONT, h.names('c')...)
	resumed := h.now()
	rig.Eventually(t, func() error {
		for _, p := range phones {
			parts := p.history()[0].parts
			if last := parts[len(parts)-1]; last.requested < resumed || last.Ref.Rung < h.ladder.Top()-1 {
				return fmt.Errorf("on empty links, %s plays %s", p.name, lastSegments(p.history()[0]))
			}
		}
		return nil
	})
}
