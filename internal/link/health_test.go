package link

import (
	"context"
	"testing"
	"time"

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
		l := newLink(n, Options{})
		l.mu.Lock()
		go l.run(ctx)
		await(false)
		l.mu.Unlock()
		await(true)
		return nil
	})
}
