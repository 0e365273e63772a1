package counter

import (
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
			c.adopt(count)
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
