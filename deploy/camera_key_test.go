package deploy

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// securityEncoder starts an encoder that waits for the camera "main" by SRT. push is a camera that sends 5 s.
func securityEncoder(h *hall, change func()) (push func(key string) error) {
	_, port, _ := net.SplitHostPort(h.venue.Links[2].Public) // that link does not run
	h.venue.Feeds = []venue.Feed{{Name: "main", Source: "srt://0.0.0.0:" + port}}
	h.init()
	change()
	h.Launch(node.EncoderFolder, h.Program(), "camera", "--dir", h.path("hall", node.EncoderFolder))
	rig.Eventually(h.t, func() error {
		if h.log(node.EncoderFolder) == "" {
			return errors.New("the encoder has neither started nor refused to")
		}
		return nil
	})
	time.Sleep(3 * time.Second)
	return func(key string) error {
		ctx, cancel := context.WithTimeout(h.t.Context(), 20*time.Second)
		defer cancel()
		return exec.CommandContext(ctx, "ffmpeg", strings.Fields("-nostdin -v error -re -f lavfi -i testsrc2=160x120:25 -t 5 -c:v libx264 -preset ultrafast "+
			"-pix_fmt yuv420p -g 25 -f mpegts srt://127.0.0.1:"+port+"?linger=5&passphrase="+key)...).Run()
	}
}

// operating.md says that after `init --new-camera-key` a camera needs the new key when it next calls.
func TestTheOldCameraKeyOpensNothingAfterAReload(t *testing.T) {
	h := securityHall(t, func(v *venue.Venue) { v.Ladder = plan.Ladder{150} })
	securityServe(h, "o0", "o1")
	old := h.keys(node.EncoderFolder).CameraKey()
	push := securityEncoder(h, func() {})

	h.init("--new-camera-key")
	h.reload(t, node.EncoderFolder)
	time.Sleep(3 * time.Second)
	if push(old) == nil {
		operator := h.ClientOf(h.venue, node.OperatorFolder)
		defer operator.Close()
		feeds, _ := operator.Feeds(t.Context())
		t.Errorf("3 s after the reload the old key went on air, and the origins have %+v", feeds)
	}
	rig.Eventually(t, func() error { return push(h.keys(node.EncoderFolder).CameraKey()) })
}

// `init` syncs nothing that it writes, so a power cut can leave a key's file empty. So can a full disk under a copy.
func TestAnEmptyKeyFileLetsNobodyIn(t *testing.T) {
	t.Run("the password", func(t *testing.T) {
		h := securityHall(t, nil)
		rig.Must(t, os.Truncate(h.path("hall", node.AuthorityFolder, "password"), 0))
		_ = exec.Command(h.path("kestrel"), "init", h.path("venue.yaml"), "--out", h.path("hall")).Run() // it should refuse
		securityServe(h, "c0", "o0", "o1", "L0")
		if status, _ := ask(h.phoneTLS(), http.MethodPost, "https://"+h.venue.Controllers[0].Console+"/api/v1/session", `{}`); status/100 == 2 {
			t.Errorf("signing in with no password got %d", status)
		}
	})
	t.Run("the cameras' key", func(t *testing.T) {
		h := securityHall(t, func(v *venue.Venue) { v.Ladder = plan.Ladder{150} })
		securityServe(h, "o0", "o1")
		push := securityEncoder(h, func() { rig.Must(t, os.Truncate(h.path("hall", node.EncoderFolder, node.KeysFolder, "camera-key"), 0)) })
		if push("") == nil {
			t.Error("a camera with no passphrase went on air")
		}
	})
}
