package counter

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/audience"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

var (
	kickOff        = time.Now().Truncate(time.Second).Add(-time.Minute)
	match, concert = media.Event{Title: "match", Started: kickOff}, media.Event{Title: "concert", Started: kickOff.Add(time.Minute)}
	hall           = audience.Venue{Ladder: plan.Ladder{800}, Feeds: map[plan.FeedKey]audience.Label{1: {Name: "main"}}}
)

// sent is what an edge sends from one second to before another, of a fan who watches throughout and tallies every 6 s.
func sent(from, to int) (queue []arrival) {
	for second := from; second < to; second++ {
		if second%6 == 0 {
			queue = append(queue, played(second, 0, 0, second)...)
		}
	}
	return queue
}

// hear takes tallies, and an event from an origin whose clock is right.
func (c *Counter) hear(queue []arrival, event media.Event) {
	c.take(queue, datedEvent{event, event.Started}, hall)
}

// events leaves out the time before the first.
func (c *Counter) events() []*audience.Count {
	return slices.DeleteFunc(c.counts(false), func(count *audience.Count) bool { return count.Event.Started.IsZero() })
}

func (c *Counter) current() *audience.Count {
	all := c.counts(false)
	return all[len(all)-1]
}

func (c *Counter) copyFrom(t *testing.T, other *Counter) {
	for _, m := range other.marks() {
		if !c.has(m) {
			encoded, _ := other.encode(m.Started)
			count, err := decode(encoded)
			if err != nil {
				t.Fatal(err)
			}
			c.adopt(count)
		}
	}
}

func TestAStadiumsSummaryDoesNotWaitForTheLedger(t *testing.T) {
	c := counting(match)
	c.Summary()
	crowd := arrival{at: kickOff.Add(time.Second)}
	for viewer := range plan.ViewerID(manyFans) {
		crowd.tallies = append(crowd.tallies, plan.Tally{Viewer: viewer, Viewings: []plan.Viewing{{Feed: 1, PlayedMs: []int{500}}}})
	}
	c.hear([]arrival{crowd}, match)
	c.mu.Lock() // as a merge does
	stale := c.Summary()
	c.mu.Unlock()
	for c.summing.Load() {
		time.Sleep(time.Millisecond)
	}
	if fresh := c.Summary(); stale.All.Fans != 0 || fresh.All.Fans != manyFans {
		t.Errorf("one summary has %d fans, and the next %d", stale.All.Fans, fresh.All.Fans)
	}
}

func TestAFaultAcrossANewEventChangesNeitherReport(t *testing.T) {
	for name, fault := range map[string]func(c *Counter){
		"paused": func(c *Counter) {
			c.hear(sent(40, 80), concert)
		},
		"paused, and the event is heard first": func(c *Counter) {
			c.hear(nil, concert)
			c.hear(sent(40, 80), concert)
		},
		"cut off from the edges": func(c *Counter) {
			c.hear(sent(62, 80), concert)
		},
		"cut off from the origins": func(c *Counter) {
			c.hear(sent(40, 80), media.Event{})
		},
		"cut off together with an edge and an origin": func(c *Counter) {
			c.hear(sent(40, 80), match)
		},
	} {
		well, faulty := counting(match), counting(match)
		well.hear(sent(0, 61), match)
		well.hear(sent(61, 121), concert)
		faulty.hear(sent(0, 40), match)
		fault(faulty)
		faulty.hear(sent(80, 121), concert)
		well.copyFrom(t, faulty)
		faulty.copyFrom(t, well)
		for _, count := range append(well.events(), faulty.events()...) {
			if r := count.Report(); r.All.Minutes != 1 || r.Doubts != nil {
				t.Errorf("%s: the %s has %v minutes, want 1, and the doubts %q", name, r.Event.Title, r.All.Minutes, r.Doubts)
			}
		}
	}
}

