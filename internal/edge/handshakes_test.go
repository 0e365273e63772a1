package edge

import (
	"testing"
	"time"
)

func TestATickLetsHandshakesBeginByTheTimeSinceTheLastUpToABound(t *testing.T) {
	for since, want := range map[time.Duration]int{0: 1, 4 * time.Millisecond: 8, 16 * time.Millisecond: 32, time.Second: mostHandshakes} {
		begun := newHandshakes(2)
		for range cap(begun) {
			begun <- struct{}{}
		}
		if begun.allow(since); cap(begun)-len(begun) != want {
			t.Errorf("after %v, %d may begin, want %d", since, cap(begun)-len(begun), want)
		}
	}
}
