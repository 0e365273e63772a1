package cache_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/edge/saved/savedtest"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// The origin that is away, and the link's disk, may know that the replay has been withdrawn.
func TestALinkWhoseWithdrawalsAreUnreadOffersOnlyCamerasWhileAnOriginIsAway(t *testing.T) {
	t.Parallel()
	for name, fault := range savedtest.Faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := rig.New(t, 1, nil)
			r.Launch("o0", origin.Run)
			for _, feed := range []ingest.Feed{{Name: "goal", Length: 1}, {Name: "main"}} {
				rig.Must(t, r.Client(node.EncoderFolder, "o0").Put(t.Context(), feed, 0, r.Rungs(0, 0)))
			}
			path := filepath.Join(r.Dir("L0"), node.DataFolder, "withdrawals")
			rig.Must(t, os.WriteFile(path, nil, 0o600))
			mend, l := fault(t, path), r.StartLink(0, nil)
			rig.Eventually(t, func() error {
				if !l.Informed() {
					return errors.New("it has not caught up")
				}
				return nil
			})
			if waitListed(t, l, "main", 0); len(l.Listing("goal").Entries) > 0 || !l.Unsure("goal") {
				t.Errorf("it lists %v, and is unsure: %v", l.Listing("goal"), l.Unsure("goal"))
			}
			mend()
			waitListed(t, l, "goal", 0)
		})
	}
}
