package audience

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

var (
	kickOff      = time.Date(2031, 5, 1, 20, 0, 0, 0, time.UTC)
	camera, goal = plan.KeyOf("main"), plan.KeyOf("goal")
	hall         = Venue{
		Ladder: plan.Ladder{1000, 4000}, Links: map[plan.LinkID]string{1: "north", 2: "south"},
		Feeds: map[plan.FeedKey]Label{camera: {Name: "main"}, goal: {Name: "goal"}},
	}
)

func at(seconds int) time.Time { return kickOff.Add(time.Duration(seconds) * time.Second) }

func copyOf(t testing.TB, c *Ledger) *Ledger {
	var copied *Count
	var file bytes.Buffer
	if err := errors.Join(gob.NewEncoder(&file).Encode(c.Stored()), gob.NewDecoder(&file).Decode(&copied)); err != nil {
		t.Fatal(err)
	}
	return Open(copied)
}

// report is the newest event's.
func (l *Ledger) report(now time.Time) Report { return l.read(now).Report() }

func (l *Ledger) read(now time.Time) *Count { return l.Counts(now)[len(l.counts)-1] }

func (l *Ledger) begin(seconds int) {
	l.Begin(media.Event{Started: at(seconds)}, at(seconds), at(seconds))
}

// settle folds all that is over a minute old.
func (l *Ledger) settle(now time.Time) (over []*Count) {
	for range keepRounds {
		over = append(over, l.EndRound(now, true)...)
	}
	return over
}

