package phone_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Only a late fetch may throw bytes away.
func TestALowerGrantDoesNotRestartAFetchThatIsOnTime(t *testing.T) {
	straddled := false
	for at := 6 * time.Second; at < 8*time.Second; at += 50 * milli {
		s := newSeat(t)
		s.tap()
		s.run(at)
		s.grant = &plan.Grant{Rung: 1, Base: 1, Split: s.grant.Split}
		var fell time.Duration
		s.onOutput = func(phone.Output) {
			if fell == 0 && s.phone.Status().Grant.Rung == 1 {
				fell = s.now
			}
		}
		s.run(6 * time.Second)
		for _, g := range s.played {
			straddled = straddled || g.Requested < fell && fell < g.Done
			if g.Wasted > 0 || g.Requested > fell && g.Ref.Rung != 1 {
				t.Errorf("the grant fell at %v, and %v played after %d wasted bytes", fell, g.Ref, g.Wasted)
			}
		}
	}
	if !straddled {
		t.Error("the grant never fell during a fetch")
	}
}
