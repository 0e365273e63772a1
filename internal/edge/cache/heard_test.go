package cache_test

import (
	"errors"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestOneOriginIsEnoughToBeHeard(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, nil)
	l := r.StartLink(0, nil)
	if !l.Heard().IsZero() {
		t.Error("it has heard an origin before any has started")
	}
	r.Start("o0", origin.Run)
	var last time.Time
	for range 3 { // once by catching up, and then by staying in touch
		rig.Eventually(t, func() error {
			if !l.Heard().After(last) {
				return errors.New("it has heard nothing more")
			}
			return nil
		})
		last = l.Heard()
	}
}
