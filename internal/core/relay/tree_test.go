package relay

import (
	"slices"
	"testing"
)

func TestEveryLinkReachesTheOriginsAndTheirLoadIsFlat(t *testing.T) {
	for _, links := range []int{1, 2, 7, 8, 9, 16, 17, 60, 144, 145, 666, 1168} {
		children := make([]int, links)
		for stripe := range stripes {
			roots := 0
			for place := range links {
				if parent, ok := parentOf(place, links, stripe); ok {
					children[parent]++
				} else {
					roots++
				}
				hops := 0
				for at, ok := parentOf(place, links, stripe); ok; at, ok = parentOf(at, links, stripe) {
					if hops++; hops > 3 || hops > 2 && links <= 144 || hops > 1 && links <= 16 {
						t.Fatalf("%d links: %d is %d links from the origins", links, place, hops)
					}
				}
			}
			if roots > topGroups {
				t.Errorf("%d links: %d fetch stripe %d from the origins", links, roots, stripe)
			}
		}
		if most := slices.Max(children); most > 2*stripes {
			t.Errorf("%d links: one relays %d stripes", links, most)
		}
	}
}
