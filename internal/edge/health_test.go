package edge

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/node"
)

// This runs on the real clock, since a fake one stands still while a goroutine waits for a mutex.
func TestALinkWhoseLockIsStuckIsNotHealthy(t *testing.T) {
	t.Parallel()
	_ = benchNode(t).Run(t.Context(), func(ctx context.Context, n *node.Node) error {
		await := func(healthy bool) {
			for until := time.Now().Add(time.Minute); (n.Healthy() == nil) != healthy; time.Sleep(50 * time.Millisecond) {
				if time.Now().After(until) {
					t.Errorf("want healthy: %v, got %v", healthy, n.Healthy())
					return
				}
			}
		}
		l := newOwnLink(n, time.Now(), &oneSegment{})
		l.workers[0].mu.Lock()
		go l.run(ctx)
		await(false)
		l.workers[0].mu.Unlock()
		await(true)
		return nil
	})
}

func TestALinkIsReadyOnlyWhileItHearsAnOrigin(t *testing.T) {
	segments := &oneSegment{}
	l := newOwnLink(benchNode(t), time.Now(), segments)
	for _, c := range []struct {
		name  string
		heard time.Time
		why   string // that it is not ready
	}{
		{"never caught up", time.Time{}, "not caught up"},
		{"an origin restarts", time.Now().Add(-unheardFor / 2), ""},
		{"all origins are lost", time.Now().Add(-2 * unheardFor), "heard no origin"},
	} {
		segments.heard, l.started = c.heard, time.Now()
		l.Obey(&proto.Orders{ID: plan.ID{Epoch: 1, Slot: 1}, Tables: []proto.Table{{}}})
		if err := l.ready(); (err == nil) != (c.why == "") || err != nil && !strings.Contains(err.Error(), c.why) {
			t.Errorf("%s: ready says %v", c.name, err)
		}
		if status := ask(l, l.core.Batch).Status; (status.BookableKbps == 0) != c.heard.IsZero() || status.Draining != c.heard.IsZero() {
			t.Errorf("%s: the plan is told %+v", c.name, status)
		}
	}
}
