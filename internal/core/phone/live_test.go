package phone_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// A link that wakes from a pause answers a tap with what it knew before, and learns the rest a moment later.
func TestALiveViewingGivesAnOldListingAMomentToBeRenewed(t *testing.T) {
	for name, c := range map[string]struct {
		renewed bool
		want    int
	}{"the link catches up": {true, 8}, "the camera has stopped": {false, 5}} {
		s := newSeat(t)
		s.phone.Watch(s.now, "main")
		list := func(newest int, age time.Duration) {
			sizes := []int{20_000, 35_000, 60_000, 100_000}
			entries := []media.Entry{{Seq: newest - 1, Age: age + 2*time.Second, Sizes: sizes}, {Seq: newest, Age: age, Sizes: sizes}}
			for _, l := range s.links {
				s.tell(l, &proto.Listed{Viewing: 1, Listing: media.Listing{Feed: "main", Kind: media.Live, Entries: entries}})
			}
		}
		list(6, 7*time.Second)
		if s.now += 50 * milli; c.renewed {
			list(9, time.Second)
		}
		s.now += 200 * milli
		s.tell(s.links[0])
		first := -1
		for _, m := range s.links[0].inbox {
			if request, ok := m.(*proto.Request); ok && first < 0 {
				first = request.Seq
			}
		}
		if first != c.want {
			t.Errorf("%s: it first asked for seq %d, want %d", name, first, c.want)
		}
	}
}
