package console

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/kestrel-fabric/kestrel/internal/controller"
	"github.com/kestrel-fabric/kestrel/internal/node"
)

// slowController holds every Snapshot until release is closed.
type slowController struct {
	Controller
	calls   atomic.Int64
	release chan struct{}
}

func (s *slowController) Snapshot(context.Context) controller.Snapshot {
	s.calls.Add(1)
	<-s.release
	return controller.Snapshot{}
}

func TestAFloodOfQuestionsQueuesOnceForTheControllersLock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := &slowController{release: make(chan struct{})}
		c := &console{node: new(node.Node), controller: source}
		for range 64 {
			go c.snapshot(t.Context())
		}
		if synctest.Wait(); source.calls.Load() != 1 {
			t.Errorf("%d snapshots are under way at once", source.calls.Load())
		}
		close(source.release)
	})
}
