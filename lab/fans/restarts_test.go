package fans

import (
	"syscall"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// fansLastPart is when a phone was last given video, and which run of the encoder had filmed it.
func fansLastPart(p *fansPhone) (came float64, run int) {
	all := p.history()
	if parts := all[len(all)-1].parts; len(parts) > 0 {
		return parts[len(parts)-1].came, parts[len(parts)-1].source.run
	}
	return 0, 0
}

// journal/media-source.md: "When a camera's encoder restarts, the page, the library and the gateway go on with the new take by themselves."
// docs/protocol.md: "A camera that is watched by its short name never ends."
func TestALiveViewingOutlastsARestartOfOriginsAndEncoder(t *testing.T) {
	h := fansOpen(t, fansSetup{links: 2})
	camera := h.film("main")
	h.until(5)
	fans := append(h.seat(2, "main"), h.gateway("main", "L0", "L1"))
	h.until(12)

	camera.stop()
	h.kill("o0", "o1")
	h.start("o0", "o1")
	h.until(18)
	h.film("main")
	h.until(28)

	for _, p := range fans {
		if came, run := fansLastPart(p); run != 2 {
			t.Errorf("%s has had no video since %.1f s, though the camera has been back since 18 s. It said that the viewing had ended at %.1f s",
				p.name, came, p.history()[0].end)
		}
	}
}

// fansRewindAcross has a fan rewind by 12 s, then loses some of the footage that lies ahead of it, and returns its longest stall
// after all is well again.
func fansRewindAcross(t *testing.T, fault func(*fansHall)) (longest float64, who string) {
	h := fansOpen(t, fansSetup{links: 2})
	h.film("main")
	h.until(13)
	fans := h.seat(1, "main")
	h.until(16)
	fans[0].rewind(12, viewer.FullSpeed)
	h.until(18)
	fault(h)
	well := h.now() + 3
	h.until(46)
	return fansLongestStall(fans, well, h.now())
}

// Promise 5. The links are idle and well, and the footage after the hole is at the origins.
func TestARewoundViewingPlaysOnPastLostFootage(t *testing.T) {
	for name, fault := range map[string]func(*fansHall){
		"both origins restart": func(h *fansHall) {
			h.kill("o0", "o1")
			h.start("o0", "o1")
		},
		"the encoder is cut off": func(h *fansHall) {
			defer h.cut([]string{node.EncoderFolder}, h.names('o'))()
			h.wait(9)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if longest, who := fansRewindAcross(t, fault); longest > 1.5 {
				t.Errorf("a fan who had rewound stalled for %.1f s after all was well again: %s", longest, who)
			}
		})
	}
}

// journal/promise-list.md: an encoder's restart "stalls that feed's fans for up to about 3 s".
func TestAnEncodersRestartStallsFansForAboutThreeSecondsAtMost(t *testing.T) {
	h := fansOpen(t, fansSetup{links: 2})
	camera := h.film("main")
	h.until(5)
	fans := h.seat(4, "main")
	for _, at := range []float64{12, 24.7, 37.4} {
		h.until(at)
		camera.stop()
		h.wait(1)
		camera = h.film("main")
		h.wait(9)
		longest, who := fansLongestStall(fans, at, h.now())
		if h.note("the longest stall was %.2f s", longest); longest > 3.3 {
			t.Errorf("the encoder was away for 1 s, and fans stalled for %.1f s: %s", longest, who)
		}
	}
}

// journal/seeking.md: a live viewing that has nothing to play, and "is more than a segment behind where a new viewing would start",
// goes there. Each gateway is one phone in a process of its own.
//
//suite:test cores=1.3
func TestAPhoneThatWasStoppedReturnsToTheCamera(t *testing.T) {
	h := fansOpen(t, fansSetup{links: 2})
	h.film("main")
	h.until(5)
	var phones []*fansPhone
	for range 3 {
		phones = append(phones, h.gateway("main", "L0", "L1"))
	}
	h.until(13)
	for _, p := range phones {
		h.signal(syscall.SIGSTOP, p.name)
		h.wait(0.7)
	}
	h.until(25)
	for _, p := range phones {
		h.signal(syscall.SIGCONT, p.name)
		h.wait(0.7)
	}
	h.until(35)
	for _, p := range phones {
		parts := p.history()[0].parts
		if last := parts[len(parts)-1]; last.came-h.filmedAt(last.source) > 4.5 {
			t.Errorf("%s was stopped for 12 s, and 9 s later is still given each picture %.1f s after it was filmed", p.name, last.came-h.filmedAt(last.source))
		}
	}
}
