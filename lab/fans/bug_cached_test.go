package fans

import (
	"syscall"
	"testing"

	"github.com/kestrel-fabric/kestrel/lab/knownbug"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// docs/video-in.md: after the loss of all origins, "replays that are in the caches play on". Both links have all of this one, at the lowest rung.
func TestBugAReplayThatIsInTheCachesPlaysWithNoOrigin(t *testing.T) {
	if knownbug.MayFail(t, "N-check-5") {
		return
	}
	h := fansOpen(t, fansSetup{links: 2})
	h.film("main")
	h.until(13)
	rig.Must(t, h.cutReplay("main", "goal", 10))
	h.wait(0.5)
	cached := h.fetchReplay("L0", "goal")
	h.keepCached("goal", "L0", "L1")
	h.signal(syscall.SIGSTOP, h.names('o')...)
	h.wait(3)
	p := h.phone("L0", "L1")
	p.tap("goal")
	h.wait(9)
	if cached == "" || h.fetchReplay("L0", "goal") != cached || h.fetchReplay("L1", "goal") != cached {
		t.Skip("the replay is not in the caches")
	}
	if longest, who := fansLongestStall([]*fansPhone{p}, 0, h.now()); longest > 1 {
		t.Errorf("it got %d parts of 50, and stalled: %s. It says %+v", len(p.history()[0].parts), who, p.Status())
	}
}
