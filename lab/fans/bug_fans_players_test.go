package fans

import (
	"net/http"
	"syscall"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// Promise 4, which docs/players.md gives to stock players too: with no controller "the link finishes the segment that the player
// is in", and then sends the lowest rung.
func TestBugAStockPlayersSegmentIsFinishedWhenTheControllersGo(t *testing.T) {
	h := fansOpen(t, fansSetup{links: 2})
	h.film("main")
	h.until(5)
	h.seat(16, "main")
	var players []*fansStock
	for _, link := range []string{"L0", "L1", "L0", "L1", "L0", "L1"} {
		players = append(players, h.stock(link, "main", "granted", false))
		h.wait(0.3)
	}
	for _, at := range []float64{18, 34.7} {
		h.until(at)
		h.signal(syscall.SIGSTOP, h.names('c')...)
		h.wait(9)
		h.signal(syscall.SIGCONT, h.names('c')...)
	}
	for _, s := range players {
		for _, a := range s.history() {
			if !a.playlist && (a.status != http.StatusOK || a.came-a.asked > 5.5) {
				t.Errorf("%s asked for a listed segment at %.1f s, and after %.1f s had the status %d (0 is a body that was cut off)", s.name, a.asked, a.came-a.asked, a.status)
			}
		}
	}
}

// docs/protocol.md: a live viewing that has nothing to play, and "is more than a segment behind where a new viewing would start",
// goes there. Each gateway is one phone in a process of its own.
func TestBugAPhoneThatWasStoppedReturnsToTheCamera(t *testing.T) {
	if knownbug.MayFail(t, "H15") {
		return
	}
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

// docs/players.md: "Any HLS player" can watch through the gateway. A player waits for numbers that it has not passed.
func TestBugAGatewaysPlayerGoesOnAfterAPause(t *testing.T) {
	if knownbug.MayFail(t, "H14") {
		return
	}
	h := fansOpen(t, fansSetup{links: 2})
	h.film("main")
	h.until(5)
	p := h.gateway("main", "L0", "L1")
	h.until(22)
	p.mu.Lock()
	p.freeze = 18
	p.mu.Unlock()
	h.until(50)
	if came, _ := fansLastPart(p); came < 46 {
		t.Errorf("the player came back at about 42 s, and by 50 s has had no video since %.1f s", came)
	}
	h.verdict("P55")
}

// docs/video-in.md: a full name stands for one take for ever, and it is all that `kestrel replay` confirms while an origin is away.
func TestBugTheGatewayPlaysAReplayByItsFullName(t *testing.T) {
	if knownbug.MayFail(t, "H14") {
		return
	}
	h := fansOpen(t, fansSetup{links: 2})
	h.film("main")
	h.until(5)
	h.kill("o1")
	var replay ingest.Replay
	rig.Must(t, h.operate(func(c *ingest.Client) (err error) {
		replay, err = c.Cut(h.ctx, ingest.Cut{Name: "goal", Feed: "main", Seconds: 4})
		return err
	}))
	_, address := h.startGateway("L0", "L1")
	status, text, err := fansGet(h.ctx, http.DefaultClient, address+"/"+replay.Name+"/index.m3u8")
	if rig.Must(t, err); status != http.StatusOK {
		t.Errorf("the cut was confirmed as %s, and the gateway answers that name with %d: %s", replay.Name, status, text)
	}
}
