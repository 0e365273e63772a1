package edge

import "testing"

func TestEachTickLetsABoundedNumberOfHandshakesBegin(t *testing.T) {
	begun := newHandshakes(2)
	for range cap(begun) {
		begun <- struct{}{}
	}
	for _, want := range []int{handshakesPerTick, 0, 0} {
		if begun.allow(); len(begun) != want {
			t.Errorf("%d places are taken, want %d", len(begun), want)
		}
	}
}
