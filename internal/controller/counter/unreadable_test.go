package counter

import (
	"context"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestAReportThatCannotBeReadIsNotOverwritten(t *testing.T) {
	n, err := node.Open(rig.New(t, 1, nil).Dir("c0"), "")
	rig.Must(t, err)
	synctest.Test(t, func(t *testing.T) {
		first, second := counting(match), counting(match)
		first.hear(played(1, 1, 0, 5), match)
		second.hear(played(20, 2, 0, 1), match)
		want := restarted(t, n, first, func() {}).current().Ms() + second.current().Ms()
		files, err := filepath.Glob(filepath.Join(n.DataDir, folder, "*"))
		rig.Must(t, err)
		mend := rig.MakeUnreadable(t, files[0])

		ctx, stop := context.WithCancel(t.Context())
		second.node, second.loaded = n, make(chan struct{})
		go second.keepOnDisk(ctx)
		time.Sleep(2 * saveEvery)
		mend()
		time.Sleep(2 * saveEvery)
		stop()
		synctest.Wait()
		if got := restarted(t, n, counting(match), func() {}).current().Ms(); got != want {
			t.Errorf("the report has %d ms of %d", got, want)
		}
	})
}
