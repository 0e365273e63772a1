package demo_test

import (
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

const footageLength = 5

// footage returns one rung of a replay, which like a fresh encoder's output is numbered from seq 0.
func (h *hall) footage(t *testing.T, replay string, rung int) (init []byte, segments [][]byte) {
	ticket := h.ticket(t)
	fetch := func(file string) (bytes []byte) {
		rig.Eventually(t, func() error {
			status, body := get(fmt.Sprintf("%s/L2/hls/%s/%s/%d/%s", h.door, ticket, replay, rung, file))
			if bytes = []byte(body); status != http.StatusOK {
				return fmt.Errorf("%s: %d %s", file, status, body)
			}
			return nil
		})
		return bytes
	}
	for seq := range footageLength {
		segments = append(segments, fetch(fmt.Sprint(seq, ".m4s")))
	}
	return fetch("init.mp4"), segments
}

// followsRestart has an encoder start again from seq 0 with another picture size, under the page and a gateway.
func (f fan) followsRestart(t *testing.T) {
	_, err := f.Origins.Cut(t.Context(), ingest.Cut{Name: "footage", Feed: "camera1", Seconds: 2 * footageLength})
	rig.Must(t, err)
	var takes []func(seq int) error
	for _, rung := range []int{0, 1} { // each take has one picture size at every rung
		init, segments := f.footage(t, "footage", rung)
		feed := ingest.Feed{Name: "restarts", Title: "Restarts", Inits: [][]byte{init, init, init}}
		takes = append(takes, func(seq int) error {
			return f.Encoder.Put(t.Context(), feed, seq, [][]byte{segments[seq], segments[seq], segments[seq]})
		})
	}
	address := freeport.Address(t)
	background(t, exec.Command(f.Program("kestrel"), "gateway", "--ticket", f.ticket(t), "--listen", address, f.door+"/L1"))
	playlist := "http://" + address + "/restarts/index.m3u8"
	rig.Eventually(t, func() error {
		if status, text := get("http://" + address); status != http.StatusOK {
			return errors.New(text)
		}
		return nil
	})
	awaitSegments := func(count int) {
		rig.Eventually(t, func() error {
			if _, text := get(playlist); strings.Count(text, "#EXTINF") < count {
				return fmt.Errorf("the gateway's playlist is %q", text)
			}
			return nil
		})
	}
	rig.Must(t, takes[0](0))
	awaitSegments(1) // a tap that came 1.5 s after the second segment would rightly start there
	rig.Must(t, takes[0](1))
	f.watch(t, "restarts")
	f.awaitHeight(t, lowestHeight)
	awaitSegments(2)

	for seq := 0; seq < footageLength && sleep.For(t.Context(), plan.SegmentTime); seq++ {
		rig.Must(t, takes[1](seq))
	}
	f.await(t, "spy.frames.at(-1).height > %d", lowestHeight)
	f.await(t, "spy.frames.filter((f) => f.height === spy.frames.at(-1).height && f.at > spy.tapped).length > 60")
	awaitSegments(4)
	if sizes := decode(t, "-live_start_index 0 -i "+playlist); sizes != 2 {
		t.Errorf("ffmpeg saw %d sizes of picture through the gateway", sizes)
	}
}
