package link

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
		l := newLink(n)
		l.mu.Lock()
		go l.run(ctx)
		await(false)
		l.mu.Unlock()
		await(true)
		return nil
	})
}

// heardAt is a shelf that was last in touch with an origin at a given time.
type heardAt struct {
	shelf
	at time.Time
}

func (h heardAt) Heard() time.Time { return h.at }

func TestALinkIsReadyAndBookableOnlyOnceItHasCaughtUp(t *testing.T) {
	onBench(t, benchNode(t), func(t *testing.T, l *link) {
		l.Fence(1)
		time.Sleep(2 * plan.Slot)
		if err := l.Accept(plan.ID{Epoch: 1, Slot: 1}, time.Now(), nil); err != nil {
			t.Fatal(err)
		}
		for _, c := range []struct {
			name    string
			heard   time.Time
			why     string // that it is not ready
			offered bool
		}{
			{"never caught up", time.Time{}, "not caught up", false},
			{"an origin restarts", time.Now().Add(-unheardFor / 2), "", true},
			{"all origins are lost", time.Now().Add(-2 * unheardFor), "heard no origin", true},
		} {
			l.lock()
			l.supply = heardAt{at: c.heard}
			l.mu.Unlock()
			if err := l.ready(); (err == nil) != (c.why == "") || err != nil && !strings.Contains(err.Error(), c.why) {
				t.Errorf("%s: ready says %v", c.name, err)
			}
			status, _ := l.Batch()
			tick := heard[*proto.Tick](join(t, l, 1, ""))[0]
			if (status.BookableKbps > 0) != c.offered || tick.Draining == c.offered {
				t.Errorf("%s: the plan is told %+v, and a phone %+v", c.name, status, tick)
			}
		}
	})
}
