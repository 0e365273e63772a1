package fans

import (
	"net/http"
	"slices"
	"syscall"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// docs/protocol.md: a live viewing that has fallen behind moves on, or catches up within about 20 s. These links are full, so no phone gets
// more than its bitrate.
func TestBugLiveViewingsReturnToTheCameraAfterTheEncodersBacklog(t *testing.T) {
	if knownbug.MayFail(t, "N-check-1") {
		return
	}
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

// A stock player has one link, and must play again as soon as that link's backhaul is well, however often it has failed.
func TestBugAStockPlayerPlaysOnceItsLinkHearsTheOriginsAgain(t *testing.T) {
	if knownbug.Fails(t, "N-check-2") {
		return
	}
	h := fansOpen(t, fansSetup{links: 3})
	h.film("main")
	h.until(5)
	player := h.stock("L0", "main", "granted", true)
	h.until(8)
	for range 3 {
		mend := h.cut([]string{"L0"}, slices.Concat(h.names('o'), h.names('L')))
		h.wait(8)
		mend()
		h.wait(7)
	}
	if !slices.ContainsFunc(player.history(), func(a fansAnswer) bool { return !a.playlist && a.status == http.StatusOK && a.came > h.now()-2 }) {
		t.Error("its link has been well for 7 s, and the player has had no video in the last two")
	}
}

// docs/video-in.md: "An origin that starts carries live video within a second, whatever its disk and its peers do."
func TestBugAnOriginCarriesLiveVideoWithinASecondThoughItsPeerHangs(t *testing.T) {
	if knownbug.MayFail(t, "N-check-3") {
		return
	}
	h := fansOpen(t, fansSetup{links: 2})
	h.film("main")
	h.until(5)
	h.seat(2, "main")
	h.kill("o0")
	h.wait(1)
	h.signal(syscall.SIGSTOP, "o1")
	h.startOriginAlone("o0")
	h.verdict("P64")
}
