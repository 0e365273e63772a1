package judge

import (
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/record"
)

// slotOf finds the slot of L0 that an edge ended at t.
func (r *Run) slotOf(edge string, t float64) *record.Slot {
	return &r.slots[slices.IndexFunc(r.slots, func(s record.Slot) bool { return s.Edge == edge && s.Link == "L0" && near(s.T, t) })]
}

func TestALinkThatIsBookedTwiceForASlotOrLessIsCaught(t *testing.T) {
	for name, overlap := range map[string]func(*Run){
		"two slots":        func(r *Run) { r.goOn(2, 900, 0) },
		"one slot":         func(r *Run) { r.goOn(1, 900, 0) },
		"by 1 kbit/s":      func(r *Run) { r.goOn(1, 51, 0) },
		"a part of a slot": func(r *Run) { r.goOn(1, 900, 0); r.slotOf("e0", 20.3).AfterGrantsMs = 250 },
	} {
		t.Run(name, func(t *testing.T) {
			r := onEdges(t)
			overlap(r)
			wantBreach(t, r.Judge(), capacity, "booked twice")
		})
	}
}

func TestGrantsThatBeginOnceTheLastHaveEndedAreNoBreach(t *testing.T) {
	r := onEdges(t)
	r.goOn(1, 900, 0)
	if r.slotOf("e1", 20.4).BeforeGrantsMs = 400; !r.Judge().Held() {
		t.Errorf("%+v", r.Judge().Promises)
	}
}
