package fans

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/operator"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

// P13: controllers that wait say for what. These two run, and to empty their disks would lose a majority.
//
//suite:test cores=1.3
func TestControllersWithFullDisksAreNotCalledAbsent(t *testing.T) {
	t.Parallel()
	h := fansOpen(t, fansSetup{links: 2, dark: true})
	h.smallDisk("c1", 400)
	h.smallDisk("c2", 400)
	h.Open()
	h.kill("c1", "c2")
	defer h.fill("c1", "c2")()
	h.start("c1", "c2")
	h.wait(12)
	untrue := regexp.MustCompile("no answer from|empty disk")
	var wrong []error
	for range 60 {
		if _, err := h.Ops("c0", "/readyz"); h.wait(0.23) && untrue.MatchString(fmt.Sprint(err)) {
			wrong = append(wrong, err)
		}
	}
	if wrong != nil && !h.Gone("c1") && !h.Gone("c2") {
		t.Errorf("%d times of 60, while c1 and c2 run: %v", len(wrong), wrong[0])
	}
}

// P68: the status gives the true state of each node.
func TestTheStatusTellsOfOriginsThatCanSaveNothing(t *testing.T) {
	t.Parallel()
	h := fansOpen(t, fansSetup{links: 1, dark: true})
	h.smallDisk("o0", 8)
	h.smallDisk("o1", 8)
	h.Open()
	h.film("main")
	defer h.fill("o0", "o1")()
	h.wait(7)
	if h.cutReplay("main", "goal", 4) == nil {
		t.Fatal("the disks are not full")
	}
	h.wait(5)
	status, _ := h.console().Status(h.ctx)
	said, err := h.command(node.OperatorFolder, "status")
	if status.Verdict.Level != operator.Bad || strings.Count(said, "not ready: ") != 2 || !strings.Contains(said, "disk") {
		t.Errorf("the API has %+v and %+v, and kestrel status (%v) says:\n%s", status.Verdict, status.Origins, err, said)
	}
}

// `kestrel replay` ends "now" by default. Here its camera has been dead for 45 s, and another has filmed the play.
//
//suite:test takes=60s
func TestACutOfADeadCameraIsNotConfirmedAsThePlay(t *testing.T) {
	t.Parallel()
	h := fansOpen(t, fansSetup{links: 1})
	main := h.film("main")
	h.film("side")
	h.wait(9)
	main.stop()
	h.wait(45)
	said, err := h.command(node.OperatorFolder, "replay", "main", "goal", "--seconds", "6")
	if err == nil && !strings.Contains(said, "warning") {
		t.Errorf("at %v it says only: %s", media.InstantOf(time.Now()), said)
	}
}

// A real camera has just come, and a cut waits for its date. Then the encoder dies for good, or restarts.
//
//suite:test takes=80s
func TestACutWhoseEncoderDiesKeepsNoProvisionalDate(t *testing.T) {
	h := fansOpen(t, fansSetup{links: 1, ladder: plan.Ladder{100, 180}, realVideo: true})
	var right time.Duration // from the start of a push to its final date
	for i, fault := range []string{"lives", "dies", "restarts", "lives", "dies", "restarts"} {
		feed := fmt.Sprint("real", i)
		address, key := strings.TrimPrefix(freeport.Address(t), "127.0.0.1"), h.keysOf(node.EncoderFolder).CameraKey()
		encode := func() {
			h.launch("encoder", h.bin, "camera", "--dir", h.path(node.EncoderFolder), feed, "--source", "rtmp://0.0.0.0"+address)
		}
		camera := func() ingest.Camera {
			all := append(h.askOrigin(0, "/v1/cameras"), ingest.Camera{})
			return all[slices.IndexFunc(all, func(c ingest.Camera) bool { return c.Name == feed || c.Name == "" })]
		}
		encode()
		h.wait(2)
		pushed := media.InstantOf(time.Now())
		h.launch(feed, "sh", "-c", "while :; do ffmpeg -nostdin -v error -re -f lavfi -i testsrc=s=160x90:r=30 -f lavfi -i sine -pix_fmt yuv420p "+
			"-c:v libx264 -preset ultrafast -tune zerolatency -g 30 -c:a aac -f flv rtmp://127.0.0.1"+address+"/live/"+key+"; sleep 0.5; done")
		h.within(15, "P67", "the camera has a segment", func() bool { return len(camera().Seqs) > 0 })
		first, from := camera().Dates[0].Filmed, h.now()
		var replay ingest.Replay
		var err error
		together(func() {
			if h.wait(0.02); fault != "lives" {
				_ = syscall.Kill(-h.Pid("encoder"), syscall.SIGKILL)
				h.Kill("encoder")
			}
			if fault == "restarts" {
				h.wait(0.5)
				encode()
			}
		}, func() {
			err = h.operate(func(c *ingest.Client) (err error) {
				replay, err = c.Cut(h.ctx, ingest.Cut{Name: "of-" + feed, Feed: feed, From: first, To: first.Add(time.Second), Angles: []string{}})
				return err
			})
		})
		h.note("the encoder %s: after %.1f s the replay's start is dated %v after the push began (the first guess: %v); short %v, error %v",
			fault, h.now()-from, replay.From.Sub(pushed), first.Sub(pushed), replay.Short, err)
		if late := replay.From.Sub(pushed) - right; fault == "lives" {
			right = replay.From.Sub(pushed)
		} else if err == nil && replay.Short == nil && late > 500*time.Millisecond {
			t.Errorf("the encoder %s, and a replay that is dated %v late is confirmed with no warning", fault, late)
		}
		_ = syscall.Kill(-h.Pid(feed), syscall.SIGKILL)
		h.Kill("encoder")
	}
}
