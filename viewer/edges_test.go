package viewer

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

func TestAViewerAsksForItsBackupsAddressBeforeItNeedsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var questions atomic.Int64
		v := &Viewer{edges: []Edge{{ID: 0, Address: "e0:1"}, {ID: 1, Address: "e1:1"}}}
		v.config.DialContext = func(context.Context, string, string) (net.Conn, error) {
			questions.Add(1)
			return nil, net.ErrClosed
		}
		c, now := &conn{viewer: v, route: &route{}, path: Path{Address: "e0:1"}}, time.Second
		for _, step := range []struct {
			backup      EdgeID
			lasts       time.Duration
			least, most int64
		}{{1, time.Minute, 0, 0}, {0, time.Hour, 0, 0}, {1, 13 * time.Second, 1, 1}, {1, time.Hour, 7, 24}} {
			for end := now + step.lasts; now < end; now += time.Second {
				c.hearPlacement(now, &proto.Placement{Backup: step.backup})
			}
			synctest.Wait()
			if asked := questions.Swap(0); asked < step.least || asked > step.most {
				t.Errorf("it asked %d times in %+v", asked, step)
			}
		}
	})
}
