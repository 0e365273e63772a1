package demo_test

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/net/httpcall"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/lab/demo"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// filmAt is somebody else's encoder, which sends a camera at some percent of real time, and never sends its second seq. It leaves out
// as many more as it finds in skip.
func (h *hall) filmAt(t *testing.T, name string, percent time.Duration, skip *atomic.Int64) {
	encoder, part := h.rig.ClientOf(h.Venue, node.EncoderFolder), make(ingest.Part, len(thin))
	for rung := range part {
		part[rung] = make([]byte, 16*media.PartAlign)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var filming sync.WaitGroup
	t.Cleanup(func() { cancel(); filming.Wait(); encoder.Close() })
	filming.Go(func() {
		ticks := time.Tick(media.PartTime * 100 / percent)
		for seq := 1; ctx.Err() == nil; seq += 1 + int(skip.Swap(0)) {
			for parts := []ingest.Part{}; len(parts) < media.Parts && ctx.Err() == nil; <-ticks {
				if parts = append(parts, part); seq != 2 {
					_ = encoder.PutParts(ctx, ingest.Feed{Name: name}, seq, parts, len(parts)-1) // the verdict shows whether it arrived
				}
			}
		}
	})
}

func TestASlowEncoderIsInTheVerdictTheConsoleAndTheMetrics(t *testing.T) {
	config := demo.Config{Ladder: thin, LinkKbps: 30_000, Loopback: true, Cameras: []demo.Camera{{Name: "main"}}}
	h := startHall(t, config, (*demo.Demo).Console)
	var skip atomic.Int64
	h.filmAt(t, "main", 56, &skip)
	h.rig.OpenFan(viewer.Config{Ticket: h.rig.Ticket(77), Paths: h.rig.Paths(0), OnPart: func(*viewer.Part) {}}).Watch("main")
	c := console{h.openBrowser(t), h}
	c.do(t, "resize", "1280x1100")
	c.open(t, h.door)
	c.await(t, `/stalled.*falling behind real time: main at 5\d%% speed.*footage has not arrived: 2 s of main/.test(verdict.innerText)`)
	c.await(t, `verdict.className === "bad" && nodes.querySelector("tr:last-child .bad").innerText.includes("falling behind")`)
	c.do(t, "eval", "desk.open = false")
	c.picture(t, "console, slow encoder")
	for range 10 {
		if status, err := h.rig.Operator().Status(t.Context()); err != nil || status.Viewers.Stalling != 1 || status.Cameras[0].SlowPercent == 0 {
			t.Fatalf("the status has %+v and %+v: %v", status.Viewers, status.Cameras, err)
		}
		time.Sleep(500 * time.Millisecond)
	}
	c.awaitMetric(t, `kestrel_hall_camera_speed_ratio{feed="main"} 0.5`)
	c.awaitMetric(t, "kestrel_hall_stalling_viewers 1")
	skip.Store(20) // which takes the window past the second seq
	c.awaitMetric(t, `kestrel_hall_camera_lost_seconds{feed="main"} 2`)
	c.awaitWords(t, "#verdict", "footage lost: 2 s of main")
}

func (c console) awaitMetric(t *testing.T, line string) {
	t.Helper()
	var metrics string
	for deadline := time.Now().Add(time.Minute); !strings.Contains(metrics, line); time.Sleep(500 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the leader never exports %s", line)
		}
		if leader, ok := c.hall.Leader(); ok {
			controller, _ := c.hall.Venue.Controller(leader)
			answer, err := httpcall.Do(t.Context(), http.DefaultClient, http.MethodGet, "http://"+controller.Ops+"/metrics", nil, 1<<20)
			rig.Must(t, err)
			metrics = string(answer.Bytes)
		}
	}
}