func TestOneFansEvening(t *testing.T) {
	c := New()
	take := func(seconds int, session uint32, link plan.LinkID, viewings ...plan.Viewing) {
		c.Take(at(seconds), plan.Tally{Viewer: 7, Session: session, Links: []plan.LinkID{link, link, 99}, Viewings: viewings}, hall)
	}
	live := plan.Viewing{Feed: camera, Ended: true, WaitedMs: 250, StartMs: 50, PlayedMs: []int{6000, 12_000}}
	sought := plan.Viewing{Feed: camera, Sought: true, WaitedMs: 30, StartMs: 30, PlayedMs: []int{6000}}
	take(6, 1, 1, plan.Viewing{Feed: camera, WaitedMs: 50, StartMs: 50, PlayedMs: []int{6000}})
	take(7, 1, 1)
	take(25, 1, 2, live, sought)
	take(31, 2, 2, plan.Viewing{Feed: goal, WaitedMs: 10, StartMs: 10, PlayedMs: []int{0, 6000}}) // after a reload
	take(32, 2, 2)

	r := c.report(at(60))
	want := Row{
		Fans: 1, Peak: 1, Views: 2, Viewings: 3, Minutes: 0.5, MeanKbps: 2800,
		StartS: 0.09, StalledS: 0.2, WaitP50S: 0.03, WaitP95S: 0.25, WaitP99S: 0.25, WaitMaxS: 0.25,
	}
	if r.All != want {
		t.Errorf("got  %+v\nwant %+v", r.All, want)
	}
	var rows []string
	for _, row := range slices.Concat(r.Feeds, r.Links, r.Periods) {
		rows = append(rows, fmt.Sprint(row.Name, " ", row.Views, row.Minutes, row.WaitMaxS))
	}
	if got, want := strings.Join(rows, ","), "main 1 0.4 0.25,goal 1 0.1 0.01,north 1 0.1 0.25,south 1 0.4 0.03, 1 0.001 0.25, 0 0.247 0, 1 0.236 0.03, 0 0.017 0"; got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

type sent struct {
	at    time.Time
	tally plan.Tally
}

// evening has fans who tally every 2 s and tap now and then, and who all leave in the end. It also returns each viewing as it ended.
func evening(rng *rand.Rand, fans, seconds int) (all []sent, truth []plan.Viewing) {
	viewings := make([][]plan.Viewing, fans)
	for second := 0; second < seconds+20; second += 2 {
		for id, mine := range viewings {
			if len(mine) == 0 || second < seconds && rng.IntN(8) == 0 {
				start := rng.IntN(400)
				mine = append(mine, plan.Viewing{Feed: []plan.FeedKey{camera, camera, goal}[rng.IntN(3)], WaitedMs: start, StartMs: start, PlayedMs: []int{0, 0}})
			}
			if open := &mine[len(mine)-1]; second < seconds {
				stall := max(0, rng.IntN(30_000)-29_000)
				open.PlayedMs, open.WaitedMs = slices.Clone(open.PlayedMs), open.WaitedMs+stall
				open.PlayedMs[rng.IntN(2)] += 2000 - stall
			}
			for i := range mine {
				mine[i].Ended = i < len(mine)-1 || second >= seconds
			}
			first := max(0, len(mine)-plan.MaxTallied)
			viewings[id], all = mine, append(all, sent{at(second), plan.Tally{
				Viewer: plan.ViewerID(id), First: first, Links: []plan.LinkID{1, 2}, Viewings: slices.Clone(mine[first:]),
			}})
		}
	}
	return all, slices.Concat(viewings...)
}

func TestLossRepeatsDisorderAndChangesOfHandsChangeNoTotal(t *testing.T) {
	for seed := range uint64(10) {
		rng := rand.New(rand.NewPCG(seed, 0))
		tallies, truth := evening(rng, 50, 300)
		c, older := New(), New()
		for i, s := range tallies {
			if rng.IntN(4) > 0 {
				c.Take(s.at, s.tally, hall)
			}
			if rng.IntN(4) == 0 {
				c.Take(s.at, tallies[rng.IntN(i+1)].tally, hall)
			}
			if i%1000 == 0 {
				older = copyOf(t, c)
			} else if i%1000 == 70 {
				c = older
			}
		}
		var playedMs, stalledMs int64
		var waits []int
		for _, v := range truth {
			playedMs, stalledMs, waits = playedMs+int64(v.PlayedMs[0]+v.PlayedMs[1]), stalledMs+int64(v.WaitedMs-v.StartMs), append(waits, v.WaitedMs)
		}
		slices.Sort(waits)
		got, p99 := c.report(at(400)).All, float64(waits[len(waits)*99/100])/1000
		if got.Fans != 50 || got.Peak != 50 || int(got.Views) != len(truth) || got.Minutes != minutes(playedMs) ||
			got.StalledS != float64(stalledMs)/1000 || math.Abs(got.WaitP99S/p99-1) > 0.004 {
			t.Errorf("seed %d: got %+v, want %d views, %d ms played, %d stalled and a wait of %v s", seed, got, len(truth), playedMs, stalledMs, p99)
		}
	}
}

func TestANewEventCountsOnlyWhatFollows(t *testing.T) {
	tally := func(ms int) plan.Tally {
		return plan.Tally{Viewings: []plan.Viewing{{Feed: goal, Ended: true, PlayedMs: []int{6000}}, {Feed: camera, WaitedMs: 900, PlayedMs: []int{ms}}}}
	}
	c := New()
	c.Take(at(0), tally(30_000), hall)
	c.begin(0)
	c.Take(at(6), tally(36_000), hall)
	first := c.settle(at(300))[0]
	if got := first.Report().All; got.Minutes != 0.6 || got.Views != 2 || len(first.Fans) > 0 {
		t.Errorf("the first has %+v, and the fans %v", got, first.Fans)
	}
	if got := c.report(at(300)); got.All != (Row{Fans: 1, Peak: 1, Views: 1, Viewings: 1, Minutes: 0.1, MeanKbps: 1000}) || len(got.Feeds) != 1 {
		t.Errorf("the second has %+v", got)
	}
}

func TestAViewingThatGoesOnAddsNoWaitOfZero(t *testing.T) {
	c := New()
	take := func(seconds int, session uint32, v plan.Viewing) {
		v.Feed = camera
		c.Take(at(seconds), plan.Tally{Session: session, Viewings: []plan.Viewing{v}}, hall)
	}
	take(6, 1, plan.Viewing{WaitedMs: 200, StartMs: 200, PlayedMs: []int{6000}})
	take(12, 2, plan.Viewing{Sought: true, PlayedMs: []int{6000}}) // at another edge
	take(13, 1, plan.Viewing{Ended: true, WaitedMs: 200, StartMs: 200, PlayedMs: []int{12_000}})
	take(18, 3, plan.Viewing{Sought: true, WaitedMs: 50, PlayedMs: []int{6000}})
	if got := c.report(at(19)).All; got.Views != 1 || got.Viewings != 1 || got.Minutes != 0.4 || got.WaitP50S != 0.25 {
		t.Errorf("after two handovers it has %+v", got)
	}

	c.begin(18)
	take(24, 3, plan.Viewing{Sought: true, WaitedMs: 50, PlayedMs: []int{12_000}})
	if waits := c.read(at(24)).All.Waits; len(waits) > 0 {
		t.Errorf("a new event has the waits %v", waits)
	}
	take(30, 3, plan.Viewing{Sought: true, WaitedMs: 150, PlayedMs: []int{18_000}})
	if got, waits := c.report(at(31)).All, c.read(at(31)).All.Waits; got.Viewings != 1 || got.WaitP50S != 0.1 || len(waits) != 1 {
		t.Errorf("after a stall it has %+v, and the waits %v", got, waits)
	}
}

func TestALiarWeighsLittleAndFillsNothing(t *testing.T) {
	c := New()
	for i := range 7200 {
		lie := plan.Viewing{Feed: plan.FeedKey(i), WaitedMs: math.MaxInt32, PlayedMs: slices.Repeat([]int{math.MaxInt32}, plan.MaxRungs)}
		c.Take(at(i/2), plan.Tally{Session: uint32(i), First: i << 10, Links: []plan.LinkID{plan.LinkID(i)}, Viewings: slices.Repeat([]plan.Viewing{lie}, 8)}, hall)
	}
	r := c.report(at(3600))
	if r.All.Minutes+r.All.StalledS/60 > 121 || r.All.Viewings > 1920 || len(r.Feeds) != 1 || len(r.Links) != 2 || len(c.newest().Fans[0].Sessions) > maxSessions {
		t.Errorf("in an hour it has made %+v, %d feeds and %d links", r.All, len(r.Feeds), len(r.Links))
	}
}

func TestAnEventOfAWeekKeepsFewPeriods(t *testing.T) {
	c := New()
	for minute := range 7 * 24 * 60 {
		c.Take(at(60*minute), plan.Tally{Viewings: []plan.Viewing{{Feed: camera, WaitedMs: minute, PlayedMs: []int{60_000 * minute}}}}, hall)
	}
	r, sum := c.report(at(0)), 0.0
	for _, row := range r.Periods {
		sum += row.Minutes
	}
	if len(r.Periods) > maxPeriods || sum != r.All.Minutes || r.Periods[0].WaitP50S != r.All.WaitMaxS {
		t.Errorf("%d periods have %v minutes of %v, and begin with %+v", len(r.Periods), sum, r.All.Minutes, r.Periods[0])
	}
}

func BenchmarkAStadium(b *testing.B) {
	tallies, _ := evening(rand.New(rand.NewPCG(1, 0)), 100_000, 10)
	var c *Ledger
	b.Run("take", func(b *testing.B) {
		for b.Loop() {
			c = New()
			for _, s := range tallies[:500_000] {
				c.Take(s.at, s.tally, hall)
			}
		}
		b.ReportMetric(b.Elapsed().Seconds()/float64(b.N)/10, "cores")
	})
	b.Run("exchange", func(b *testing.B) {
		for b.Loop() {
			c.Merge(copyOf(b, c))
		}
	})
	b.Run("read", func(b *testing.B) {
		for b.Loop() {
			c.Counts(at(10))
		}
	})
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			var file bytes.Buffer
			_ = gob.NewEncoder(&file).Encode(c.Stored())
			b.ReportMetric(float64(file.Len()), "bytes")
		}
	})
}

