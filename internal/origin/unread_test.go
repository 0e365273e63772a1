package origin_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

const sponsor = "sponsor~000000000001"

// withASponsorAndAnEvent leaves a venue's only origin stopped, and returns its folder.
func withASponsorAndAnEvent(t *testing.T) (_ *rig.Rig, dir string) {
	r := rig.New(t, 1, oneOrigin)
	dir = r.Start("o0", origin.Run).DataDir
	for seq := range 2 {
		rig.Must(t, r.Client(node.EncoderFolder).Put(t.Context(), ingest.Feed{Name: sponsor, Length: 2}, seq, r.Rungs(seq, 0)))
	}
	_, err := r.Client(node.OperatorFolder).StartEvent(t.Context(), "Final")
	rig.Must(t, err)
	r.Stop("o0")
	return r, dir
}

func eachFile(t *testing.T, dir, pattern string, do func(path string) error) {
	t.Helper()
	paths, _ := filepath.Glob(filepath.Join(dir, pattern))
	if len(paths) == 0 {
		t.Fatalf("there is no %s", pattern)
	}
	for _, path := range paths {
		rig.Must(t, do(path))
	}
}

func waitUntilUnready(t *testing.T, o *node.Node, words string) {
	t.Helper()
	waitFor(t, "/readyz says "+words, func() bool { return strings.Contains(fmt.Sprint(o.Ready()), words) })
}

func TestTheEventOutlastsAPassingReadError(t *testing.T) {
	t.Parallel()
	r, _ := withASponsorAndAnEvent(t)
	var well atomic.Bool
	o := r.Launch("o0", origin.On(originsDisk{read: func(*os.File) error {
		if well.Load() {
			return nil
		}
		return syscall.EIO
	}}))
	waitUntilUnready(t, o, "input/output error")
	well.Store(true)
	rig.Eventually(t, o.Ready)
	if event, err := r.Client(node.OperatorFolder).Event(t.Context()); event.Title != "Final" {
		t.Errorf("the event is %+v: %v", event, err)
	}
}

func TestAnEventWhoseFilesAreAllDamagedIsReportedUntilItIsStartedAgain(t *testing.T) {
	t.Parallel()
	r, dir := withASponsorAndAnEvent(t)
	eachFile(t, dir, "*.event", func(path string) error { return os.Truncate(path, 20) })
	o := r.Launch("o0", origin.Run)
	waitUntilUnready(t, o, ".event")
	_, err := r.Client(node.OperatorFolder).StartEvent(t.Context(), "Final")
	rig.Must(t, err)
	rig.Eventually(t, o.Ready)
}

func TestAMissingFileIsReportedUntilItsReplayIsWithdrawn(t *testing.T) {
	for _, file := range []string{sponsor + "@1.kestrel", sponsor + ".kestrel"} {
		t.Run(file, func(t *testing.T) {
			t.Parallel()
			r, dir := withASponsorAndAnEvent(t)
			eachFile(t, dir, file, os.Remove)
			o, operator := r.Launch("o0", origin.Run), r.Client(node.OperatorFolder)
			waitUntilUnready(t, o, "is missing")
			if replays, err := operator.Replays(t.Context()); len(replays) != 1 || replays[0].FullName != sponsor || replays[0].Fault == "" {
				t.Errorf("it is listed as %+v: %v", replays, err)
			}
			withdraw(t, operator, sponsor)
			rig.Eventually(t, o.Ready)
		})
	}
}

func TestADescriptionThatVanishesIsWrittenAgain(t *testing.T) {
	t.Parallel()
	r, dir := withASponsorAndAnEvent(t)
	rig.Eventually(t, r.Start("o0", origin.Run).Ready)
	eachFile(t, dir, "*.kestrel", os.Remove)
	l := r.StartLink(0, nil)
	rig.Eventually(t, func() error {
		_ = originsPlays(t, l, sponsor, 0)() // which fails, and has the origin look
		_, err := os.Stat(filepath.Join(dir, sponsor+".kestrel"))
		return err
	})
}

func TestABadSectorUnderTheEventCostsNoReplay(t *testing.T) {
	t.Parallel()
	r, _ := withASponsorAndAnEvent(t)
	o := r.Launch("o0", origin.On(originsDisk{read: func(f *os.File) error {
		if filepath.Ext(f.Name()) == ".event" {
			return syscall.EIO
		}
		return nil
	}}))
	waitUntilUnready(t, o, ".event")
	wantServed(t, r.StartLink(0, nil), sponsor, 1, r.Rungs(1, 0))
	rig.Must(t, r.Client(node.EncoderFolder).Put(t.Context(), ingest.Feed{Name: "goal", Length: 1}, 0, r.Rungs(0, 0)))
}
