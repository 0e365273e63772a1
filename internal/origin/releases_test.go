package origin_test

import (
	"archive/zip"
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// Two origins of 216fc1de wrote these folders. "plain" and "wrong" were settled, and every other name was cut on each origin alone. "wrong",
// "gone" and one of two requests called "rival" were withdrawn once they had met, and "unheard" before.
func TestTheTwinsAndWithdrawalsOfTheLastReleaseOpenWhole(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, func(v *venue.Venue) { v.MaxReplays = 3 })
	files, err := zip.OpenReader("testdata/216fc1de.zip")
	rig.Must(t, err)
	defer files.Close()
	for _, o := range r.Venue.Origins {
		folder, err := fs.Sub(files, o.Name)
		rig.Must(t, err)
		r.Wipe(o.Name)
		rig.Must(t, os.CopyFS(filepath.Join(r.Dir(o.Name), node.DataFolder), folder))
	}
	r.StartOrigins()
	waitUntilHeld(t, r, "unheard~05398a50a1cd")
	kept := []string{"plain~05398a50a1cd", "rival~430ae370d3c4", "twice~05398a50a1cd"}
	wantReplays(t, r, kept...)
	l := r.StartLink(0, nil)
	for name, firstSeq := range map[string]byte{"plain": 0, kept[1]: 2, kept[2]: 0, "twice~4148e32a29ab": 1} {
		wantServed(t, l, name, 0, atEveryRung(r, bytes.Repeat([]byte{firstSeq}, 640)))
	}
	const next = "new~000000000001"
	rig.Must(t, r.Client(node.EncoderFolder).Put(t.Context(), ingest.Feed{Name: next, Length: 1}, 0, r.Rungs(0, 0)))
	waitForSeqs(t, r, "o0", "plain")
	waitForSeqs(t, r, "o1", "plain")
	wantReplays(t, r, next, kept[1], kept[2])
}
