package phone_test

import (
	"testing"
	"time"
)

// One link misses a new leader's first plan, and the other dies just after it has passed that on.
func TestAPhoneDoesNotReturnToAnOlderEpochsGrant(t *testing.T) {
	t.Parallel()
	h := newHall(t, 2, live(1, 0, 0))
	h.tap("main")
	h.run(10 * time.Second)
	h.links[0].unplanned, h.epoch = true, 3
	h.run(900 * ms)
	if epoch := h.status().Plan.Epoch; epoch != 3 {
		t.Fatalf("it holds a grant of epoch %d", epoch)
	}
	h.links[1].dead = true
	for range 25 {
		if h.run(100 * ms); h.status().Plan.Epoch == 2 {
			t.Fatal("it has gone back to the last leader's grant")
		}
	}
	if held := h.status().Plan; held.Epoch != 0 {
		t.Errorf("it still holds plan %v", held)
	}
}

func TestAPhoneFollowsEpochsThatStartAgain(t *testing.T) {
	t.Parallel()
	h := newHall(t, 2, live(1, 0, 0))
	h.tap("main")
	h.run(10 * time.Second)
	h.epoch = 1
	for _, n := range h.links {
		h.start(n, h.takes...)
	}
	if h.run(2100 * ms); h.status().Plan.Epoch != 1 {
		t.Errorf("it holds plan %v", h.status().Plan)
	}
}
