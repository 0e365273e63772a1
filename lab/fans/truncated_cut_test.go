package fans

import (
	"errors"
	"os/exec"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// cutAfter has two real encoders film. That of main has a fault, and then the last 16 s are cut as the desk's one press does it.
// P62: "A cut covers its marks from every camera that filmed it." P100: it "names any camera of which it lacks some".
func cutAfter(t *testing.T, fault func(h *fansHall, encode func())) {
	t.Parallel()
	h := fansOpen(t, fansSetup{links: 1, ladder: plan.Ladder{100, 180}, realVideo: true})
	rig.Must(t, exec.Command("cp", "-a", h.path(node.EncoderFolder), h.path("other")).Run())
	rig.Must(t, h.venue.Save(h.path("other", node.VenueFile))) // another machine, which no fault touches
	h.launch("side", h.bin, "camera", "--dir", h.path("other"), "side", "--source", "pattern")
	encode := func() {
		h.launch("main", h.bin, "camera", "--dir", h.path(node.EncoderFolder), "main", "--source", "pattern")
	}
	encode()
	h.wait(25)
	fault(h, encode)
	h.wait(1)
	to := media.InstantOf(time.Now()).Add(-time.Second)
	var replay ingest.Replay
	rig.Must(t, h.operate(func(c *ingest.Client) (err error) {
		replay, err = c.Cut(h.ctx, ingest.Cut{Name: "goal", Feed: "main", To: to, Seconds: 16})
		return err
	}))
	h.note("the answer is %+v", replay)
	for _, c := range h.askOrigin(0, "/v1/cameras") {
		h.note("%s holds %v", c.FullName, c.Seqs)
	}
	for _, f := range h.askOrigin(0, "/v1/feeds") {
		h.note("%s has %d segments", f.FullName, len(f.Seqs))
	}
	for _, arguments := range [][]string{{"by-seconds"}, {"by-mark", "--from", "25s"}} {
		said, err := h.command(node.OperatorFolder, append([]string{"replay", "main"}, arguments...)...)
		h.note("kestrel replay main %v: %s%v", arguments, said, err)
	}
	if lacks := replay.From.Sub(to.Add(-16 * time.Second)); lacks > 0 && len(replay.Short) == 0 {
		t.Errorf("the replay lacks the first %v of 16 s, and the answer names no camera: %+v", lacks, replay)
	}
	// Whatever befell main, its angle and its lacks make up the 16 s, and side has them all.
	lacking := time.Duration(0)
	for _, lack := range replay.Lacks {
		if lacking += lack.To.Sub(lack.From); lack.Camera != "main" {
			t.Errorf("side filmed it all, but %v", lack)
		}
	}
	for _, f := range h.askOrigin(0, "/v1/feeds") {
		if want := map[string]time.Duration{"goal": 16*time.Second - lacking, "goal.side": 16 * time.Second}[f.Name]; time.Duration(f.Length)*plan.SegmentTime < want {
			t.Errorf("%s has %d segments, and the answer says that it has %v: %+v", f.Name, f.Length, want, replay)
		}
	}
}

//suite:test cores=4
func TestACutOfSoundCamerasIsWhole(t *testing.T) { cutAfter(t, func(*fansHall, func()) {}) }

//suite:test cores=4
func TestACutOverAHoleSaysWhatItLacks(t *testing.T) {
	cutAfter(t, func(h *fansHall, _ func()) {
		defer h.cut([]string{node.EncoderFolder}, h.names('o'))()
		h.wait(12)
	})
}

//suite:test cores=4
func TestACutOverAnEncodersRestartSaysWhatItLacks(t *testing.T) {
	cutAfter(t, func(h *fansHall, encode func()) {
		h.kill("main")
		h.wait(0.5) // the unit's RestartSec
		encode()
		h.wait(4)
	})
}

// The hall holds each part against the camera's bytes, and the splice against what the origins confirmed.
func TestAPhonePlaysBothSidesOfAnEncodersRestart(t *testing.T) {
	t.Parallel()
	h := fansOpen(t, fansSetup{links: 1})
	camera := h.film("main")
	h.wait(4.9)
	camera.stop()
	h.wait(2.5)
	h.film("main")
	h.wait(3)
	rig.Must(t, h.cutReplay("main", "goal", 9))
	p := h.phone("L0")
	p.tap("goal")
	rig.Eventually(t, func() error {
		if !p.Status().Ended {
			return errors.New("the replay has not ended")
		}
		return nil
	})
	h.judge()
	parts := p.history()[0].parts
	if first, last := parts[0].source, parts[len(parts)-1].source; first.run != 1 || last.run != 2 {
		t.Errorf("the replay went from %+v to %+v", first, last)
	}
}
