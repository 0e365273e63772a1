package fans

import (
	"net/http"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// playReplay plays one through a gateway as ffmpeg does: it goes by the numbers, and leaves out a segment that fails. It calls
// before ahead of each segment, and returns the parts that came whole.
func (h *fansHall) playReplay(gateway, name string, before func(count int)) []fansPlayed {
	p, v, address := &fansPhone{h: h}, &fansViewing{}, gateway+"/"+name+"/index.m3u8"
	var l fansPlaylist
	for next, count := 0, 0; next < l.first+len(l.segments) || !l.ended; {
		if next = max(next, l.first); next < l.first+len(l.segments) {
			before(count)
			p.readStream(v, l.segments[next-l.first])
			next, count = next+1, count+1
		} else if status, text, _ := fansGet(h.ctx, http.DefaultClient, address); status == http.StatusOK && h.wait(0.05) {
			l = fansParsePlaylist(address, text)
		} else {
			break
		}
	}
	return v.parts
}

func (h *fansHall) wantWhole(when, name string, parts []fansPlayed) {
	h.t.Helper()
	feeds, err := h.feeds(h.web(nil), h.servers()...)
	rig.Must(h.t, err)
	want := -1
	for _, f := range feeds {
		if f.Name == name {
			want = f.EndMs / 200
		}
	}
	if len(parts) != want || parts[want-1].source.at-parts[0].source.at != media.Position(want-1) {
		h.t.Errorf("%s, the player got %d of the %d parts of %s", when, len(parts), want, name)
	}
}

//suite:test cores=1.3 takes=70s
func TestTheGatewayGivesAllOfAReplayAfterAPauseAndASecondTime(t *testing.T) {
	h := fansOpen(t, fansSetup{links: 2})
	h.film("main")
	h.until(23)
	rig.Must(t, h.cutReplay("main", "goal", 20))
	_, gateway := h.startGateway("L0", "L1")
	h.wantWhole("after a pause", "goal", h.playReplay(gateway, "goal", func(count int) {
		if count == 1 {
			h.wait(17)
		}
	}))
	h.wantWhole("the second time", "goal", h.playReplay(gateway, "goal", func(int) {}))
	h.verdict()
}

//suite:test quick
func TestTheGatewayServesNoWithdrawnReplay(t *testing.T) {
	h := fansOpen(t, fansSetup{links: 2})
	h.film("main")
	h.until(5)
	rig.Must(t, h.cutReplay("main", "goal", 2))
	_, gateway := h.startGateway("L0", "L1")
	h.wantWhole("at first", "goal", h.playReplay(gateway, "goal", func(int) {}))
	address := gateway + "/goal/index.m3u8"
	_, text, _ := fansGet(h.ctx, http.DefaultClient, address)
	rig.Must(t, h.withdraw("goal"))
	h.wait(2)
	for _, asked := range []string{fansParsePlaylist(address, text).segments[0], address} {
		if status, _, _ := fansGet(h.ctx, http.DefaultClient, asked); status != http.StatusNotFound {
			t.Errorf("%s is answered with %d", asked, status)
		}
	}
}

//suite:test cores=1.3
func TestARestartedGatewaysNumbersGoOn(t *testing.T) {
	h := fansOpen(t, fansSetup{links: 2})
	h.film("main")
	h.until(5)
	end := func(gateway string) int {
		_, text, _ := h.getAsFfmpeg(gateway + "/main/index.m3u8")
		return fansParsePlaylist(gateway, text).first + strings.Count(text, ".ts")
	}
	name, gateway := h.startGateway("L0", "L1")
	end(gateway)
	h.wait(9)
	before := end(gateway)
	h.end(syscall.SIGKILL, name)
	_, gateway = h.startGateway("L0", "L1")
	end(gateway)
	h.wait(4.5)
	if after := end(gateway); after <= before {
		t.Errorf("the playlist had reached number %d, and two segments after the restart it is at %d", before, after)
	}
}

func TestFfmpegPlaysAReplayThroughTheGatewayWholeAndFromItsMiddle(t *testing.T) {
	h := fansOpen(t, fansSetup{links: 1, ladder: plan.Ladder{100, 180}, realVideo: true})
	h.filmPattern()
	h.until(12)
	rig.Must(t, h.cutReplay("main", "goal", 8))
	t.Setenv("no_proxy", "*")
	pictures := func(from ...string) int {
		_, gateway := h.startGateway("L0")
		out, err := exec.Command("ffmpeg", append(from, "-nostdin", "-v", "error", "-xerror", "-i", gateway+"/goal/index.m3u8", "-map", "0:v", "-f", "framecrc", "-")...).CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %s", err, out[max(0, len(out)-400):])
		}
		return strings.Count(string(out), "\n0,")
	}
	if all, rest := pictures(), pictures("-ss", "5.9"); all < 240 || rest < all-180 || rest > all-177 {
		t.Errorf("it decoded %d pictures, and %d from 5.9 s on", all, rest)
	}
}

func TestAGatewayWhoseTicketIsRevokedRefusesAReplay(t *testing.T) {
	h := fansOpen(t, fansSetup{links: 1})
	h.film("main")
	h.until(5)
	rig.Must(t, h.cutReplay("main", "goal", 2))
	name, gateway := h.startGateway("L0")
	address, player := gateway+"/goal/index.m3u8", &http.Client{Timeout: 2 * time.Second}
	_, text, _ := fansGet(h.ctx, http.DefaultClient, address)
	h.asOperator("revoke", strings.TrimPrefix(name, "gateway"))
	h.within(10, "the doors", "a segment is refused", func() bool {
		status, _, _ := fansGet(h.ctx, player, fansParsePlaylist(address, text).segments[0])
		return status == http.StatusForbidden
	})
	h.verdict()
}
