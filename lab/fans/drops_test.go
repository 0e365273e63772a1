package fans

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

// The camera hangs up early, midway and late in a segment. After each such segment the time stamps jump to the next one's.
//
//suite:test takes=70s
func TestStockPlayersPlayOnAfterEachDropOfTheCamera(t *testing.T) {
	h := fansOpen(t, fansSetup{edges: 1, links: 1, ladder: plan.Ladder{100, 180}, realVideo: true, edit: onL0})
	_, port, err := net.SplitHostPort(freeport.Address(t))
	rig.Must(t, err)
	h.launch("camera", h.bin, "camera", "--dir", h.path(node.EncoderFolder), "main", "--source", "rtmp://0.0.0.0:"+port)
	key, err := os.ReadFile(h.path(node.EncoderFolder, node.KeysFolder, "camera-key"))
	rig.Must(t, err)
	push := func(seconds float64) error {
		return exec.CommandContext(h.ctx, "ffmpeg", strings.Fields(fmt.Sprintf("-nostdin -re -f lavfi -i testsrc2=320x180:30[out0];sine[out1] -t %v "+
			"-c:v libx264 -preset ultrafast -tune zerolatency -g 30 -c:a aac -f flv rtmp://127.0.0.1:%s/live/%s", seconds, port, key))...).Run()
	}
	t.Setenv("no_proxy", "*")
	players := []string{"ffmpeg", "hls.js"}
	h.work.Go(func() {
		h.wait(8)
		address := func() string {
			_, ticket, _ := h.newFan()
			return h.url("e0") + "/hls/" + ticket + "/main/index.m3u8"
		}
		h.launch("ffmpeg", "ffmpeg", "-nostdin", "-v", "warning", "-i", address(), "-map", "0:v", "-flush_packets", "1", "-f", "framecrc", "-")
		h.launch("hls.js", "node", "testdata/watch.mjs", address())
	})
	rig.Eventually(t, func() error { return push(18.5) })
	for _, c := range []struct{ away, back float64 }{{0.5, 11.1}, {8, 11.7}, {2, 10}} {
		h.wait(c.away)
		before := map[string]int{}
		var screens []func() (float64, float64)
		for _, player := range players {
			before[player], screens = len(h.frames(player)), append(screens, h.screen(player))
		}
		rig.Must(t, push(c.back))
		for i, player := range players {
			still, _ := screens[i]()
			frames := len(h.frames(player)) - before[player]
			if h.note("after %v s away, %s stood for %.2f s and showed %d frames in %v s", c.away, player, still, frames, c.back); frames < 120 {
				t.Errorf("that is too few. It said:\n%s", h.said(player))
			}
		}
	}
}

func TestAPartThatWasHintedAtAndNeverFilmedIsNotFound(t *testing.T) {
	h := fansOpen(t, fansSetup{links: 1})
	camera := h.film("main")
	_, ticket, from := h.newFan()
	web, folder := h.web(from), h.url("L0")+"/hls/"+ticket+"/main/0_0000000a/"
	short := regexp.MustCompile(`#EXTINF:[01]\..*\n(.*)\.m4s`)
	var found []string
	for h.until(3); found == nil && h.now() < 30; h.wait(1.1) {
		camera.drops <- 0.1
		_, playlist, _ := fansGet(h.ctx, web, folder+"index.m3u8")
		found = short.FindStringSubmatch(playlist)
	}
	if found == nil {
		t.Fatal("no segment is listed as short")
	}
	for _, part := range []struct{ index, status int }{{0, http.StatusOK}, {9, http.StatusNotFound}} {
		address := fansParsePlaylist(folder, fmt.Sprint(found[1], ".", part.index, ".m4s")).segments[0]
		if status, _, err := fansGet(h.ctx, web, address); status != part.status {
			t.Errorf("part %d has the status %d: %v", part.index, status, err)
		}
	}
}
