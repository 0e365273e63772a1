package phone_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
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
		for i, l := range s.links {
			s.tell(l, &proto.Picked{ID: i + 1, Seq: 5})
		}
		if s.now += 50 * milli; c.renewed {
			list(9, time.Second)
		}
		s.now += 200 * milli
		s.tell(s.links[0])
		first := -1
		for _, m := range s.links[0].inbox {
			if request, ok := m.(*proto.Request); ok && !request.Opening && first < 0 {
				first = request.Seq
			}
		}
		if first != c.want {
			t.Errorf("%s: it first asked for seq %d, want %d", name, first, c.want)
		}
	}
}

// stalls is the time with nothing to play between the first segment and the last.
func (h *hall) stalls() time.Duration {
	return h.played[len(h.played)-1].Plays - h.played[0].Plays - time.Duration(len(h.played)-1)*plan.SegmentTime
}

func TestALiveViewingWithNoTimeInHandPausesForWhatItsRungNeeds(t *testing.T) {
	for tap := 10 * milli; tap < 2*time.Second; tap += 70 * milli {
		h := newHall(2, filmed{take: 1, from: 62 * time.Second, until: forEver})
		h.run(2*time.Second + tap)
		h.tap("main")
		h.run(30 * time.Second)
		// A segment is listed within a slot, takes 0.15 s to fetch, and should have 0.4 s to spare and 0.2 s more.
		needless := h.stalls() > max(0, 1250*milli-tap)
		low := slices.ContainsFunc(h.played[3:], func(s phone.Segment) bool { return s.Ref.Rung != 2 })
		if err := h.disorder(); err != nil || low || needless || h.longestStall(h.now) > 600*milli {
			t.Errorf("after a tap %v into the take it stalled for %v, and played %v (%v)", tap, h.stalls(), h.story(), err)
		}
	}
}

// The viewing begins with a lead of 2.3 s, and then the camera is late with one segment, or with all.
func TestALiveViewingPausesOnlyIfItsCameraStaysLate(t *testing.T) {
	for late := 1500 * milli; late < 2*time.Second; late += 100 * milli {
		for _, lasts := range []time.Duration{2800 * milli, 3100 * milli, 0} { // 0 is for good
			h, once := newHall(2, filmed{take: 1, until: forEver}), lasts > 0
			h.run(200 * milli)
			h.tap("main")
			h.run(5 * time.Second)
			h.takes[0].from = late
			if h.run(lasts); once {
				h.takes[0].from = 0
			}
			h.run(30 * time.Second)
			paused := h.stalls() >= 200*milli // no pause is shorter
			if last := h.played[len(h.played)-1]; last.Ref.Rung != 2 || once && paused || h.disorder() != nil {
				t.Errorf("%v late (for %v): it stalled for %v, and played %v", late, lasts, h.stalls(), h.story())
			}
		}
	}
}
