package fans

import (
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// docs/replays.md: withdrawing a camera drops its footage.
func TestAWithdrawnCamerasFootageDoesNotComeBack(t *testing.T) {
	h := fansOpen(t, fansSetup{links: 2})
	began := h.now()
	h.film("main")
	h.until(began + 7.7) // late in a segment
	asked := h.now()
	rig.Must(t, h.withdraw("main"))
	h.wait(6)

	feeds, err := h.feeds(h.web(nil), "L0")
	if rig.Must(t, err); len(feeds) != 1 {
		t.Fatalf("the camera has not returned: %v", feeds)
	}
	p := h.phone("L0", "L1")
	p.seek("main", viewer.Cue{Take: feeds[0].Take}, 0) // as far back as the scrubber goes
	h.wait(2)
	var oldest float64
	for _, part := range p.history()[0].parts {
		oldest = max(oldest, asked-h.filmedAt(part.source))
	}
	_, ticket, from := h.newFan()
	address := h.url("L0") + "/hls/" + ticket + "/main/0/index.m3u8"
	_, text, err := fansGet(h.ctx, h.web(from), address)
	rig.Must(t, err)
	for _, segment := range fansParsePlaylist(address, text).segments {
		if _, video, _ := fansGet(h.ctx, h.web(from), segment); strings.Contains(video, fansTag) {
			source, _, _ := fansSourceOf([]byte(video))
			oldest = max(oldest, asked-h.filmedAt(source))
		}
	}
	if oldest > 0.5 {
		t.Errorf("6 s after the withdrawal was confirmed, fans are given pictures that were filmed %.1f s before it was asked for", oldest)
	}
}
