package counter

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/audience"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// trio is three controllers. Those with the same side reach each other.
type trio struct {
	counters [3]*Counter
	sides    [3]int
}

func newTrio(event media.Event) *trio {
	return &trio{counters: [3]*Counter{counting(event), counting(event), counting(event)}}
}

func (tr *trio) catchUp(t *testing.T, maxAge time.Duration) {
	for i, c := range tr.counters {
		var all []marks
		for j, other := range tr.counters {
			if i != j && tr.sides[i] == tr.sides[j] {
				all = append(all, other.marks())
				if err := c.fetch(string(rune('a'+j)), other.marks(), time.Now().Add(-maxAge), other.encode); err != nil {
					t.Fatal(err)
				}
			}
		}
		c.compared(time.Now(), len(all) > 0, len(all) == 2)
	}
}

func (tr *trio) heal(t *testing.T) {
	for range 2 {
		tr.sides = [3]int{}
		time.Sleep(catchUpEvery)
		tr.catchUp(t, 0)
	}
}

// zapper is a fan who taps about twice a minute, and whose phone tells its last two viewings.
type zapper struct {
	plan.Tally
	at, comes, leaves int // beside which controller it is, and at which steps
}

func (z *zapper) play(rng *rand.Rand) (tapped int64) {
	z.Viewings = slices.Clone(z.Viewings)
	if len(z.Viewings) == 0 || rng.IntN(15) == 0 && z.Viewer%3 > 0 {
		if len(z.Viewings) == 2 {
			z.First, z.Viewings = z.First+1, z.Viewings[1:]
		}
		if z.Viewings = append(z.Viewings, plan.Viewing{Feed: 1, WaitedMs: 100, StartMs: 100, PlayedMs: []int{1900}}); len(z.Viewings) == 2 {
			z.Viewings[0].Ended = true
		}
		return 1
	}
	open := &z.Viewings[len(z.Viewings)-1]
	open.PlayedMs = []int{open.PlayedMs[0] + 2000}
	return 0
}

// For 20 minutes the venue splits and heals at random, and fans come, go and move between its sides. A new event begins on one side.
//
//suite:test full takes=1m
func TestNoSplitLosesOrRepeatsWhatAnyControllerHasHeard(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { synctest.Test(t, func(t *testing.T) { splitEvening(t, seed) }) })
	}
}

func splitEvening(t *testing.T, seed uint64) {
	const steps = 600
	rng, first := rand.New(rand.NewPCG(seed, 0)), media.Event{Started: time.Now()}
	tr, known, endsAt := newTrio(first), [3]media.Event{first, first, first}, rng.IntN(steps*3/2)
	fans := make([]zapper, 12)
	for id := range fans {
		comes := rng.IntN(steps)
		fans[id] = zapper{plan.Tally{Viewer: plan.ViewerID(id)}, rng.IntN(3), comes, comes + 1 + rng.IntN(steps)}
	}
	var ms [2]int64
	var taps int64
	for step := range steps {
		if time.Sleep(time.Second); step == endsAt {
			known[0] = media.Event{Started: time.Now()}
		}
		if time.Sleep(time.Second); rng.IntN(80) == 0 {
			tr.sides = [3]int{rng.IntN(3), rng.IntN(3), rng.IntN(3)}
		}
		var bySide [3][]plan.Tally
		for id := range fans {
			if z := &fans[id]; z.comes <= step && step < z.leaves {
				if rng.IntN(100) == 0 {
					z.at = rng.IntN(3)
				}
				taps += z.play(rng)
				ms[min(1, (step+1)/(endsAt+1))] += 2000
				bySide[tr.sides[z.at]] = append(bySide[tr.sides[z.at]], z.Tally)
			}
		}
		for i, c := range tr.counters {
			for j := range known {
				if tr.sides[i] == tr.sides[j] {
					known[i] = known[i].Newer(known[j])
				}
			}
			c.hear([]arrival{{time.Now(), bySide[tr.sides[i]]}}, known[i])
		}
		tr.catchUp(t, mergeEvery)
	}
	for range 10 {
		tr.heal(t)
		time.Sleep(roundTime)
	}
	for i, c := range tr.counters {
		var got [2]int64
		for event, count := range c.events() {
			got[event] = count.Ms()
		}
		if all := c.events()[0].All; len(c.events()) == 1 && (all.Viewings != taps || all.Views != taps || all.StartMs != 100*taps || all.Fans != 12) {
			t.Errorf("seed %d: controller %d has %+v, want %d views", seed, i, all, taps)
		}
		if got[0]+got[1] != ms[0]+ms[1] || math.Abs(float64(got[0]-ms[0])) > 2000*float64(len(fans)) {
			t.Errorf("seed %d: controller %d has counted %v ms in the two events, want %v", seed, i, got, ms)
		}
		if len(c.events()) == 2 && c.ledger.Covers(first) {
			t.Errorf("seed %d: controller %d keeps the fans of an event that is over", seed, i)
		}
	}
}

func TestAnEventThatEndsInASplitGetsTheFansOfBothSides(t *testing.T) {
	tr := newTrio(match)
	tr.counters[0].hear(sent(0, 61), match)
	tr.counters[2].hear(played(60, 2, 0, 60), match)
	for _, c := range tr.counters {
		c.hear(nil, concert)
	}
	tr.sides[2] = 1
	tr.catchUp(t, 0)
	tr.sides[2] = 0
	tr.catchUp(t, 0)
	for i, c := range tr.counters {
		r := c.events()[0].Report()
		if r.All.Fans != 2 || r.All.Minutes != 2 || slices.ContainsFunc(r.Periods, func(p audience.Row) bool { return p.Minutes > 0.6 }) {
			t.Errorf("controller %d has %+v", i, r)
		}
	}
}

func TestALedgerStaysSmallWhileOneControllerIsAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		event, rng, z := media.Event{Started: time.Now()}, rand.New(rand.NewPCG(1, 0)), zapper{Tally: plan.Tally{Viewer: 1}}
		tr := newTrio(event)
		tr.sides[2] = 1
		for step := range 900 {
			if time.Sleep(2 * time.Second); step > 790 && step < 800 {
				event.Started = time.Now()
			}
			z.play(rng)
			tr.counters[0].hear([]arrival{{time.Now(), []plan.Tally{z.Tally}}}, event)
			tr.catchUp(t, mergeEvery)
		}
		stored := tr.counters[1].ledger.Stored()
		if kept := len(stored.Fans[1].Sessions[0].Past); kept > z.First/4 || len(stored.Earlier) != 4 {
			t.Errorf("it keeps %d of %d viewings, and the fans of %d earlier events", kept, z.First, len(stored.Earlier))
		}
	})
}

func TestFansOfAnUnnamedFeedAreCopiedToo(t *testing.T) {
	tr := newTrio(match)
	tr.counters[0].take(sent(0, 61), datedEvent{}, audience.Venue{Ladder: hall.Ladder})
	tr.catchUp(t, 0)
	wantAll(t, 1, 1, tr.counters[:]...)
}
