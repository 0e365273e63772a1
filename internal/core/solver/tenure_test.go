package solver

import "testing"

func TestTheLastToComeLoseTheirPlacesFirst(t *testing.T) {
	for watched := 4; watched < 1200; watched += 97 { // at any point of the rotation
		h := newHall(1, ladder, 16*ladder[0])
		run := func(slots int) {
			for range slots {
				h.adopt(h.solve())
			}
		}
		h.seat(4, 0)
		run(watched)
		h.seat(60, 0)
		run(3)
		h.links[0].BookableKbps = 8 * ladder[0]
		run(3)
		for i, g := range h.plan.Grants[:4] {
			if g.Waiting {
				t.Errorf("after %d slots, viewer %d has lost its place to a crowd", watched, i)
			}
		}
	}
}
