package edge

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/edge/cache"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestPassesOutlastARestartUnlessTheirFileIsDamaged(t *testing.T) {
	start := func() *edge {
		n := rig.NewWiFi(t, venue.Locator{}).Launch("e0", func(ctx context.Context, _ *node.Node) error { <-ctx.Done(); return nil })
		return newEdge(n, time.Now(), cache.New(n, time.Now(), 1, func(string) {}), 1)
	}
	first, want, path := start(), []plan.ViewerID{3, 7}, filepath.Join(t.TempDir(), "passes")
	l := first.link(0)
	l.tell(func(now time.Duration) { l.core.RestorePasses(now, want) })
	rig.Must(t, first.savePasses(path))
	text, err := os.ReadFile(path)
	rig.Must(t, err)
	whole, damaged := start(), start()
	whole.restorePasses(text)
	damaged.restorePasses(bytes.Replace(text, []byte("7"), []byte("6"), 1))
	if !slices.Equal(whole.passes()[0], want) || len(damaged.passes()) > 0 {
		t.Errorf("%q gives %v, and with a flipped bit %v", text, whole.passes(), damaged.passes())
	}
}
