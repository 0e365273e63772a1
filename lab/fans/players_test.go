package fans

import (
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// Promise 4, which journal/players-stock.md gives to stock players too: with no controller "the link finishes the segment that the player
// is in", and then sends the lowest rung.
//
//suite:test cores=1.3
func TestAStockPlayersSegmentIsFinishedWhenTheControllersGo(t *testing.T) {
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

// docs/players.md: "Any HLS player" can watch through the gateway. A player waits for numbers that it has not passed.
//
//suite:test cores=1.3
func TestAGatewaysPlayerGoesOnAfterAPause(t *testing.T) {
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

// docs/replays.md: a full name stands for one take for ever, and it is all that `kestrel replay` confirms while an origin is away.
//
//suite:test quick
func TestTheGatewayPlaysAReplayByItsFullName(t *testing.T) {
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

// journal/promise-list.md: under the short name a playlist "carries on when the encoder restarts".
func TestAPlaylistCarriesOnWhenTheEncoderRestarts(t *testing.T) {
	h := fansOpen(t, fansSetup{links: 2})
	camera := h.film("main")
	h.until(7)
	_, ticket, from := h.newFan()
	web := h.web(from)
	camera.stop()
	h.wait(0.5)
	h.film("main")
	for h.now() < 13 && h.wait(0.25) {
		status, text, err := fansGet(h.ctx, web, h.url("L0")+"/hls/"+ticket+"/main/granted/index.m3u8")
		if rig.Must(t, err); status != http.StatusOK {
			t.Errorf("%.2f s after the encoder stopped, a reload of the playlist is answered with %d: %s", h.now()-7, status, strings.TrimSpace(text))
		}
	}
}

// journal/players-stock.md: across an encoder's restart ffmpeg "decodes on" if the take is switchable, as those of `kestrel camera` are.
func TestFfmpegPlaysOnWhenTheEncoderRestarts(t *testing.T) {
	if _, err := exec.LookPath("ffmpeg"); err != nil {
		t.Fatal("this needs ffmpeg, which make deps installs")
	}
	h := fansOpen(t, fansSetup{links: 2, ladder: plan.Ladder{100, 180}, realVideo: true})
	film := func() {
		h.launch("camera", h.bin, "camera", "--dir", h.path(node.EncoderFolder), "main", "--source", "pattern")
	}
	film()
	h.until(9)
	fans := h.seat(2, "main")
	_, ticket, _ := h.newFan()
	t.Setenv("no_proxy", "*")
	h.launch("ffmpeg", "ffmpeg", "-nostdin", "-v", "warning", "-i", h.url("L0")+"/hls/"+ticket+"/main/index.m3u8", "-map", "0:v",
		"-flush_packets", "1", "-f", "framecrc", h.path("frames"))
	frames := func() int {
		text, _ := os.ReadFile(h.path("frames"))
		return strings.Count(string(text), "\n")
	}
	for restart := 1; restart <= 3; restart++ {
		h.wait(4.3)
		if frames() < 60 {
			t.Fatal("ffmpeg never began")
		}
		at := h.now()
		h.end(syscall.SIGTERM, "camera")
		film()
		h.wait(4)
		before := frames()
		h.wait(4)
		longest, _ := fansLongestStall(fans, at, h.now())
		h.note("phones stalled for %.2f s", longest)
		if frames() == before {
			log, _ := os.ReadFile(h.path("records", "ffmpeg.log"))
			said := strings.ReplaceAll(string(log), ticket, "TICKET")
			t.Fatalf("after restart %d ffmpeg decodes no more (it has exited: %v). It said:\n%s", restart, h.Gone("ffmpeg"), said[max(0, len(said)-600):])
		}
	}
}
