package emulate

import (
	"sync"
	"testing"
)

// The race detector fails this if entering does not hold the namespace's file.
func TestASpaceMayBeClosedWhileItIsEntered(t *testing.T) {
	s, err := NewSpace()
	if err != nil {
		t.Fatal(err)
	}
	var entering sync.WaitGroup
	for range 8 {
		entering.Go(func() { _ = s.Do(func() error { return nil }) })
	}
	s.Close()
	entering.Wait()
	if s.Do(func() error { return nil }) == nil {
		t.Error("a closed namespace was entered")
	}
}
