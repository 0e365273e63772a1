package link_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// Another controller is to lead before the grants expire, and none has a reason to until the links say that plans are overdue.
func TestBugACrawlingLinkTellsOfALostLeaderBeforeItsGrantsExpire(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-supply-7") {
		return
	}
	b := newBench(t)
	b.govern(8, 0)
	b.crawl(2*time.Second, func() {})
	b.govern(8, 0)
	b.grants = nil
	if b.crawl(plan.GrantLife, func() {}); !b.Batch(b.now).Starved {
		t.Errorf("it has had no plan for %v, and does not say so", plan.GrantLife)
	}
}

// The machine always wakes the link 10 ms late. That alone is no overload, and the link has all the processor time that it wants.
func TestBugALinkThatIsAlwaysWokenALittleLateRecoversFromAnOverload(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-supply-8") {
		return
	}
	b := newBench(t)
	asUsual := func(when string) {
		for end := b.now + 5*time.Second; b.now < end; b.tick() {
			b.Took(0)
			b.now += b.NextTick() + 10*ms
		}
		if s := b.Batch(b.now).Status; s.LowestOnly || s.BookableKbps < benchKbps*9/10 {
			t.Errorf("%s it offers %+v", when, s)
		}
	}
	b.govern(8, 0)
	asUsual("before the overload")
	b.grants[0] = plan.Grant{Waiting: true}
	b.crawl(3*time.Second, func() {})
	b.grants = grantsOf(8, 0)
	asUsual("5 s after the overload")
}

// deafStore hears no origin, and gets all its video none the less, as from a parent.
type deafStore struct{ link.Store }

func (deafStore) Trouble() (deaf, slow bool) { return true, false }

func TestBugALinkThatHearsNoOriginOffersTheRungsThatItsParentBrings(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-supply-9") {
		return
	}
	b := newBench(t)
	b.govern(1, 2)
	b.Store = deafStore{b.Store}
	b.wait(time.Second)
	e := b.open(0).ask(0, 2, 2*time.Second)
	if b.wait(2 * time.Second); e.video != bytesOf(2) || !e.status().Planned {
		t.Errorf("it sent %d bytes of %d in time, and says %+v", e.video, bytesOf(2), e.status())
	}
}
