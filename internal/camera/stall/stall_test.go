package stall

import (
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestASourceThatStallsAgainGetsLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w Watch
		for i, want := range []time.Duration{Time, 2 * Time, 4 * Time, 4 * Time, Time} {
			if i == 4 {
				w.Reset()
			}
			silent, _ := io.Pipe()
			began := time.Now()
			if _, err := w.Guard(silent, func() { _ = silent.Close() }).Read(make([]byte, 1)); !errors.Is(err, Err) || time.Since(began) != want {
				t.Errorf("connection %d ends after %v: %v", i, time.Since(began), err)
			}
		}
	})
}
