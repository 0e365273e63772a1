package locator

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	core "github.com/kestrel-fabric/kestrel/internal/core/edge/locator"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// One lease is for a week, and one for half an hour. Another table follows the changes of the locator's, as edges follow each other's.
func TestBugALeaseIsKnownForAsLongAsItStands(t *testing.T) {
	n, err := node.Open(rig.NewWiFi(t, venue.Locator{RadiusPort: 1813}).Dir(node.LocatorFolder), "")
	rig.Must(t, err)
	synctest.Test(t, func(t *testing.T) {
		now := time.Now().Unix()
		path := write(t, filepath.Join(t.TempDir(), "leases"), fmt.Sprintf("%d %s 192.0.2.1 * *\n%d 02:00:00:00:03:00 192.0.2.2 * *\n", now+7*86_400, phone, now+1800))
		rig.Must(t, os.Chtimes(path, time.Now(), time.Now()))
		l, follower, version := newLocator(n), core.New(), uint64(0)
		go l.source(path).followLeases(t.Context())
		for range 14 {
			time.Sleep(time.Hour)
			l.mu.Lock()
			var news []core.News
			news, version = core.CatchUp(version, l.table.After)
			l.mu.Unlock()
			for _, n := range news {
				rig.Must(t, follower.Tell(time.Now(), n))
			}
			follower.Sweep(time.Now())
		}
		if kept, _ := core.CatchUp(0, follower.After); len(kept) != 1 || kept[0].Address.String() != "192.0.2.1" {
			t.Errorf("after 14 hours it has %+v", kept)
		}
	})
}