func TestMergingAddsNothingOfAnotherEventOrToOneThatIsOver(t *testing.T) {
	take := func(c *Ledger, seconds int) {
		c.Take(at(seconds), plan.Tally{Links: []plan.LinkID{1}, Viewings: []plan.Viewing{{Feed: camera, PlayedMs: []int{1000 * seconds}}}}, hall)
	}
	first := New()
	take(first, 30)
	open := copyOf(t, first)
	first.begin(30)
	take(first, 36)
	over := append(first.settle(at(300)), first.Merge(open)...)
	if over[0].Ms() != 30_000 || over[1].Ms() != 30_000 {
		t.Errorf("the event that is over has %+v and %+v", over[0].All, over[1].All)
	}
	deaf := New()
	deaf.Merge(copyOf(t, first))
	take(deaf, 42)
	if r := deaf.report(at(42)); r.All.Minutes != 0.2 || r.All.Fans != 1 || r.All.Viewings != 1 || r.Links[0].Minutes != 0.2 {
		t.Errorf("the next has %+v", r)
	}
}

func TestALiarGainsNothingFromMerging(t *testing.T) {
	one, other := New(), New()
	for second := range 300 {
		lie := plan.Tally{First: second / 10, Viewings: []plan.Viewing{{Feed: camera, PlayedMs: []int{second % 10 * 1e8}}}}
		one.Take(at(second), lie, hall)
		other.Merge(copyOf(t, one))
		other.Take(at(second), lie, hall)
		one, other = other, one
	}
	if got := one.report(at(300)).All.Minutes; got > 11 {
		t.Errorf("in 5 minutes it has made %v", got)
	}
}

