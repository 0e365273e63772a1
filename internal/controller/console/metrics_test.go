package console

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/controller"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

type overloaded struct{ stadium }

func (*overloaded) Snapshot(context.Context) controller.Snapshot {
	time.Sleep(time.Minute)
	return controller.Snapshot{}
}

func TestAScrapeDoesNotWaitForAnOverloadedController(t *testing.T) {
	n, err := node.Open(rig.New(t, 1, nil).Dir("c0"), "")
	rig.Must(t, err)
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		if (&console{node: n, controller: new(overloaded)}).Collect(nil); time.Since(began) > 5*time.Second {
			t.Errorf("it took %v", time.Since(began))
		}
		time.Sleep(time.Minute)
	})
}
