package counter

import (
	"errors"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/audience"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

var (
	kickOff        = time.Now().Truncate(time.Second).Add(-time.Minute)
	match, concert = media.Event{Title: "match", Started: kickOff}, media.Event{Title: "concert", Started: kickOff.Add(61 * time.Second)}
	hall           = audience.Venue{Ladder: plan.Ladder{800}, Feeds: map[plan.FeedKey]audience.Label{1: {Name: "main"}}}
)

// sent is what an edge sends from one second to before another, of a fan who watches throughout and tallies every 6 s.
func sent(from, to int) (queue []arrival) {
	for second := from; second < to; second++ {
		if a := (arrival{at: kickOff.Add(time.Duration(second) * time.Second), event: match.Start()}); second%6 == 0 {
			if a.tallies = []plan.Tally{{Viewings: []plan.Viewing{{Feed: 1, PlayedMs: []int{1000 * second}}}}}; a.at.After(concert.Started) {
				a.event = concert.Start()
			}
			queue = append(queue, a)
		}
	}
	return queue
}

func (c *Counter) copyFrom(t *testing.T, other *Counter) {
	for _, m := range other.marks() {
		if c.lacks(m) {
			encoded, _ := other.encode(m.Started)
			count, err := decode(encoded)
			if err != nil {
				t.Fatal(err)
			}
			c.adopt(count, hall.Ladder)
		}
	}
}

func TestBugAFaultAcrossANewEventChangesNeitherReport(t *testing.T) {
	for name, fault := range map[string]func(c *Counter){
		"paused": func(c *Counter) {
			c.take(sent(40, 80), concert, true, hall)
		},
		"paused, and the event is heard first": func(c *Counter) {
			c.take(nil, concert, true, hall)
			c.take(sent(40, 80), concert, true, hall)
		},
		"cut off from the edges": func(c *Counter) {
			c.take(sent(62, 80), concert, true, hall)
		},
		"cut off from the origins": func(c *Counter) {
			c.take(sent(40, 80), media.Event{}, false, hall)
		},
		"cut off together with an edge and an origin": func(c *Counter) {
			queue := sent(40, 80)
			for i := range queue {
				queue[i].event = match.Start()
			}
			c.alone.is = true
			c.take(queue, match, false, hall)
		},
	} {
		well, faulty := &Counter{counts: []*audience.Count{audience.New(match)}}, &Counter{counts: []*audience.Count{audience.New(match)}}
		well.take(sent(0, 61), match, true, hall)
		well.take(sent(61, 121), concert, true, hall)
		faulty.take(sent(0, 40), match, true, hall)
		fault(faulty)
		faulty.take(sent(80, 121), concert, true, hall)
		well.copyFrom(t, faulty)
		faulty.copyFrom(t, well)
		for _, count := range append(well.counts, faulty.counts...) {
			if r := count.Report(kickOff); r.All.Minutes != 1 || r.Doubts != nil {
				t.Errorf("%s: the %s has %v minutes, want 1, and the doubts %q", name, r.Event.Title, r.All.Minutes, r.Doubts)
			}
		}
	}
}

func TestAnEventThatNoOriginKnowsHoldsUpNoTally(t *testing.T) {
	c := &Counter{counts: []*audience.Count{audience.New(match)}}
	if c.take(sent(0, 121), match, true, hall); len(c.counts) != 1 || c.Summary().All.Minutes != 2 {
		t.Errorf("%d events, and the last has %+v", len(c.counts), c.Summary().All)
	}
}

// The venue has been installed anew, and so is in no event, when a backup brings last week's.
func TestBugARestoredEventLeavesTonightsReportWhole(t *testing.T) {
	c := counting(media.Event{})
	c.take(sent(0, 61), media.Event{}, true, hall)
	before := c.Summary().All.Minutes
	c.begin(media.Event{Title: "last week", Started: kickOff.AddDate(0, 0, -7)}, hall.Ladder)
	if after := c.Summary().All.Minutes; after != before {
		t.Errorf("the report had %v minutes, and has %v", before, after)
	}
}

func counting(event media.Event) *Counter {
	return &Counter{counts: []*audience.Count{audience.New(event)}, merged: map[source]merge{}}
}

// played is a fan's tally of one viewing, from an edge that names the match.
func played(second int, fan plan.ViewerID, viewing, seconds int) []arrival {
	tally := plan.Tally{Viewer: fan, First: viewing, Viewings: []plan.Viewing{{Feed: 1, PlayedMs: []int{1000 * seconds}}}}
	return []arrival{{kickOff.Add(time.Duration(second) * time.Second), match.Start(), []plan.Tally{tally}}}
}

func TestBugAnEdgeThatMissesANewEventLetsNoDeafControllerWin(t *testing.T) {
	whole, deaf := counting(concert), counting(concert)
	for second := 6; second <= 60; second += 6 {
		whole.take(played(61+second, 1, 0, second), concert, true, hall)
		deaf.take(played(61+second, 1, 0, second), match, false, hall)
	}
	for viewing := range 2 {
		other := played(100, 2, viewing, 30)
		other[0].event = concert.Start()
		whole.take(other, concert, true, hall)
	}
	whole.copyFrom(t, deaf)
	deaf.copyFrom(t, whole)
	wantAll(t, 2, 2, whole, deaf)
}

func TestBugTalliesThatAnAdoptedCountHasAlreadyAreNoProgress(t *testing.T) {
	whole, deaf := counting(match), counting(match)
	whole.take(sent(0, 61), match, true, hall)
	deaf.copyFrom(t, whole)
	if deaf.take(sent(40, 61), match, true, hall); whole.lacks(deaf.marks()[0]) {
		t.Errorf("%+v beats %+v", deaf.marks(), whole.marks())
	}
}

func TestBugControllersThatHeardDifferentEdgesKeepEveryFan(t *testing.T) {
	one, other := counting(match), counting(match)
	for second := 6; second <= 300; second += 6 {
		one.take(played(second, 1, 0, second), match, true, hall)
		if second <= 180 { // which is more than a new ticket's allowance
			other.take(played(second, 2, 0, second), match, true, hall)
		}
		if second <= 60 {
			one.take(played(second, 2, 0, second), match, true, hall)
			other.take(played(second, 3, 0, second), match, true, hall)
		}
	}
	other.take(played(200, 4, 0, 1_000_000), match, true, hall) // a liar, who is allowed a minute
	for range 2 {
		other.copyFrom(t, one)
		one.copyFrom(t, other)
		wantAll(t, 4, 10, one, other)
	}
}

func TestBugControllersThatWereApartKeepAFansEarlierViewings(t *testing.T) {
	one, other := counting(match), counting(match)
	one.take(sent(0, 61), match, true, hall)
	other.take(append(played(30, 2, 0, 30), played(60, 2, 1, 30)...), match, true, hall)
	other.copyFrom(t, one)
	one.copyFrom(t, other)
	wantAll(t, 2, 2, one, other)
}

func wantAll(t *testing.T, fans int64, minutes float64, counters ...*Counter) {
	t.Helper()
	for i, c := range counters {
		if all := c.Summary().All; all.Fans != fans || all.Minutes != minutes {
			t.Errorf("controller %d has %d fans and %v minutes, want %d and %v", i, all.Fans, all.Minutes, fans, minutes)
		}
	}
}

func TestBugAReportThatAnotherControllerMayHaveIsNotDenied(t *testing.T) {
	for _, unheard := range [][]string{nil, {"c1"}, {"c1", "c2"}} {
		if _, err := counting(match).render(5, false, unheard); err == nil || errors.Is(err, ErrNoEvent) != (unheard == nil) {
			t.Errorf("without %v: %v", unheard, err)
		}
	}
}
