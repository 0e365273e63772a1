package link_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func TestALinkThatHearsNoOriginSaysSoAndServesWhatItHolds(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.govern(2, 1)
	first := b.open(0).ask(0, 1, time.Second)
	b.wait(time.Second)
	b.origin.Stopped = true
	b.wait(2 * time.Second)
	second := b.open(1).ask(0, 1, time.Second)
	b.wait(time.Second)
	if s := b.Batch(b.now).Status; !s.Unsupplied || s.Draining || s.LowestOnly || s.BookableKbps == 0 {
		t.Errorf("it tells the controllers %+v", s)
	}
	if !first.status().Draining || second.video != bytesOf(1) {
		t.Errorf("it tells phones %+v, and sends %d bytes of a segment that it holds", first.status(), second.video)
	}
	b.origin.Stopped = false
	if b.wait(plan.Slot); !b.Batch(b.now).Status.LowestOnly {
		t.Error("it catches up at every rung")
	}
	if b.wait(plan.Slot); !first.status().Planned || first.status().Draining || first.status().Ceiling != 0 {
		t.Errorf("while it catches up it tells phones %+v, so they like it no better than a link that is still cut off", first.status())
	}
	b.wait(2 * time.Second)
	if s := b.Batch(b.now).Status; s.Unsupplied || s.LowestOnly || first.status().Draining {
		t.Error("it has not come back")
	}
}

// slowStore finds its video slow whenever it is told to.
type slowStore struct {
	link.Store
	slow func() bool
}

func (s slowStore) Trouble() (deaf, slow bool) { return false, s.slow() }

func TestALinkWhoseVideoComesSlowlyGivesWayAndTriesAgainEverLessOften(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.govern(1, 1)
	var last plan.Status
	b.Store = slowStore{b.Store, func() bool { return !last.LowestOnly }} // the lowest rung fits
	tries := 0
	for range 2 * time.Minute / plan.Slot {
		b.wait(plan.Slot)
		if last = b.Batch(b.now).Status; last.Unsupplied {
			t.Fatal("it gives up the lowest rung too")
		} else if !last.LowestOnly {
			tries++
		}
	}
	if tries == 0 || tries > 5 {
		t.Errorf("in two minutes it tried the higher rungs in %d slots", tries)
	}
	b.Store = slowStore{b.Store, func() bool { return true }}
	if b.wait(8 * time.Second); !b.Batch(b.now).Status.Unsupplied {
		t.Error("it goes on offering the lowest rung, though that does not fit")
	}
}

func TestALinkIsSuppliedOnceItHearsAnOriginHoweverOftenItWasDeaf(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.govern(1, 1)
	for round := range 4 {
		b.wait(time.Second)
		b.origin.Stopped = true
		b.wait(3 * time.Second)
		b.origin.Stopped = false
		if b.wait(plan.Slot); b.Batch(b.now).Status.Unsupplied {
			t.Errorf("it is still unsupplied after %d spells of deafness", round+1)
		}
	}
}

// deafStore hears no origin, and gets all its video none the less, as from a parent.
type deafStore struct{ link.Store }

func (deafStore) Trouble() (deaf, slow bool) { return true, false }

func TestALinkThatHearsNoOriginOffersTheRungsThatItsParentBrings(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.govern(1, 2)
	b.Store = deafStore{b.Store}
	b.wait(time.Second)
	e := b.open(0).ask(0, 2, 2*time.Second)
	if b.wait(2 * time.Second); e.video != bytesOf(2) || !e.status().Planned {
		t.Errorf("it sent %d bytes of %d in time, and says %+v", e.video, bytesOf(2), e.status())
	}
}

func TestALinkThatHearsNoOriginWaitsForItsParentButNotForLong(t *testing.T) {
	t.Parallel()
	for silence, planned := range map[time.Duration]bool{300 * ms: true, 500 * ms: false} {
		b := newBench(t)
		b.govern(1, 2)
		b.Store = deafStore{b.Store}
		b.wait(time.Second)
		b.origin.Stopped = true
		e := b.open(0).ask(0, 2, 2*time.Second)
		b.wait(silence)
		if e.status().Planned != planned || e.video > 0 {
			t.Errorf("after %v it has sent %d bytes, and says %+v", silence, e.video, e.status())
		}
		b.origin.Stopped = false
		if b.wait(time.Second); planned && !e.status().Planned {
			t.Errorf("the video came after %v, and it says %+v", silence, e.status())
		}
	}
}
