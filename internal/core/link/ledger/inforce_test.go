package ledger

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func TestASlotTellsWhenItsGrantsWereInForce(t *testing.T) {
	l := New(0, 0, 1000)
	l.Fence(1)
	accept := func(now, born time.Duration, kbps plan.Kbps) {
		t.Helper()
		part := plan.Plan{ID: plan.ID{Epoch: 1, Slot: uint64(now)}, Grants: []plan.Grant{{Split: []plan.Share{{Kbps: kbps}}}}}
		if err := l.Accept(now, born, part); err != nil {
			t.Fatal(err)
		}
	}
	want := func(what string, end, from, until time.Duration) {
		t.Helper()
		if s, _ := l.Turn(end + 3*ms); s.GrantedFrom != from || s.GrantedUntil != until {
			t.Errorf("%s: in force from %v until %v, want %v and %v", what, s.GrantedFrom, s.GrantedUntil, from, until)
		}
	}
	accept(100*ms, -1300*ms, 900)
	want("the first plan", 500*ms, 100*ms, 500*ms)
	want("its expiry", 1000*ms, 500*ms, 700*ms)
	accept(1100*ms, 1100*ms, 900)
	accept(1200*ms, 1200*ms, 0)
	want("a plan with no grants", 1500*ms, 1100*ms, 1200*ms)
	accept(1600*ms, 1600*ms, 900)
	l.Expire(1900 * ms)
	want("a shortened life", 2000*ms, 1600*ms, 1900*ms)
	accept(2100*ms, 2100*ms, 900)
	accept(2400*ms, 2150*ms, 900)
	l.Expire(2200 * ms)
	want("a life that was over when its plan came", 2500*ms, 2100*ms, 2400*ms)
}
