package origin_test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// originsUnsynced asks the kernel how many of a file's pages a power cut would lose.
func originsUnsynced(f *os.File) (pages uint64, err error) {
	var stat unix.Cachestat_t
	err = unix.Cachestat(uint(f.Fd()), &unix.CachestatRange{}, &stat, 0)
	return stat.Dirty + stat.Writeback, err
}

// docs/replays.md: confirmed withdrawals survive a crash. Links keep them on their disks too.
func TestALinkSyncsTheWithdrawalsThatItSaves(t *testing.T) {
	t.Parallel()
	probe, err := os.Create(filepath.Join(t.TempDir(), "probe"))
	rig.Must(t, err)
	defer probe.Close()
	_, err = probe.WriteString("probe")
	rig.Must(t, err)
	before, beforeErr := originsUnsynced(probe)
	rig.Must(t, probe.Sync())
	if after, err := originsUnsynced(probe); errors.Join(beforeErr, err) != nil || before == 0 || after > 0 {
		t.Skip("this kernel or file system does not say what has been synced")
	}

	r := rig.New(t, 1, oneOrigin)
	r.Start("o0", origin.Run)
	l := r.StartLink(0, nil)
	film(t, r, "main", 0, 0)
	cut(t, r, "injury", "main")
	wantServed(t, l, "injury", 0, r.Rungs(0, 0))
	withdraw(t, r.Client(node.OperatorFolder), "injury")
	var saved *os.File
	rig.Eventually(t, func() (err error) {
		saved, err = os.Open(filepath.Join(r.Dir("L0"), node.DataFolder, "withdrawals"))
		return err
	})
	defer saved.Close()
	if pages, err := originsUnsynced(saved); err != nil || pages > 0 {
		t.Errorf("the link has put its withdrawals in place, and a power cut would lose %d pages of them: %v", pages, err)
	}
}

func TestAWithdrawnCameraGoesOnWithItsNextSegment(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, oneOrigin)
	r.Start("o0", origin.Run)
	encoder, camera := r.Client(node.EncoderFolder), ingest.Feed{Name: "main"}
	rig.Must(t, encoder.PutParts(t.Context(), camera, 7, r.Parts(7, 0)[:5], 0))
	withdraw(t, r.Client(node.OperatorFolder), "main")
	for part := 5; part < media.Parts; part++ {
		wantRefusal(t, encoder.PutParts(t.Context(), camera, 7, r.Parts(7, 0)[:part+1], part), http.StatusGone, "withdrawn")
	}
	rig.Must(t, encoder.PutParts(t.Context(), camera, 8, r.Parts(8, 0), 0))
	waitForSeqs(t, r, "o0", "main", 8)
}

// The other origin and the links were down when it was withdrawn.
func TestAWithdrawalOutlastsTheFileThatHoldsIt(t *testing.T) {
	for name, spoil := range map[string]func(path string) error{
		"damaged":    func(path string) error { return os.Truncate(path, 10) },
		"unreadable": func(path string) error { return errors.Join(os.Remove(path), os.Symlink(path, path)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := rig.New(t, 1, nil)
			r.StartOrigins()
			film(t, r, "main", 0, 0)
			cut(t, r, "injury", "main")
			waitForSaved(t, r, "o0", "injury")
			waitForSaved(t, r, "o1", "injury")
			r.Stop("o1")
			withdraw(t, r.Client(node.OperatorFolder, "o0"), "injury")
			r.Stop("o0")
			rig.Must(t, spoil(r.ReplayFile("o0", "injury")))

			r.StartOrigins()
			waitForSeqs(t, r, "o1", "injury")
			waitForSeqs(t, r, "o0", "injury")
		})
	}
}

// The origins are never up together, so only the link can tell one what the other has withdrawn.
func TestALinkPassesOnACamerasWithdrawalForATakeThatItsOriginNeverKnew(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, nil)
	r.Launch("o1", origin.Run)
	unknown, camera := r.Client(node.EncoderFolder, "o1"), ingest.Feed{Name: "main"}
	rig.Must(t, unknown.Put(t.Context(), camera, 0, r.Rungs(0, 1)))
	l := r.StartLink(0, nil)
	wantServed(t, l, "main", 0, r.Rungs(0, 1))
	missed := l.Ref("main", 0, 0).ID()
	r.Stop("o1")

	r.Launch("o0", origin.Run)
	film(t, r, "main", 0, 0, "o0")
	withdraw(t, r.Client(node.OperatorFolder, "o0"), "main")
	waitFor(t, "the link has dropped the take", func() bool { return !l.Knows(missed) })
	r.Stop("o0")

	r.Launch("o1", origin.Run)
	waitFor(t, "the take is refused", func() bool { return ingest.Gone(unknown.Put(t.Context(), camera, 0, r.Rungs(0, 1))) })
	rig.Must(t, unknown.Put(t.Context(), camera, 1, r.Rungs(1, 1)))
	wantServed(t, l, "main", 1, r.Rungs(1, 1))
}