func TestAViewingGetsItsFeedsNameHoweverLate(t *testing.T) {
	var reports []string
	for namedFrom := range 3 {
		c := New()
		for i := range 4 {
			v := hall
			if i < namedFrom {
				v.Feeds = nil
			}
			c.Take(at(2*i), plan.Tally{Viewings: []plan.Viewing{{Feed: camera, WaitedMs: 900, StartMs: 900, PlayedMs: []int{1000 * i, 1000 * i}}}}, v)
		}
		if reports = append(reports, fmt.Sprintf("%+v", c.report(at(60)))); reports[namedFrom] != reports[0] {
			t.Errorf("got  %s\nwant %s", reports[namedFrom], reports[0])
		}
	}
}

func TestAFanWhoseSecondScreenHasGoneStillWatches(t *testing.T) {
	c := New()
	for second := range 3 {
		c.Take(at(second), plan.Tally{Viewer: 7, Viewings: []plan.Viewing{
			{Feed: camera, PlayedMs: []int{1000 * (1 + second)}}, {Feed: goal, Ended: true, PlayedMs: []int{1000}},
		}}, hall)
	}
	if got := c.report(at(3)).All; got.Peak != 1 {
		t.Errorf("got %+v", got)
	}
}

func TestAPlayerOfOneRungKeepsItsViewingWhenItsEdgeIsKilled(t *testing.T) {
	hall := hall
	hall.Feeds = map[plan.FeedKey]Label{camera: {Name: "main", Kind: "camera"}, goal: {Name: "goal", Kind: "replay"}}
	for name, c := range map[string]struct {
		after  int
		change func(first, second *plan.Tally)
		want   int64
	}{
		"its edge is killed": {5, func(_, _ *plan.Tally) {}, 1},
		"it asks for nothing for a while, and is taken to have gone": {10, func(first, _ *plan.Tally) { first.Viewings[0].Ended = true }, 1},
		"it plays a replay again": {5, func(first, second *plan.Tally) {
			first.Viewings[0].Ended, first.Viewings[0].Feed, second.Viewings[0].Feed = true, goal, goal
		}, 2},
		"it is started again much later":     {300, func(_, _ *plan.Tally) {}, 2},
		"the first screen is a phone":        {5, func(first, _ *plan.Tally) { first.Nameless = false }, 2},
		"the second is":                      {5, func(_, second *plan.Tally) { second.Nameless = false }, 2},
		"a second screen is on another link": {5, func(_, second *plan.Tally) { second.Links[0] = 2 }, 2},
		"it returns with another feed":       {5, func(_, second *plan.Tally) { second.Viewings[0].Feed = goal }, 2},
	} {
		tally := func(session uint32) plan.Tally {
			viewing := plan.Viewing{Feed: camera, WaitedMs: 50, StartMs: 50, PlayedMs: []int{6000}}
			return plan.Tally{Viewer: 7, Session: session, Links: []plan.LinkID{1}, Nameless: true, Viewings: []plan.Viewing{viewing}}
		}
		heard, first, second := New(), tally(1), tally(2)
		c.change(&first, &second)
		heard.Take(at(6), first, hall)
		apart, late := copyOf(t, heard), New()
		late.Merge(copyOf(t, heard))
		for i := range 2 {
			second.Viewings[0].PlayedMs[0] = 3000 * (i + 1)
			heard.Take(at(6+c.after+3*i), second, hall)
			late.Take(at(6+c.after+3*i), second, hall)
		}
		apart.Merge(copyOf(t, heard))
		for i, count := range []*Ledger{heard, apart, late} {
			if got := count.read(at(400)).All; got.Viewings != c.want || got.Views != c.want || got.PlayedMs != 12_000 || got.WaitedMs != 50*c.want {
				t.Errorf("%s: controller %d has %d viewings, %d views, %d ms played and %d waited", name, i, got.Viewings, got.Views, got.PlayedMs, got.WaitedMs)
			}
		}
	}
}

// The fan's edge is cut off for ten minutes, in which it taps every 30 s. Its running tally comes first, and the ends that the edge has kept follow.
func TestEndsThatComeAfterALongOutageCountInFull(t *testing.T) {
	c := New()
	take := func(seconds, number, playedMs int, ended bool) {
		c.Take(at(seconds), plan.Tally{Viewer: 7, Session: 1, First: number, Viewings: []plan.Viewing{{Feed: camera, Ended: ended, PlayedMs: []int{playedMs}}}}, hall)
	}
	take(2, 0, 2000, false)
	take(630, 20, 30_000, false)
	for number := range 20 {
		take(633+number/8, number, 30_000, true)
	}
	if all := c.report(at(640)).All; all.Minutes != 10.5 || all.Views != 21 {
		t.Errorf("got %+v, want 21 views in 10.5 minutes", all)
	}
}
