package saved

import (
	"context"
	"errors"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAWriteThatFailsIsTriedAgainAndOneThatHangsHoldsNobodyUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tries atomic.Int32
		hung := make(chan struct{})
		defer close(hung)
		f := New(filepath.Join(t.TempDir(), "none"), func([]byte) {}, func(string) error {
			if tries.Add(1) == 3 {
				<-hung
			}
			return errors.New("the disk is full")
		})
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		defer stop()
		for range 3 {
			f.Changed()
		}
		began := time.Now()
		if f.Run(ctx); tries.Load() != 3 || time.Since(began) != time.Minute+patience {
			t.Errorf("it tried %d times, and stopped after %v", tries.Load(), time.Since(began))
		}
	})
}
