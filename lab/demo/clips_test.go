package demo

import (
	"io"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func TestTwoFirstStartsCanFillOneCache(t *testing.T) {
	c := clips{dir: t.TempDir(), ladder: plan.Ladder{100}, say: io.Discard}
	var starts sync.WaitGroup
	for range 2 {
		starts.Go(func() {
			if dir, err := c.match(t.Context(), fromAbove); err != nil || !camera.Encoded(dir) {
				t.Errorf("it has no clip: %v", err)
			}
		})
		time.Sleep(time.Second)
	}
	starts.Wait()
}
