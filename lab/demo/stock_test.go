package demo_test

import (
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

func stockPlayers(t *testing.T, h *hall) {
	for name, test := range map[string]func(*testing.T){
		"ffmpeg decodes from a link":                            h.ffmpegFromLink,
		"ffmpeg decodes through the gateway as the rung climbs": h.ffmpegThroughGateway,
		"a link gives no HLS without a ticket":                  h.noTicketNoHLS,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t)
		})
	}
}

// decode has ffmpeg decode 6 s of picture and sound, without a complaint or a missing frame. It returns how many
// sizes of picture there were.
func decode(t *testing.T, input string) int {
	var pictures, sounds int
	sizes := map[string]bool{}
	for line := range strings.Lines(run(t, "ffmpeg -nostdin -v error -xerror %s -t 6 -vsync passthrough -autoscale 0 -f framecrc -", input)) {
		switch fields := strings.Split(line, ","); fields[0] {
		case "0":
			pictures, sizes[fields[4]] = pictures+1, true
		case "1":
			sounds++
		}
	}
	if pictures < 179 || sounds < 279 {
		t.Errorf("6 s decoded to %d pictures and %d frames of sound", pictures, sounds)
	}
	return len(sizes)
}

func (h *hall) ffmpegFromLink(t *testing.T) {
	decode(t, fmt.Sprintf("-http_proxy %s -i https://%s/hls/%s/camera1/index.m3u8", h.air.url, h.public(3), h.ticket(t)))
}

func (h *hall) ffmpegThroughGateway(t *testing.T) {
	address := freeport.Address(t)
	background(t, exec.Command(h.Program("kestrel"), "gateway", "--ticket", h.ticket(t), "--listen", address, h.door+"/L1"))
	playlist := "http://" + address + "/camera2/index.m3u8"
	rig.Eventually(t, func() error {
		if _, index := get("http://" + address); !strings.Contains(index, playlist) {
			return fmt.Errorf("the gateway lists %q", index)
		}
		return nil
	})
	if sizes := decode(t, "-i "+playlist); sizes < 2 {
		t.Error("the rung never changed, so the test showed less than it should")
	}
}

func (h *hall) noTicketNoHLS(t *testing.T) {
	good := h.ticket(t)
	_, playlist := get(h.door + "/L2/hls/" + good + "/camera1/0/index.m3u8")
	lines := slices.DeleteFunc(strings.Fields(playlist), func(line string) bool { return line[0] == '#' })
	segment := "0/" + lines[len(lines)-1]
	for _, file := range []string{"index.m3u8", "0/index.m3u8", segment, strings.Replace(segment, ".m4s", ".1.m4s", 1)} {
		for ticket, want := range map[string]int{good: http.StatusOK, good + "x": http.StatusUnauthorized} {
			if status, _ := get(h.door + "/L2/hls/" + ticket + "/camera1/" + file); status != want {
				t.Errorf("%s: got status %d, want %d", file, status, want)
			}
		}
	}
}

func get(url string) (status int, body string) {
	status, body, err := rig.Get(context.Background(), http.DefaultClient, url)
	if status == 0 {
		return 0, err.Error()
	}
	return status, body
}

// openStockHLS borrows the video element of a page that has no ticket, on another link than it plays from.
func (f fan) openStockHLS(t *testing.T, playlist, config string) {
	f.do(t, "goto", "https://"+f.public(2))
	f.awaitNotice(t, "You need a ticket")
	f.do(t, "load", "hls.js/dist/hls.min.js")
	f.do(t, "eval", fmt.Sprintf(`window.loaded = [], window.hls = new Hls(%s),
		hls.on(Hls.Events.FRAG_LOADED, (_, { networkDetails: xhr }) =>
			loaded.push({ url: xhr.responseURL, bitrate: xhr.getResponseHeader("CMSD-Static") })),
		hls.attachMedia(video), hls.loadSource("https://%s/hls/%s/camera1/%s")`, config, f.public(3), f.ticket(t), playlist))
}

func (f fan) findsLowestRung(t *testing.T) {
	f.openStockHLS(t, "ladder.m3u8", "{ startLevel: 2 }")
	f.awaitPlay(t, 4)
	for _, ref := range f.decodedSegments(t, f.hall, "camera1") {
		if ref.Rung != 0 {
			t.Errorf("a link with no plan served %v", ref)
		}
	}
}

func (f fan) playsStockHLS(t *testing.T) {
	f.openStockHLS(t, "index.m3u8", "{ cmcd: {} }")
	f.awaitHeight(t, topHeight) // the link has led it up
	f.decodedSegments(t, f.hall, "camera1")
	f.await(t, `loaded.some(({ url, bitrate }) => url.includes("CMCD=") && bitrate === "br=700")`) // it has a grant

	rig.Must(t, f.Kill("L3"))
	f.await(t, `!loaded.at(-1).url.includes(%q)`, f.public(3))
	rig.Must(t, f.Start("L3"))
	f.awaitPlay(t, 2)
}