// The venue has been installed anew, and so is in no event, when a backup brings last week's.
func TestARestoredEventLeavesTonightsReportWhole(t *testing.T) {
	c := counting(media.Event{})
	c.hear(sent(0, 61), media.Event{})
	before := c.current().Summary().All.Minutes
	c.hear(nil, lastWeek)
	if after := c.current().Summary().All.Minutes; after != before {
		t.Errorf("the report had %v minutes, and has %v", before, after)
	}
}

func counting(event media.Event) *Counter {
	c := &Counter{ledger: audience.New(), over: map[media.Instant]*audience.Count{}, merged: map[source]merge{}, edges: map[string]edge{}}
	c.hear(nil, event)
	return c
}

// played is a fan's tally of one viewing.
func played(second int, fan plan.ViewerID, viewing, seconds int) []arrival {
	tally := plan.Tally{Viewer: fan, First: viewing, Viewings: []plan.Viewing{{Feed: 1, PlayedMs: []int{1000 * seconds}}}}
	return []arrival{{kickOff.Add(time.Duration(second) * time.Second), []plan.Tally{tally}}}
}

func TestAnEdgeThatMissesANewEventLetsNoDeafControllerWin(t *testing.T) {
	whole, deaf := counting(concert), counting(concert)
	for second := 6; second <= 60; second += 6 {
		whole.hear(played(61+second, 1, 0, second), concert)
		deaf.hear(played(61+second, 1, 0, second), match)
	}
	for viewing := range 2 {
		other := played(100, 2, viewing, 30)
		whole.hear(other, concert)
	}
	whole.copyFrom(t, deaf)
	deaf.copyFrom(t, whole)
	wantAll(t, 2, 2, whole, deaf)
}

func TestTalliesThatAnAdoptedCountHasAlreadyAreNoProgress(t *testing.T) {
	whole, deaf := counting(match), counting(match)
	whole.hear(sent(0, 61), match)
	deaf.copyFrom(t, whole)
	had := deaf.marks()[0]
	if deaf.hear(sent(40, 61), match); !had.sameCount(deaf.marks()[0]) {
		t.Errorf("%+v has become %+v", had, deaf.marks())
	}
}

func TestControllersThatHeardDifferentEdgesKeepEveryFan(t *testing.T) {
	one, other := counting(match), counting(match)
	for second := 6; second <= 300; second += 6 {
		one.hear(played(second, 1, 0, second), match)
		if second <= 180 { // which is more than a new ticket's allowance
			other.hear(played(second, 2, 0, second), match)
		}
		if second <= 60 {
			one.hear(played(second, 2, 0, second), match)
			other.hear(played(second, 3, 0, second), match)
		}
	}
	other.hear(played(200, 4, 0, 1_000_000), match) // a liar, who is allowed a minute
	for range 2 {
		other.copyFrom(t, one)
		one.copyFrom(t, other)
		wantAll(t, 4, 10, one, other)
	}
}

func TestControllersThatWereApartKeepAFansEarlierViewings(t *testing.T) {
	one, other := counting(match), counting(match)
	one.hear(sent(0, 61), match)
	other.hear(append(played(30, 2, 0, 30), played(60, 2, 1, 30)...), match)
	other.copyFrom(t, one)
	one.copyFrom(t, other)
	wantAll(t, 2, 2, one, other)
}

func wantAll(t *testing.T, fans int64, minutes float64, counters ...*Counter) {
	t.Helper()
	for i, c := range counters {
		if all := c.current().Summary().All; all.Fans != fans || all.Minutes != minutes {
			t.Errorf("controller %d has %d fans and %v minutes, want %d and %v", i, all.Fans, all.Minutes, fans, minutes)
		}
	}
}

func TestAReportThatAnotherControllerMayHaveIsNotDenied(t *testing.T) {
	for _, unheard := range [][]string{nil, {"c1"}, {"c1", "c2"}} {
		if _, err := counting(match).render(Back(5), false, unheard); err == nil || errors.Is(err, ErrNoEvent) != (unheard == nil) {
			t.Errorf("without %v: %v", unheard, err)
		}
	}
}
