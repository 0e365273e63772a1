package camera_test

import (
	"archive/zip"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// Each folder was written by an origin of the release that it is named after. "goal" and "wrong" were cut, and "wrong" was withdrawn.
func TestEachReleasesReplaysPlayAndItsWithdrawalsHold(t *testing.T) {
	for _, release := range []string{"a857d0a", "7725995", "9105861", "f23da6c", "a861d372"} {
		t.Run(release, func(t *testing.T) {
			h := newHall(t)
			files, err := zip.OpenReader("testdata/" + release + ".zip")
			rig.Must(t, err)
			defer files.Close()
			h.Stop("o0")
			h.Wipe("o0")
			rig.Must(t, os.CopyFS(filepath.Join(h.Dir("o0"), node.DataFolder), files))
			h.Start("o0", origin.Run)
			h.wantPlays("goal", 1, 0)
			rig.Eventually(t, func() error {
				if buried, _ := filepath.Glob(filepath.Join(h.Dir("o1"), node.DataFolder, "wrong*.withdrawn")); len(buried) != 1 {
					return os.ErrNotExist
				}
				return nil
			})
			if listed := h.link.Listing("wrong").Entries; len(listed) > 0 {
				t.Errorf("the withdrawn replay has %v", listed)
			}
		})
	}
}
