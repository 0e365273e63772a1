package ledger

import (
	"errors"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const ms = time.Millisecond

func part(epoch plan.Epoch, slot uint64, shares ...plan.Kbps) plan.Plan {
	p := plan.Plan{ID: plan.ID{Epoch: epoch, Slot: slot}}
	for i, kbps := range shares {
		p.Grants = append(p.Grants, plan.Grant{Viewer: plan.ViewerID(i), Split: []plan.Share{{Link: 7, Kbps: kbps}, {Link: 8, Kbps: 99}}})
	}
	return p
}

func TestFence(t *testing.T) {
	l := New(7, 0, 1000)
	if err := l.Accept(0, 0, part(9, 1)); !errors.Is(err, ErrUnfenced) {
		t.Fatalf("before the fence: %v", err)
	}
	l.Fence(3)
	for _, step := range []struct {
		what string
		born time.Duration
		part plan.Plan
		want error
	}{
		{"an epoch under the fence", 0, part(2, 50), ErrOld},
		{"the fence's epoch", 0, part(3, 5), nil},
		{"the same plan again", 0, part(3, 5), ErrOld},
		{"an earlier slot", 0, part(3, 4), ErrOld},
		{"a newer epoch, too late", -plan.GrantLife, part(4, 1), ErrExpired},
		{"the epoch that it deposed", 0, part(3, 6), ErrOld},
		{"the newer epoch, in time", 0, part(4, 2), nil},
	} {
		if err := l.Accept(0, step.born, step.part); !errors.Is(err, step.want) {
			t.Errorf("%s: got %v, want %v", step.what, err, step.want)
		}
	}
	if l.Fence(1); !l.Fresh(0) {
		t.Error("a lower fence changed the epoch")
	}
}

func TestGrantsAgeFromBeforeTheSolve(t *testing.T) {
	l := New(7, 0, 1000)
	l.Fence(1)
	_ = l.Accept(1500*ms, 0, part(1, 1, 400))
	if _, ok := l.Grant(1999*ms, 0); !ok {
		t.Error("the grant expired early")
	}
	if _, ok := l.Grant(2000*ms, 0); ok || l.Granted(2000*ms) != 0 {
		t.Error("a delayed grant outlived its four slots")
	}
}

func TestOneBudgetAcrossEpochs(t *testing.T) {
	l := New(7, 0, 1000)
	l.Fence(1)
	_ = l.Accept(0, 0, part(1, 1, 900))
	l.Spend(l.Budget() - 10)
	_ = l.Accept(100*ms, 100*ms, part(2, 2, 100, 700))
	if l.Budget() != 10 || l.Granted(100*ms) != 800 {
		t.Errorf("after a change of epoch: %d bytes left and %d kbit/s granted, want 10 and 800", l.Budget(), l.Granted(100*ms))
	}
	got, _ := l.Turn(3200 * ms)
	want := Slot{End: 500 * ms, Accepted: plan.ID{Epoch: 2, Slot: 2}, DeclaredKbps: 1000, GrantedKbps: 900, SentBytes: 62490, GrantedUntil: 500 * ms}
	if got != want || l.Budget() != 62500 || l.SlotEnd() != 3500*ms {
		t.Errorf("after a pause: %+v, %d bytes until %v", got, l.Budget(), l.SlotEnd())
	}
}

func TestALinkTurnsAwayOnlyWhenNobodyCanGiveWay(t *testing.T) {
	l := New(7, 0, 1000)
	l.Fence(1)
	for slot, rung := range []plan.Rung{1, 0} {
		p := part(1, uint64(slot+1), 900)
		p.Grants[0].Rung = rung
		p.Grants = append(p.Grants, plan.Grant{Viewer: 1, Waiting: true})
		if _ = l.Accept(0, 0, p); l.TurnsAway(0) != (rung == 0) {
			t.Errorf("with one viewer waiting and one at rung %d, TurnsAway is %v", rung, l.TurnsAway(0))
		}
	}
}

func TestAnOddRungThatIsLessThanAPlaceLeavesALinkFull(t *testing.T) {
	for share, full := range map[plan.Kbps]bool{1400: true, 1600: false} {
		l, p := New(7, 0, 3000), part(1, 1, share, 800)
		l.Fence(1)
		p.Grants[0].Rung, p.Grants[0].Split = 1, []plan.Share{{Link: 7, Kbps: share}}
		l.Lowest, p.Grants = 800, append(p.Grants, plan.Grant{Viewer: 2, Waiting: true})
		if _ = l.Accept(0, 0, p); l.TurnsAway(0) != full {
			t.Errorf("with one viewer at %d kbit/s, TurnsAway is %v", share, !full)
		}
	}
}

func TestSharesShrinkWithTheLink(t *testing.T) {
	l := New(7, 0, 1000)
	l.Fence(1)
	p := part(1, 1, 600, 300)
	_ = l.Accept(0, 0, p)
	l.Declare(0, 300)
	if a, b := l.Share(p.Grants[0]), l.Share(p.Grants[1]); a != 200 || b != 100 || l.Granted(0) != 300 {
		t.Errorf("shares of %d and %d, %d granted; want 200, 100 and 300", a, b, l.Granted(0))
	}
}

func TestASlotOwnsUpToTheLeastThatItsSharesShrankTo(t *testing.T) {
	l := New(7, 0, 1000)
	l.Fence(1)
	_ = l.Accept(0, 0, part(1, 1, 900))
	for _, kbps := range []plan.Kbps{800, 600, 700, 950} {
		l.Declare(100*ms, kbps)
	}
	first, _ := l.Turn(500 * ms)
	if second, _ := l.Turn(1000 * ms); first.ShrunkToKbps != 600 || second.ShrunkToKbps != 0 {
		t.Errorf("got %+v and %+v", first, second)
	}
}
